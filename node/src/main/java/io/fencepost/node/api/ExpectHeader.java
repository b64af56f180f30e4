package io.fencepost.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Keeps a request with {@code Expect} on HTTP/1. Armeria would agree to its upgrade before it has
 * asked for the body, and each side would then wait for the other.
 *
 * <p>Armeria builds its pipeline when it has seen four bytes, and has no hook for that. So those
 * are passed on alone.
 */
final class ExpectHeader extends ChannelInboundHandlerAdapter {
  private static final String UPGRADER = "com.linecorp.armeria.server.HttpServerUpgradeHandler";

  private int awaitedBytes = 4;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      int first = Math.min(awaitedBytes, bytes.readableBytes());
      awaitedBytes -= first;
      context.fireChannelRead(bytes.readBytes(first));
      if (awaitedBytes == 0 && !context.isRemoved()) {
        standBeforeUpgrader(context.pipeline());
        context.pipeline().remove(this);
      }
    }
    context.fireChannelRead(message);
  }

  /** A connection that begins with HTTP/2 has none. */
  private static void standBeforeUpgrader(ChannelPipeline pipeline) {
    pipeline
        .toMap()
        .forEach(
            (name, handler) -> {
              if (handler.getClass().getName().equals(UPGRADER)) {
                pipeline.addBefore(name, null, new UpgradeRemover());
              }
            });
  }

  private static final class UpgradeRemover extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request
          && request.headers().contains(HttpHeaderNames.EXPECT)) {
        request.headers().remove(HttpHeaderNames.UPGRADE);
      }
      context.fireChannelRead(message);
    }
  }
}
