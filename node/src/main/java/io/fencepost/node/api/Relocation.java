package io.fencepost.node.api;

import io.fencepost.node.loop.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Moves a connection to a loop, and there gives its place and all that it has read to another. */
final class Relocation extends ChannelInboundHandlerAdapter {
  private final Loop loop;
  private final Supplier<ChannelHandler> successor;
  private final Semaphore room;
  private final List<Object> read = new ArrayList<>();
  private boolean admitted;

  /**
   * @param room for connections that wait for a loop. One that finds none is closed
   */
  Relocation(Loop loop, Supplier<ChannelHandler> successor, Semaphore room) {
    this.room = room;
    this.loop = loop;
    this.successor = successor;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    admitted = room.tryAcquire();
    if (!admitted) {
      channel.close();
      return;
    }
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(left -> loop.netty().register(channel).addListener(came -> arrive(context)));
  }

  /** The read that found the first byte goes on until the socket or the cipher has no more. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (admitted) {
      read.add(bytes);
    } else {
      ReferenceCountUtil.release(bytes);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void arrive(ChannelHandlerContext context) {
    room.release();
    if (!context.channel().isActive()) {
      read.forEach(ReferenceCountUtil::release);
      return;
    }
    context.channel().config().setAutoRead(true);
    context.pipeline().addLast(successor.get());
    read.forEach(context::fireChannelRead);
    context.pipeline().remove(this);
  }
}
