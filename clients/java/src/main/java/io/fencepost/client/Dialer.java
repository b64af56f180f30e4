package io.fencepost.client;

import io.fencepost.protocol.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Makes one connection to a node, and tries each of its host's addresses in turn. */
final class Dialer {
  /** Long enough for TCP's first repeat. After that, a new attempt is quicker than its back-off. */
  private static final int CONNECT_MILLIS = 1_500;

  private static final int HANDSHAKE_MILLIS = 3_000;

  /** Looking a name up blocks, which a loop must not. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("fencepost-lookup", true));

  private final NettyLoop loop;
  private final String host;
  private final int port;
  private final CompletableFuture<Channel> connected = new CompletableFuture<>();

  private Dialer(NettyLoop loop, String address) {
    int colon = address.lastIndexOf(':');
    this.loop = loop;
    host = address.substring(0, colon);
    port = Integer.parseInt(address.substring(colon + 1));
  }

  /** Completes on any thread. Nothing has been read from the channel yet. */
  static CompletableFuture<Channel> dial(NettyLoop loop, String address) {
    Dialer dialer = new Dialer(loop, address);
    LOOKUPS.execute(dialer::lookUp);
    return dialer.connected;
  }

  static SslHandler cipherFor(String address, Tls tls, int patience) {
    int colon = address.lastIndexOf(':');
    int port = Integer.parseInt(address.substring(colon + 1));
    SslHandler cipher = new SslHandler(tls.clientEngine(address.substring(0, colon), port));
    cipher.setHandshakeTimeoutMillis((long) patience * HANDSHAKE_MILLIS);
    // A connection that is given up must not go on sending stale requests.
    cipher.setCloseNotifyFlushTimeoutMillis(1);
    return cipher;
  }

  private void lookUp() {
    try {
      connect(List.of(InetAddress.getAllByName(host)));
    } catch (UnknownHostException unknown) {
      connected.completeExceptionally(unknown);
    }
  }

  private void connect(List<InetAddress> addresses) {
    ChannelFuture attempt =
        loop.bootstrap()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(addresses.get(0), port);
    attempt.addListener(
        done -> {
          if (done.isSuccess()) {
            connected.complete(attempt.channel());
          } else if (addresses.size() > 1) {
            connect(addresses.subList(1, addresses.size()));
          } else {
            connected.completeExceptionally(done.cause());
          }
        });
  }
}
