package io.fencepost.node.api;

import io.fencepost.core.base.Failures;
import io.fencepost.node.loop.Loop;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Looks at a connection's first byte, and takes the connection from Armeria if it speaks plain
 * frames. Handlers in front of this one stay, and the {@link TlsGate} is among them.
 */
final class Sniffer extends ChannelInboundHandlerAdapter {
  private final Exchanges exchanges;
  private final Detours detours;
  private final Guests guests;

  Sniffer(Exchanges exchanges, Detours detours, Guests guests) {
    this.guests = guests;
    this.detours = detours;
    this.exchanges = exchanges;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes && bytes.isReadable()) {
      int kind = bytes.getUnsignedByte(bytes.readerIndex());
      if (kind == Frame.HELLO || kind == Frame.DETOUR || kind == Frame.ON_BEHALF) {
        takeOver(context);
        Optional<String> refusal =
            TlsGate.callerOn(context.channel())
                .flatMap(it -> guests.refusalOf(it, addressOf(context), Access.FRAMES));
        if (refusal.isPresent()) {
          bytes.release();
          refuse(context, refusal.get());
          return;
        }
        if (kind == Frame.DETOUR) {
          detours.begin(context.channel());
        } else {
          serve(context);
        }
      }
      context.pipeline().remove(this);
    }
    context.fireChannelRead(message);
  }

  private void takeOver(ChannelHandlerContext context) {
    // For Armeria the connection ends here. Otherwise its timer would close it as idle.
    context.fireChannelInactive();
    ChannelPipeline pipeline = context.pipeline();
    while (!equals(pipeline.last())) {
      pipeline.removeLast();
    }
  }

  private static InetSocketAddress addressOf(ChannelHandlerContext context) {
    return (InetSocketAddress) context.channel().remoteAddress();
  }

  private void refuse(ChannelHandlerContext context, String why) {
    byte[] goodbye = Frame.encode(List.of(Frame.goodbye(Failures.ofThisCopy(Code.FORBIDDEN, why))));
    context.writeAndFlush(Unpooled.wrappedBuffer(goodbye)).addListener(ChannelFutureListener.CLOSE);
    context.pipeline().remove(this);
  }

  private void serve(ChannelHandlerContext context) {
    String name = ApiServer.callerName(addressOf(context), TlsGate.callerOn(context.channel()));
    Supplier<Loop> home = exchanges.nextHome();
    Supplier<ChannelHandler> wire =
        () -> new WireExchange(exchanges, name, context.channel(), home);
    context.pipeline().addLast(new Relocation(home.get(), wire, exchanges.roomToArrive()));
  }
}
