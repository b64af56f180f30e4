package io.fencepost.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A TCP proxy on loopback that shows a network as a partition leaves it: new connections work,
 * while the old ones pass nothing, and are not closed either.
 */
public final class DeadeningProxy implements AutoCloseable {
  private final InetAddress loopback = InetAddress.getLoopbackAddress();
  private final ServerSocket listener = new ServerSocket(0, 50, loopback);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Socket> dead = new CopyOnWriteArrayList<>();

  public DeadeningProxy(int serverPort) throws IOException {
    threads.execute(() -> acceptAll(serverPort));
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** How many there have been. */
  public int connections() {
    return sockets.size() / 2;
  }

  public void deadenConnections() {
    dead.addAll(sockets);
  }

  private void acceptAll(int serverPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Socket server = new Socket(loopback, serverPort);
        sockets.addAll(List.of(caller, server));
        threads.execute(() -> pass(caller, server));
        threads.execute(() -> pass(server, caller));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to) {
    byte[] bytes = new byte[8_192];
    try {
      for (int count; (count = from.getInputStream().read(bytes)) > 0 && !dead.contains(from); ) {
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException closed) {
      // The other end is not told, as in a partition.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.shutdown();
  }
}
