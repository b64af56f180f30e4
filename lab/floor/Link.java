package floor;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** A connection that carries frames: a length, a type, and that many bytes. */
final class Link extends ChannelInboundHandlerAdapter {
  static final int LOCK = 1, GRANT = 2, COMMIT = 3, ACK = 4, STATS = 5, AUDIT = 6;

  interface Handler {
    /** The buffer is valid only during the call, and ends where the frame ends. */
    void frame(Link from, int type, ByteBuf body);
  }

  private final Loop home;
  private final Handler handler;
  private volatile Channel channel;
  private ByteBuf partial;
  private ByteBuf out;

  Link(Loop home, Handler handler) {
    this.home = home;
    this.handler = handler;
  }

  /** Begins a frame, whose body the caller writes. It leaves at the end of the turn. */
  ByteBuf send(int type, int length) {
    if (out == null) {
      out = channel.alloc().directBuffer(length + 5);
      home.flushLater(this);
    }
    return out.ensureWritable(length + 5).writeInt(length).writeByte(type);
  }

  void flush() {
    if (out != null) {
      channel.writeAndFlush(out, channel.voidPromise());
      out = null;
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, 1 << 20));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    split((ByteBuf) bytes);
  }

  private void split(ByteBuf in) {
    if (partial != null) {
      partial.writeBytes(in);
      in.release();
      in = partial;
    }
    int limit = in.writerIndex();
    while (in.readableBytes() >= 5 && in.readableBytes() >= 5 + in.getInt(in.readerIndex())) {
      int end = in.readInt() + in.readerIndex() + 1;
      handler.frame(this, in.readByte(), in.writerIndex(end));
      in.setIndex(end, limit);
    }
    partial = in.isReadable() ? in.discardReadBytes() : null;
    if (partial == null) {
      in.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
    if (!(problem instanceof java.io.IOException)) {
      Node.die(problem);
    }
    context.close();
  }
}
