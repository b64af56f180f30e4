package io.fencepost.client;

import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.protocol.wire.FrameException;
import io.fencepost.protocol.wire.FrameReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to a node, in plain frames. See docs/wire.md. */
final class WireStream extends SimpleChannelInboundHandler<ByteBuf>
    implements Transport.Stream, FrameReader.Handler {
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int BATCH_BYTES = 64 << 10;

  private final Loop loop;
  private final String address;
  private final Optional<Tls> tls;
  private final Transport.Listener listener;
  private final FrameReader frames = new FrameReader();
  private final SilenceWatch silence;
  private final Runnable flusher = this::flush;
  private final List<Frame> unsent = new ArrayList<>();
  private int unsentBytes;
  private @Nullable Channel channel;
  private int answersOwed;
  private boolean describing;
  private boolean closed;

  WireStream(
      NettyLoop loop,
      String address,
      @Nullable String beyond,
      Optional<Tls> tls,
      Transport.Listener listener) {
    super(ByteBuf.class);
    this.loop = loop;
    this.address = address;
    this.tls = tls;
    this.listener = listener;
    silence =
        new SilenceWatch(
            loop,
            () -> !closed && (describing || answersOwed > 0),
            () -> queue(Frame.empty(Frame.PING)),
            () -> broken(Transport.SILENT));
    silence.setPatience(listener.patience());
    if (beyond != null) {
      queue(Frame.detour(beyond));
    }
    queue(Frame.hello());
    Dialer.dial(loop, address).whenCompleteAsync(this::dialed, loop);
  }

  @Override
  public void send(Request request) {
    answersOwed += request.hasCancel() ? 0 : 1;
    queue(Frame.message(request));
  }

  @Override
  public void describe(DescribeRequest request) {
    describing = true;
    queue(new Frame(Frame.MAP, request));
  }

  @Override
  public void close() {
    if (!closed && channel != null) {
      // A release that was sent just now should still be carried out.
      flush();
      loop.schedule(answersOwed > 0 ? LINGER_NANOS : 0, channel::close);
    }
    closed = true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (closed) {
      return;
    }
    silence.heard();
    try {
      frames.read(ByteBufUtil.getBytes(bytes), this);
    } catch (FrameException malformed) {
      broken("it does not speak Fencepost's wire");
    } catch (RuntimeException unexpected) {
      // The rest of these bytes is lost, so nothing after them can be read.
      broken(unexpected);
    }
  }

  @Override
  public void frame(int kind, FrameReader.Body body) throws FrameException {
    if (closed) {
      return;
    }
    switch (kind) {
      case Frame.MESSAGE -> {
        Response response = body.as(Response.getDefaultInstance());
        answersOwed -= response.hasLeaderChanged() ? 0 : 1;
        listener.received(response);
      }
      case Frame.MAP -> {
        describing = false;
        silence.setPatience(1);
        listener.described(body.as(ClusterMap.getDefaultInstance()));
      }
      case Frame.PING -> queue(Frame.empty(Frame.PONG));
      case Frame.PONG -> {}
      case Frame.GOODBYE -> broken(body.as(Failure.getDefaultInstance()).getDetail());
      default -> throw new FrameException(Code.INVALID, "A node sends no frame of kind " + kind);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    broken("it closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A write can fail within a call of send, whose caller must not be re-entered.
    loop.execute(() -> broken(cause));
  }

  private void dialed(@Nullable Channel connected, @Nullable Throwable failure) {
    if (connected == null) {
      broken(Objects.requireNonNull(failure));
    } else if (closed) {
      connected.close();
    } else if (tls.isPresent()) {
      SslHandler cipher = Dialer.cipherFor(address, tls.get(), listener.patience());
      cipher
          .handshakeFuture()
          .addListener(done -> loop.execute(() -> shookHands(connected, done.cause())));
      connected.pipeline().addLast(cipher, this);
      connected.config().setAutoRead(true);
    } else {
      channel = connected;
      connected.pipeline().addLast(this);
      connected.config().setAutoRead(true);
      flush();
    }
  }

  private void shookHands(Channel connected, @Nullable Throwable failure) {
    if (failure != null) {
      broken(failure);
    }
    if (closed) {
      connected.close();
    } else {
      channel = connected;
      flush();
    }
  }

  /** All that the loop queues before it gets to the flush leaves in one write. */
  private void queue(Frame frame) {
    if (unsent.isEmpty()) {
      loop.execute(flusher);
    }
    unsent.add(frame);
    unsentBytes += frame.sizeBytes();
    if (unsentBytes >= BATCH_BYTES) {
      flush();
    }
  }

  private void flush() {
    if (channel == null || closed || unsent.isEmpty()) {
      return;
    }
    ByteBuf bytes = Unpooled.wrappedBuffer(Frame.encode(unsent));
    unsent.clear();
    unsentBytes = 0;
    channel.writeAndFlush(bytes, channel.voidPromise());
    silence.start();
  }

  private void broken(Throwable cause) {
    broken(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  private void broken(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    if (channel != null && channel.isOpen()) {
      // A reset, so that TCP does not deliver stale requests when the node is back.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
    listener.broken(reason);
  }
}
