package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Carries connections to a server, and misbehaves once, when a client first sends some text. */
final class Relay implements AutoCloseable {
  enum Fault {
    /** The server gets the text, and the client a closed connection in place of the answer. */
    LOSE_ANSWER,
    /** The server gets nothing from that text on, as if the client were frozen. */
    STALL
  }

  final CompletableFuture<Void> struck = new CompletableFuture<>();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final DatabaseServer server;
  private final AtomicReference<Plan> plan = new AtomicReference<>();

  private record Plan(Fault fault, String text) {}

  Relay(DatabaseServer server) throws IOException {
    this.server = server;
    threads.submit(this::accept);
  }

  String url() {
    return server.url().replace(":" + server.port(), ":" + listener.getLocalPort());
  }

  void arm(Fault fault, String text) {
    plan.set(new Plan(fault, text));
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
      Socket client = listener.accept();
      Socket database = new Socket(InetAddress.getLoopbackAddress(), server.port());
      sockets.addAll(List.of(client, database));
      threads.submit(() -> database.getInputStream().transferTo(client.getOutputStream()));
      threads.submit(() -> forward(client, database));
    }
  }

  private boolean forward(Socket client, Socket database) throws IOException {
    byte[] bytes = new byte[1 << 16];
    for (int length; (length = client.getInputStream().read(bytes)) > 0; ) {
      Plan now = plan.get();
      int at = now == null ? -1 : new String(bytes, 0, length, ISO_8859_1).indexOf(now.text());
      if (now != null && at >= 0 && plan.compareAndSet(now, null)) {
        if (now.fault() == Fault.LOSE_ANSWER) {
          client.close();
        }
        database.getOutputStream().write(bytes, 0, now.fault() == Fault.STALL ? at : length);
        return struck.complete(null);
      }
      database.getOutputStream().write(bytes, 0, length);
    }
    database.close();
    return false;
  }
}
