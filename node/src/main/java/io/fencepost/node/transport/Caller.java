package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import io.fencepost.protocol.PeerWire.Beat;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this node has accepted. Once it is welcomed, it moves to the thread of its
 * slot, and is only read.
 */
final class Caller extends FrameReader {
  private final Channel channel;
  private final Door door;
  private final Sockets sockets;
  private final Greetings greetings;
  private final AtomicLong readBytes = new AtomicLong();

  /** A channel must not be closed while it is between two threads. */
  private final CompletableFuture<Void> moved = new CompletableFuture<>();

  private volatile Greeting greeting = Greeting.getDefaultInstance();
  private @Nullable BiConsumer<Head, ByteBuffer> reader;

  Caller(Channel channel, Door door, Sockets sockets, Greetings greetings) {
    super(sockets.roomBytes);
    this.channel = channel;
    this.door = door;
    this.sockets = sockets;
    this.greetings = greetings;
  }

  @Override
  void greeted(Greeting theirs) {
    NodeId peer = greetings.check(theirs);
    checkArgument(
        0 <= theirs.getSlot() && theirs.getSlot() < Sockets.FIRST_LOOP + theirs.getLoops(),
        "its greeting is malformed");
    greeting = theirs;
    door.greeted(channel, peer, this);
  }

  Greeting greeting() {
    return greeting;
  }

  void turnAway() {
    sockets.run(Sockets.BULK, channel::close);
  }

  void welcome(BiConsumer<Head, ByteBuffer> frames) {
    int slot = greeting.getSlot();
    Runnable arrive =
        () -> sockets.threadOf(slot).register(channel).addListener(done -> settle(frames));
    sockets.run(Sockets.BULK, () -> channel.deregister().addListener(left -> arrive.run()));
  }

  private void settle(BiConsumer<Head, ByteBuffer> frames) {
    if (channel.isActive()) {
      reader = frames;
      ByteBuf out = channel.alloc().ioBuffer();
      NodeId peer = new NodeId(greeting.getFrom());
      greetings.to(peer, greeting.getSlot(), greeting.getLine()).writeTo(out);
      channel.writeAndFlush(out);
    }
    moved.complete(null);
  }

  /** It stays so for as long as the slot's thread is stuck. */
  boolean isMoving() {
    return !moved.isDone();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    if (reader != null) {
      readBytes.addAndGet(((ByteBuf) bytes).readableBytes());
    }
    super.channelRead(context, bytes);
  }

  @Override
  void read(Head head, ByteBuffer load) {
    if (reader == null) {
      throw new IllegalArgumentException("it did not wait to be welcomed");
    }
    reader.accept(head, load);
  }

  @Override
  void failed(Throwable why) {
    door.failed(channel, why);
  }

  /** It counts bytes and not frames, so that a large frame on a slow link shows progress. */
  Beat.Receipt receipt() {
    return Beat.Receipt.newBuilder().setLine(greeting.getLine()).setBytes(readBytes.get()).build();
  }

  /** Only for one that was welcomed. */
  void close() {
    moved.thenRun(() -> sockets.run(greeting.getSlot(), channel::close));
  }
}
