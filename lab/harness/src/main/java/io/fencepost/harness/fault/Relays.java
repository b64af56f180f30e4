package io.fencepost.harness.fault;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** TCP relays that can cut and delay each direction by itself. */
final class Relays implements AutoCloseable {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** Only epoll can wait for a fraction of a millisecond. */
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREADS,
          new DefaultThreadFactory("relay", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  /** Returns the listener. Closing it leaves the connections alone. */
  Channel open(InetSocketAddress listen, InetSocketAddress server, Pump.Way there, Pump.Way back) {
    return open(listen, server, there, () -> back);
  }

  /** Each connection gets a way back of its own. */
  Channel open(
      InetSocketAddress listen, InetSocketAddress server, Pump.Way there, Supplier<Pump.Way> back) {
    return new ServerBootstrap()
        .group(loops)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.AUTO_READ, false)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel caller) {
                relay(caller, server, there, back.get());
              }
            })
        .bind(listen)
        .syncUninterruptibly()
        .channel();
  }

  private static void relay(Channel caller, InetSocketAddress to, Pump.Way there, Pump.Way back) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(caller.eventLoop())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(to);
    Channel server = connecting.channel();
    // At once, since epoll reads all that a caller sent as soon as that closes.
    caller.pipeline().addLast(new Pump(caller, server, there));
    connecting.addListener(
        connected -> {
          if (connected.isSuccess()) {
            server.pipeline().addLast(new Pump(server, caller, back));
            caller.config().setAutoRead(true);
          } else {
            caller.close();
          }
        });
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
