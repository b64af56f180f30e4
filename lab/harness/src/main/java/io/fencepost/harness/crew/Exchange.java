package io.fencepost.harness.crew;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.check.ClockMap;
import io.fencepost.harness.check.Evidence;
import io.fencepost.harness.workload.Share;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where the machines of a benchmark get from each other the evidence about their entities. */
final class Exchange implements AutoCloseable {
  private static final int BACKLOG = 1_000;
  private static final int MOST_ATTEMPTS = 3;

  private record LaidOut(Evidence evidence, ClockMap toNear) {}

  private final ServerSocket door = new ServerSocket();
  private volatile @Nullable LaidOut laidOut;

  Exchange(String listenHost, int port) throws IOException {
    try {
      door.bind(new InetSocketAddress(listenHost, port), BACKLOG);
    } catch (IOException e) {
      throw new IOException("cannot listen on port %d; choose another --port".formatted(port), e);
    }
    var unused =
        Background.call(
            () -> {
              while (true) {
                Socket caller = door.accept();
                var unusedResult = Background.call(() -> serve(caller));
              }
            });
  }

  int port() {
    return door.getLocalPort();
  }

  /** Takes the place of what was laid out before. */
  void layOut(Evidence evidence, ClockMap toNear) {
    laidOut = new LaidOut(evidence, toNear);
  }

  /**
   * Asks all the machines side by side, until each has sent all that it has. A long run's verdict
   * must not hang on one connection, so a failure makes it begin again with nothing.
   */
  static Evidence fetch(List<String> machines, Share entities, Supplier<Evidence> empty) {
    for (int attempt = 1; ; attempt++) {
      Evidence evidence = empty.get();
      try {
        fetchOnce(machines, entities, evidence);
        return evidence;
      } catch (CompletionException failure) {
        if (attempt == MOST_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  private static void fetchOnce(List<String> machines, Share entities, Evidence into) {
    Background.onEach(
        machines,
        machine -> {
          HostAndPort address = HostAndPort.fromString(machine);
          try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(
                new InetSocketAddress(address.getHost(), address.getPort()), Link.SILENCE_MILLIS);
            socket.setSoTimeout(Link.SILENCE_MILLIS);
            Link link = new Link(socket);
            link.sendJson(entities);
            into.receive(link.in);
          } catch (IOException e) {
            throw new IOException(
                "cannot get the records of the machine at %s (%s)".formatted(machine, e), e);
          }
          return machine;
        });
  }

  @Override
  public void close() {
    try {
      door.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A failure shows at the caller, whose stream ends early. */
  private Socket serve(Socket caller) throws IOException {
    try (Link link = new Link(caller)) {
      caller.setSoTimeout(Link.SILENCE_MILLIS);
      Share entities = link.receiveJson(Share.class);
      LaidOut current = laidOut;
      if (current != null) {
        current.evidence().send(entities, current.toNear(), link.out);
      }
    }
    return caller;
  }
}
