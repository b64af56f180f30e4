package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.loop.Loops;
import io.fencepost.node.loop.Stage;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;

/** Listens and dials as the node's policy allows, and knows which thread serves which slot. */
final class Sockets implements AutoCloseable {
  /** The slot of beats, votes and the guard, which must wait behind nothing. */
  static final int BEATS = 0;

  /** The slot of copies and of catching up, behind which nothing else may wait. */
  static final int BULK = 1;

  static final int FIRST_LOOP = 2;

  /** Less than the kernel waits for its second try, so that a mended network is soon found. */
  private static final int CONNECT_MILLIS = 500;

  /** For frames that have arrived in part. */
  final AtomicLong roomBytes =
      new AtomicLong(Math.max(Frame.MOST_BYTES, Runtime.getRuntime().maxMemory() / 4));

  private final Loops loops;
  private final ConnectionPolicy policy;
  private final EventLoop beats = newThread("peer-beats");
  private final EventLoop bulk = newThread("peer-bulk");

  /** A look-up may hang, so each has a thread. There is at most one for each peer. */
  private final ExecutorService lookUps =
      Executors.newCachedThreadPool(new DefaultThreadFactory("peer-look-up", true));

  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("peer-handshake", true));

  Sockets(Loops loops, ConnectionPolicy policy) {
    this.loops = loops;
    this.policy = policy;
  }

  private static EventLoop newThread(String name) {
    return new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(name, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
        .next();
  }

  int slots() {
    return FIRST_LOOP + loops.count();
  }

  /** The slot may be a peer's that has more loops. */
  EventLoop threadOf(int slot) {
    return switch (slot) {
      case BEATS -> beats;
      case BULK -> bulk;
      default -> loops.at((slot - FIRST_LOOP) % loops.count()).netty();
    };
  }

  /** Returns what that slot's thread calls to have the work done at the end of its turn. */
  Runnable atEndOfTurn(int slot, Runnable work) {
    return slot < FIRST_LOOP
        ? () -> run(slot, work)
        : loops.at(slot - FIRST_LOOP).duty(Stage.PEERS, work)::wake;
  }

  /** Runs the task on that slot's thread, unless that has ended. */
  void run(int slot, Runnable task) {
    try {
      threadOf(slot).execute(() -> runOrStop(task));
    } catch (RejectedExecutionException closed) {
      // Its connections have ended with it.
    }
  }

  /** Netty would only log a bug, and the node would go on deaf. */
  static void runOrStop(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error bug) {
      throw Fatal.stop("Its peers cannot be served", bug);
    }
  }

  /** Whoever calls is served by the thread of the bulk, so that no stranger delays a beat. */
  Channel listen(String host, int port, Function<Channel, ChannelHandler> answer) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(bulk)
            .channel(Loops.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(() -> policy.tls().map(tls -> tls.serverEngine()), answer))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen for replication on %s:%d (%s). Stop what uses that port, or change replication_address."
              .formatted(host, port, bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
    return bound.channel();
  }

  /** Looks a name up anew, and fails if the policy does not allow that host. */
  CompletableFuture<InetSocketAddress> find(String address) {
    if (!policy.hosts().admitsPeer(address)) {
      return CompletableFuture.failedFuture(new IOException(AllowedHosts.refusal(address)));
    }
    HostAndPort place = HostAndPort.fromString(address);
    return CompletableFuture.supplyAsync(
        () -> {
          InetSocketAddress found = new InetSocketAddress(place.getHost(), place.getPort());
          checkArgument(!found.isUnresolved(), "its name is not known");
          return found;
        },
        InetAddresses.isInetAddress(place.getHost()) ? Runnable::run : lookUps);
  }

  ChannelFuture dial(int slot, InetSocketAddress address, ChannelHandler handler) {
    Supplier<Optional<SSLEngine>> engine =
        () -> policy.tls().map(tls -> tls.clientEngine(address.getHostString(), address.getPort()));
    return new Bootstrap()
        .group(threadOf(slot))
        .channel(Loops.socketChannel())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .option(ChannelOption.TCP_NODELAY, true)
        // Or the kernel would go on sending what was given up, and deliver it long after a repair.
        .option(ChannelOption.SO_LINGER, 0)
        .handler(pipeline(engine, channel -> handler))
        .connect(address);
  }

  private ChannelInitializer<Channel> pipeline(
      Supplier<Optional<SSLEngine>> engine, Function<Channel, ChannelHandler> last) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        engine.get().ifPresent(it -> channel.pipeline().addLast(new SslHandler(it, handshakes)));
        channel.pipeline().addLast(last.apply(channel));
      }
    };
  }

  @Override
  public void close() {
    for (EventLoop thread : List.of(bulk, beats)) {
      thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    lookUps.shutdown();
    handshakes.shutdown();
  }
}
