package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.io.EOFException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this node dials, and then only writes to, once for each turn of its thread. It
 * is never opened again. Any thread may send and close.
 */
final class Line extends FrameReader {
  /** Beyond this it takes no more frames, until the kernel has taken some. */
  static final long MOST_QUEUED_BYTES =
      Longs.constrainToRange(Runtime.getRuntime().maxMemory() / 64, 8 << 20, 32 << 20);

  final long id = ThreadLocalRandom.current().nextLong();

  /** The other end's greeting, once it has been checked. */
  final CompletableFuture<Greeting> opened = new CompletableFuture<>();

  /** Why it has ended. */
  final CompletableFuture<Throwable> ended = new CompletableFuture<>();

  private final NodeId peer;
  private final int slot;
  private final Sockets sockets;
  private final Greetings greetings;
  private final Runnable flushSoon;
  private final AtomicLong takenBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private volatile long arrivedBytes;

  /** These two belong to the slot's thread. */
  private final List<Frame> unwritten = new ArrayList<>();

  private @Nullable Channel channel;

  /** This belongs to the thread of the beats. */
  private int beatsUnanswered;

  Line(NodeId peer, int slot, Sockets sockets, Greetings greetings) {
    super(sockets.roomBytes);
    this.peer = peer;
    this.slot = slot;
    this.sockets = sockets;
    this.greetings = greetings;
    flushSoon = sockets.atEndOfTurn(slot, this::flush);
  }

  void dial(InetSocketAddress address) {
    sockets.run(
        slot,
        () -> {
          if (!ended.isDone()) {
            ChannelFuture connected = sockets.dial(slot, address, this);
            channel = connected.channel();
            connected.addListener(done -> watch(connected));
          }
        });
  }

  private void watch(ChannelFuture connected) {
    if (connected.isSuccess()) {
      connected.channel().closeFuture().addListener(done -> failed(new EOFException("it hung up")));
    } else {
      failed(connected.cause());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    ByteBuf out = context.alloc().ioBuffer();
    greetings.to(peer, slot, id).writeTo(out);
    context.writeAndFlush(out);
  }

  @Override
  void greeted(Greeting greeting) {
    checkArgument(
        greetings.check(greeting).equals(peer) && greeting.getLine() == id, "another node answers");
    opened.complete(greeting);
  }

  @Override
  void read(Head head, ByteBuffer load) {
    throw new IllegalArgumentException("it says more than its greeting");
  }

  @Override
  void failed(Throwable why) {
    ended.complete(why);
  }

  boolean isOpen() {
    return opened.isDone() && !ended.isDone();
  }

  /** Says whether it has taken the frame. */
  boolean send(Frame frame) {
    if (!isOpen() || queuedBytes() > MOST_QUEUED_BYTES) {
      return false;
    }
    takenBytes.addAndGet(frame.bytes());
    if (sockets.threadOf(slot).inEventLoop()) {
      add(frame);
    } else {
      sockets.run(slot, () -> add(frame));
    }
    return true;
  }

  private void add(Frame frame) {
    if (unwritten.isEmpty()) {
      flushSoon.run();
    }
    unwritten.add(frame);
  }

  private void flush() {
    if (!ended.isDone()) {
      int total = 0;
      for (Frame frame : unwritten) {
        total += frame.bytes();
      }
      write(requireNonNull(channel), total);
    }
    unwritten.clear();
  }

  private void write(Channel open, int bytes) {
    ByteBuf out = open.alloc().ioBuffer(bytes);
    unwritten.forEach(frame -> frame.writeTo(out));
    open.writeAndFlush(out)
        .addListener(
            written -> {
              writtenBytes.addAndGet(bytes);
              if (!written.isSuccess()) {
                close(written.cause());
              }
            });
  }

  long queuedBytes() {
    return takenBytes.get() - writtenBytes.get();
  }

  /** How much the kernel has taken. */
  long writtenBytes() {
    return writtenBytes.get();
  }

  long takenBytes() {
    return takenBytes.get();
  }

  /** How much of that the other end has read, by its last beat. */
  long arrivedBytes() {
    return arrivedBytes;
  }

  /** Takes a receipt, and says whether more has arrived. */
  boolean arrived(long bytes) {
    if (bytes <= arrivedBytes) {
      return false;
    }
    arrivedBytes = bytes;
    beatsUnanswered = 0;
    return true;
  }

  /** Call it for each beat. Returns for how many something was under way, and nothing arrived. */
  int countBeat() {
    beatsUnanswered = arrivedBytes < takenBytes.get() ? beatsUnanswered + 1 : 0;
    return beatsUnanswered;
  }

  void close(Throwable why) {
    ended.complete(why);
    sockets.run(
        slot,
        () -> {
          if (channel != null) {
            channel.close();
          }
        });
  }
}
