package floor;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread. In each turn it handles all that has arrived, runs its hooks, and then writes each
 * socket once.
 */
final class Loop {
  final ManualIoEventLoop io;
  private final List<Runnable> hooks = new ArrayList<>();
  private final List<Link> unflushed = new ArrayList<>();
  private long wakeAt = Long.MAX_VALUE;

  Loop(String name) {
    CompletableFuture<Loop> built = new CompletableFuture<>();
    Thread thread = new FastThreadLocalThread(() -> built.join().run(), name);
    io = new ManualIoEventLoop(thread, EpollIoHandler.newFactory());
    built.complete(this);
    thread.start();
  }

  private void run() {
    while (true) {
      long now = System.nanoTime();
      if (wakeAt <= now) {
        io.runNow();
      } else {
        io.run(Math.min(wakeAt - now, 1_000_000_000));
      }
      wakeAt = Long.MAX_VALUE;
      for (int i = 0; i < hooks.size(); i++) {
        hooks.get(i).run();
      }
      flush();
    }
  }

  void atEndOfTurn(Runnable hook) {
    io.execute(() -> hooks.add(hook));
  }

  /** For a hook: asks for another turn no later than this. */
  void wakeBy(long nanoTime) {
    wakeAt = Math.min(wakeAt, nanoTime);
  }

  /** For other threads. */
  void wake() {
    io.execute(() -> {});
  }

  void flushLater(Link link) {
    unflushed.add(link);
  }

  void flush() {
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }

  void listen(InetSocketAddress address, Link.Handler handler) {
    new ServerBootstrap()
        .group(io)
        .channel(EpollServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new Link(Loop.this, handler));
              }
            })
        .bind(address)
        .syncUninterruptibly();
  }

  Link connect(InetSocketAddress address, Link.Handler handler) throws InterruptedException {
    while (true) {
      Link link = new Link(this, handler);
      ChannelFuture attempt =
          new Bootstrap()
              .group(io)
              .channel(EpollSocketChannel.class)
              .handler(link)
              .connect(address);
      if (attempt.await().isSuccess()) {
        return link;
      }
      Thread.sleep(100);
    }
  }
}
