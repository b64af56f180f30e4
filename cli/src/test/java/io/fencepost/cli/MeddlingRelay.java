package io.fencepost.cli;

import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Carries connections to a database, and lets a test act before each thing that a node sends. */
final class MeddlingRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final String url;
  private Runnable meddling = () -> {};

  MeddlingRelay(DatabaseServer server) throws IOException {
    url = server.url().replace(":" + server.port(), ":" + listener.getLocalPort());
    threads.execute(
        () -> {
          try {
            while (true) {
              Socket node = listener.accept();
              Socket database = new Socket(listener.getInetAddress(), server.port());
              threads.execute(() -> pump(node, database, this::meddle));
              threads.execute(() -> pump(database, node, () -> {}));
            }
          } catch (IOException closed) {
            threads.shutdown();
          }
        });
  }

  String url() {
    return url;
  }

  /** The action that was set before has ended once this returns. */
  synchronized void beforeEachMessage(Runnable action) {
    meddling = action;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private synchronized void meddle() {
    meddling.run();
  }

  private static void pump(Socket from, Socket to, Runnable before) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
        before.run();
        to.getOutputStream().write(bytes, 0, length);
      }
    } catch (IOException ended) {
      // Both sides are closed now.
    }
  }
}
