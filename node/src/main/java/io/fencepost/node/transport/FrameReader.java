package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.fencepost.node.base.Fatal;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.Bearer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Either end of a connection: it takes a greeting, and then frames. Whatever is wrong with them
 * closes the connection, and nothing after it is heard. A length reserves no memory.
 */
abstract class FrameReader extends ByteToMessageDecoder {
  private static final int MOST_GREETING_BYTES = 4 << 10;
  private static final int USUAL_BYTES = 1 << 20;

  /** With the handshake of TLS. */
  private static final long GREETING_MILLIS = 3_000;

  private static final Parser<Head> HEADS = DiscardUnknownFieldsParser.wrap(Head.parser());

  private final AtomicLong roomBytes;
  private volatile boolean greeted;
  private boolean broken;
  private int heldBytes;

  /**
   * @param roomBytes what all of a node's connections may still hold of frames that are not whole
   */
  FrameReader(AtomicLong roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** With TLS, the other end has proved by now that it is a node. */
  abstract void greeted(Greeting greeting);

  /** The load is good only until this returns. Throw to refuse the frame. */
  abstract void read(Head head, ByteBuffer load);

  /** Comes at most once, before the connection is closed for that reason. */
  abstract void failed(Throwable why);

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.executor().schedule(() -> timeOut(context), GREETING_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void timeOut(ChannelHandlerContext context) {
    if (!greeted && context.channel().isOpen()) {
      exceptionCaught(context, new TimeoutException("no greeting came"));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    try {
      if (!broken && in.readableBytes() >= Frame.PREFIX_BYTES) {
        readIfWhole(context, in);
      }
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      exceptionCaught(context, e);
    }
    if (broken) {
      in.skipBytes(in.readableBytes());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    if (!hold(actualReadableBytes())) {
      exceptionCaught(context, new IllegalStateException("too many large frames come at once"));
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    hold(0);
  }

  /** Says whether there is room. A usual frame always has some. */
  private boolean hold(int bytes) {
    int counted = bytes > USUAL_BYTES ? bytes : 0;
    int more = counted - heldBytes;
    heldBytes = counted;
    return more == 0 || roomBytes.addAndGet(-more) >= 0 || more < 0;
  }

  private void readIfWhole(ChannelHandlerContext context, ByteBuf in)
      throws InvalidProtocolBufferException {
    int start = in.readerIndex();
    int bytes = in.getInt(start);
    int headBytes = in.getInt(start + Integer.BYTES);
    checkArgument(
        0 <= headBytes
            && headBytes <= Frame.MOST_HEAD_BYTES
            && Frame.PREFIX_BYTES + headBytes <= bytes
            && bytes <= (greeted ? Frame.MOST_BYTES : MOST_GREETING_BYTES),
        "a frame is too long, or of another protocol");
    if (in.readableBytes() < bytes) {
      return;
    }
    ByteBuffer rest = in.nioBuffer(start + Frame.PREFIX_BYTES, bytes - Frame.PREFIX_BYTES).slice();
    checkArgument(
        in.getInt(start + 2 * Integer.BYTES) == Frame.checksum(headBytes, rest),
        "a frame fails its checksum");
    in.skipBytes(bytes);
    Head head = HEADS.parseFrom(rest.slice(0, headBytes));
    if (greeted) {
      read(head, rest.position(headBytes));
    } else {
      checkArgument(isNode(context), Access.REFUSAL);
      checkArgument(head.hasGreeting(), "the first frame is no greeting");
      greeted = true;
      greeted(head.getGreeting());
    }
  }

  private static boolean isNode(ChannelHandlerContext context) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    return tls == null
        || Bearer.of(tls.engine().getSession())
            .filter(peer -> Access.allows(peer, Access.REPLICATION))
            .isPresent();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      throw Fatal.stop("A connection to a peer cannot be served", cause);
    }
    if (!broken) {
      broken = true;
      failed(Throwables.getRootCause(cause));
      context.close();
    }
  }
}
