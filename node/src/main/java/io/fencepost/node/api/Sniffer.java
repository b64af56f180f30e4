package io.fencepost.node.api;

import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/**
 * Looks at a connection's first byte, and takes the connection from Armeria if it speaks plain
 * frames. Handlers in front of this one stay, and the {@link TlsGate} is among them.
 */
final class Sniffer extends ChannelInboundHandlerAdapter {
  private final Exchanges exchanges;
  private final Detours detours;

  Sniffer(Exchanges exchanges, Detours detours) {
    this.detours = detours;
    this.exchanges = exchanges;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes && bytes.isReadable()) {
      int kind = bytes.getUnsignedByte(bytes.readerIndex());
      if (kind == Frame.HELLO || kind == Frame.DETOUR) {
        if (TlsGate.callerOn(context.channel())
            .filter(it -> !Access.allows(it, Access.FRAMES))
            .isPresent()) {
          bytes.release();
          context.close();
          return;
        }
        takeOver(context);
        if (kind == Frame.HELLO) {
          serve(context);
        } else {
          detours.begin(context.channel());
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

  private void serve(ChannelHandlerContext context) {
    String name =
        ApiServer.callerName(
            (InetSocketAddress) context.channel().remoteAddress(),
            TlsGate.callerOn(context.channel()));
    Supplier<ChannelHandler> wire = () -> new WireExchange(exchanges, name, context.channel());
    context
        .pipeline()
        .addLast(new Relocation(exchanges.nextLoop(), wire, exchanges.roomToArrive()));
  }
}
