package io.fencepost.harness.fault;

import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.cluster.PortBlock;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A relay on one of a process's own ports, while the shim has the process listen aside. It listens
 * only once the process does, so that callers are still refused by a process that is down.
 */
final class Front {
  private static final String ASIDE_HOST = "127.0.0.2";
  private static final Duration RELEASE_LIMIT = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(20);

  private final Relays relays;
  private final InetSocketAddress address;
  private final InetSocketAddress aside;
  private final Pump.Way there;
  private final Supplier<Pump.Way> back;
  private @Nullable Thread opener;
  private @Nullable Channel listener;

  Front(Relays relays, InetSocketAddress address, Pump.Way there, Supplier<Pump.Way> back) {
    this.relays = relays;
    this.address = address;
    this.aside = new InetSocketAddress(ASIDE_HOST, address.getPort());
    this.there = there;
    this.back = back;
  }

  synchronized void openOnceProcessListens() {
    opener = new Thread(this::awaitProcess, "front-" + address.getPort());
    opener.setDaemon(true);
    opener.start();
  }

  /** Returns once the port is free. */
  synchronized void close() {
    opener = null;
    if (listener != null) {
      listener.close().syncUninterruptibly();
      // The socket is let go at the event loop's next turn, and by any child just being spawned.
      Polling.until(RELEASE_LIMIT, () -> PortBlock.isFree(address.getPort()));
      listener = null;
    }
  }

  private void awaitProcess() {
    while (!openOrGiveUp(processListens())) {
      Polling.sleep(POLL);
    }
  }

  private synchronized boolean openOrGiveUp(boolean processListens) {
    if (opener != Thread.currentThread()) {
      return true;
    }
    if (processListens) {
      listener = relays.open(address, aside, there, back);
    }
    return processListens;
  }

  private boolean processListens() {
    try (Socket socket = new Socket()) {
      socket.connect(aside, (int) TimeUnit.SECONDS.toMillis(1));
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
