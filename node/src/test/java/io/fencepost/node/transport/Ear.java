package io.fencepost.node.transport;

import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the letters from a to b, with no socket. */
final class Ear extends FrameReader {
  static final NodeId A = new NodeId("a");
  static final NodeId B = new NodeId("b");

  final List<Envelope> heard = new ArrayList<>();
  String refusal = "";
  private final EmbeddedChannel channel = new EmbeddedChannel(this);

  Ear(AtomicLong roomBytes) {
    super(roomBytes);
  }

  static Ear greeted() {
    return greeted(new AtomicLong());
  }

  static Ear greeted(AtomicLong roomBytes) {
    return new Ear(roomBytes)
        .hear(Frame.of(Head.newBuilder().setGreeting(Greeting.getDefaultInstance())));
  }

  static byte[] bytesOf(Frame frame) {
    ByteBuf out = Unpooled.buffer();
    frame.writeTo(out);
    return ByteBufUtil.getBytes(out);
  }

  /** Gives any head and load their lengths and a good checksum. */
  static byte[] framed(int headBytes, byte[] rest) {
    ByteBuffer frame = ByteBuffer.allocate(Frame.PREFIX_BYTES + rest.length);
    frame.putInt(frame.capacity()).putInt(headBytes);
    return frame.putInt(Frame.checksum(headBytes, ByteBuffer.wrap(rest))).put(rest).array();
  }

  Ear hear(Frame frame) {
    return hear(bytesOf(frame));
  }

  Ear hear(byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    return this;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  void greeted(Greeting greeting) {}

  @Override
  void read(Head head, ByteBuffer load) {
    heard.add(Letters.open(A, B, head.getLetter(), load));
  }

  @Override
  void failed(Throwable why) {
    refusal = why.toString();
  }
}
