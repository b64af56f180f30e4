package io.fencepost.client;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One event loop of a group that all clients in the process share, for as long as any is open. */
final class NettyLoop implements Loop {
  private static final int THREADS =
      Integer.getInteger(
          "fencepost.client.threads", Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
  private static final long LINGER_MILLIS = 1_000;
  private static final long ORIGIN_NANOS = System.nanoTime();

  private static @Nullable EventLoopGroup group;
  private static int users;

  private final EventLoop loop = acquire();

  private static synchronized EventLoop acquire() {
    if (group == null) {
      group =
          new MultiThreadIoEventLoopGroup(
              THREADS,
              new DefaultThreadFactory("fencepost-client", true),
              Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }
    users++;
    return group.next();
  }

  private static synchronized void release() {
    if (--users == 0 && group != null) {
      group.shutdownGracefully();
      group = null;
    }
  }

  /** A channel whose socket and callbacks are on this loop, so that an answer changes no thread. */
  NettyChannelBuilder channelTo(String address) {
    return NettyChannelBuilder.forTarget("dns:///" + address)
        .eventLoopGroup(loop)
        .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .directExecutor();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long nanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  @Override
  public void close() {
    loop.schedule(NettyLoop::release, LINGER_MILLIS, TimeUnit.MILLISECONDS);
  }
}
