package io.fencepost.client;

import io.fencepost.protocol.LoopLag;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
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

  /** For sockets whose callbacks are on this loop, so that an answer changes no thread. */
  Bootstrap bootstrap() {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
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
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public long lagNanos() {
    return LoopLag.nanosOf(loop);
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
