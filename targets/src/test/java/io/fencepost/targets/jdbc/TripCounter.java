package io.fencepost.targets.jdbc;

import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries connections to a server, and counts how often a client speaks after an answer. It holds
 * answers back while the client is still sending. A stall can only make it count too many.
 */
final class TripCounter implements AutoCloseable {
  private static final long SILENCE_NANOS = 3_000_000;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicInteger trips = new AtomicInteger();
  private final DatabaseServer server;

  TripCounter(DatabaseServer server) throws IOException {
    this.server = server;
    threads.submit(this::accept);
  }

  String url() {
    return server.url().replace(":" + server.port(), ":" + listener.getLocalPort());
  }

  /** Since it was last asked. */
  int trips() {
    return trips.getAndSet(0);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.shutdownNow();
  }

  private boolean accept() throws IOException {
    while (true) {
      Link link = new Link(listener.accept());
      threads.submit(link::forward);
      threads.submit(link::answer);
    }
  }

  private final class Link {
    private final Socket client;
    private final Socket database = new Socket(InetAddress.getLoopbackAddress(), server.port());
    private final AtomicBoolean isAnswered = new AtomicBoolean(true);
    private final AtomicLong spokeNanos = new AtomicLong(System.nanoTime());

    Link(Socket client) throws IOException {
      this.client = client;
      client.setTcpNoDelay(true);
      database.setTcpNoDelay(true);
      sockets.addAll(List.of(client, database));
    }

    boolean forward() throws IOException {
      byte[] bytes = new byte[1 << 16];
      for (int length; (length = client.getInputStream().read(bytes)) > 0; ) {
        spokeNanos.set(System.nanoTime());
        if (isAnswered.getAndSet(false)) {
          trips.incrementAndGet();
        }
        database.getOutputStream().write(bytes, 0, length);
      }
      database.close();
      return true;
    }

    boolean answer() throws IOException, InterruptedException {
      byte[] bytes = new byte[1 << 16];
      for (int length; (length = database.getInputStream().read(bytes)) > 0; ) {
        while (System.nanoTime() - spokeNanos.get() < SILENCE_NANOS) {
          Thread.sleep(1);
        }
        isAnswered.set(true);
        client.getOutputStream().write(bytes, 0, length);
      }
      return true;
    }
  }
}
