package io.fencepost.node.api;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.tls.Bearer;
import io.fencepost.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to another member, whose bytes pass through unread. So the client cannot
 * tell it from a direct one, and whatever goes wrong only breaks it. Its event loop owns it.
 */
final class Detour extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int LONGEST_NAME_BYTES = 1 << 10;

  /** Before its first answer, a client has only a hello and a question to send. */
  private static final int MOST_EARLY_BYTES = Admission.CALL_OVERHEAD_BYTES;

  private static final int OVERHEAD_BYTES = 2 * Admission.CALL_OVERHEAD_BYTES + MOST_EARLY_BYTES;
  private static final Failure MALFORMED =
      Failure.newBuilder()
          .setCode(Code.INVALID)
          .setDetail("A detour must name a member, and go on with a hello. See docs/wire.md.")
          .build();

  private final Detours detours;
  private final Channel client;
  private final ByteBuf early = Unpooled.wrappedBuffer(new byte[MOST_EARLY_BYTES]).clear();

  private @Nullable Channel member;
  private boolean dialling;
  private final CompletableFuture<Boolean> answered = new CompletableFuture<>();

  /** Closing takes time, and what follows dropped bytes could pass for another protocol. */
  private boolean hasGap;

  Detour(Detours detours, Channel client) {
    super(ByteBuf.class);
    this.detours = detours;
    this.client = client;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (detours.admission.tryTake(OVERHEAD_BYTES, true)) {
      client.closeFuture().addListener(closed -> detours.admission.giveBack(OVERHEAD_BYTES));
    } else {
      refuse(Admission.BUSY);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (member != null) {
      pass(bytes, client, member);
    } else if (bytes.readableBytes() > early.writableBytes()) {
      refuse(MALFORMED);
    } else if (!hasGap) {
      early.writeBytes(bytes);
      dialOnceNamed();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    client.close();
  }

  /** Only a hello may follow, so that no detour leads to another. */
  private void dialOnceNamed() {
    if (dialling || early.readableBytes() < Frame.HEADER_BYTES) {
      return;
    }
    int length = early.getInt(1);
    if (length < 0 || length > LONGEST_NAME_BYTES) {
      refuse(MALFORMED);
    } else if (early.readableBytes() > Frame.HEADER_BYTES + length) {
      dialling = true;
      ByteBuf body = early.skipBytes(Frame.HEADER_BYTES).readSlice(length);
      String name = early.getUnsignedByte(early.readerIndex()) == Frame.HELLO ? nameIn(body) : "";
      detours
          .find(name)
          .ifPresentOrElse(
              found -> found.thenAcceptAsync(address -> dial(name, address), client.eventLoop()),
              () -> refuse(MALFORMED));
    }
  }

  private static String nameIn(ByteBuf body) {
    try {
      return StringValue.parseFrom(body.nioBuffer()).getValue();
    } catch (InvalidProtocolBufferException malformed) {
      return "";
    }
  }

  private void dial(String name, InetSocketAddress address) {
    if (!detours.tryAwait(name)) {
      refuse(Admission.BUSY);
      return;
    }
    answered.thenRun(() -> detours.stopAwaiting(name));
    client.closeFuture().addListener(closed -> answered.complete(false));
    ChannelFuture connecting = detours.dial(address, client, new Answers(name));
    if (connecting.cause() != null) {
      // Without a file to spare there is not even a channel to close.
      client.close();
      return;
    }
    Channel far = connecting.channel();
    client.closeFuture().addListener(closed -> far.close());
    connecting.addListener(
        done -> {
          if (done.isSuccess()) {
            member = far;
            far.closeFuture().addListener(closed -> client.close());
            TlsGate.callerOn(client).ifPresent(caller -> introduce(caller, far));
            pass(early, client, far);
          } else {
            client.close();
          }
        });
  }

  /** The member sees only this node's certificate, which has every right. */
  private static void introduce(Bearer caller, Channel far) {
    byte[] frame = Frame.encode(List.of(new Frame(Frame.ON_BEHALF, caller.asSender())));
    far.write(Unpooled.wrappedBuffer(frame)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** While the receiver is backed up, the sender is not read. */
  private void pass(ByteBuf bytes, Channel from, Channel to) {
    int count = bytes.readableBytes();
    if (hasGap || !detours.admission.tryTake(count, false)) {
      hasGap = true;
      client.close();
      return;
    }
    to.writeAndFlush(bytes.retain())
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(
            written -> {
              detours.admission.giveBack(count);
              from.config().setAutoRead(true);
            });
    if (!to.isWritable()) {
      from.config().setAutoRead(false);
    }
  }

  private void refuse(Failure why) {
    if (!hasGap) {
      hasGap = true;
      client
          .writeAndFlush(Unpooled.wrappedBuffer(Frame.encode(List.of(Frame.goodbye(why)))))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }

  private final class Answers extends SimpleChannelInboundHandler<ByteBuf> {
    private final String name;

    Answers(String name) {
      super(ByteBuf.class);
      this.name = name;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      if (answered.complete(true)) {
        detours.inUse.add(name);
        client.closeFuture().addListener(closed -> detours.inUse.remove(name));
      }
      pass(bytes, context.channel(), client);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      client.close();
    }
  }
}
