package io.fencepost.harness.fault;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Carries one direction of one relayed connection. While the way is cut it holds back the bytes,
 * and the news that the sender closed, as TCP's retransmissions would: none is ever skipped. Both
 * channels belong to one event loop, which is the only thread here.
 */
final class Pump extends ChannelInboundHandlerAdapter {
  /** The state of the network in one direction. Any thread may change it. */
  interface Way {
    boolean isCut();

    long delayNanos();
  }

  /** A delay must not cap throughput, but a blocked way must push back as socket buffers do. */
  private static final int MOST_BYTES_UNDER_WAY = 64 << 20;

  private static final int MOST_BYTES_BLOCKED = 256 << 10;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Empty bytes stand for the end of the stream. */
  private record Packet(ByteBuf bytes, long dueNanos) {}

  private final Channel from;
  private final Channel to;
  private final Way way;
  private final Deque<Packet> held = new ArrayDeque<>();
  private long heldBytes;
  private boolean wakeUpSet;

  Pump(Channel from, Channel to, Way way) {
    this.from = from;
    this.to = to;
    this.way = way;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    hold((ByteBuf) message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    hold(Unpooled.EMPTY_BUFFER);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable resetByPeer) {
    context.close();
  }

  private void hold(ByteBuf bytes) {
    held.addLast(new Packet(bytes, System.nanoTime() + way.delayNanos()));
    heldBytes += bytes.readableBytes();
    deliver();
  }

  private void deliver() {
    long nowNanos = System.nanoTime();
    while (!held.isEmpty() && !isBlocked() && held.getFirst().dueNanos - nowNanos <= 0) {
      ByteBuf bytes = held.removeFirst().bytes;
      heldBytes -= bytes.readableBytes();
      boolean last = !bytes.isReadable();
      var written = to.writeAndFlush(bytes);
      if (last) {
        written.addListener(ChannelFutureListener.CLOSE);
      }
    }
    boolean blocked = isBlocked();
    from.config().setAutoRead(heldBytes < (blocked ? MOST_BYTES_BLOCKED : MOST_BYTES_UNDER_WAY));
    if (!held.isEmpty() && !wakeUpSet && !from.eventLoop().isShuttingDown()) {
      wakeUpSet = true;
      long waitNanos = blocked ? RETRY_NANOS : held.getFirst().dueNanos - nowNanos;
      from.eventLoop().schedule(this::wakeUp, waitNanos, TimeUnit.NANOSECONDS);
    }
  }

  private boolean isBlocked() {
    return way.isCut() || (to.isOpen() && !(to.isActive() && to.isWritable()));
  }

  private void wakeUp() {
    wakeUpSet = false;
    deliver();
  }
}
