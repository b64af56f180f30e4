package io.fencepost.harness.bench;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures the idle machine, since an update can be no faster than its sync and round trips. */
public final class MachineProbe {
  private static final int MOST_SAMPLES = 500;
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int CONNECTIONS = 31;
  private static final int CONNECT_MILLIS = 5_000;
  private static final int APPEND_BYTES = 4096;

  private interface Step {
    void take() throws IOException;
  }

  private MachineProbe() {}

  public static Report.Machine measure(Path folder) throws IOException {
    Waits syncs = syncs(folder.resolve("sync-probe"));
    return new Report.Machine(
        Runtime.getRuntime().availableProcessors(),
        requireNonNull(syncs.millisAt(50)),
        requireNonNull(syncs.millisAt(99)),
        requireNonNull(roundTrips().millisAt(50)),
        /* stolenCores= */ 0,
        /* pinned= */ false);
  }

  /** The median time to open a connection, which is one round trip. */
  static double roundTripMillis(String address) throws IOException {
    HostAndPort node = HostAndPort.fromString(address);
    InetSocketAddress resolved = new InetSocketAddress(node.getHost(), node.getPort());
    Waits waits = new Waits();
    for (int i = 0; i < CONNECTIONS; i++) {
      try (SocketChannel channel = SocketChannel.open()) {
        long beforeNanos = System.nanoTime();
        channel.socket().connect(resolved, CONNECT_MILLIS);
        waits.add((System.nanoTime() - beforeNanos) / 1000);
      }
    }
    return requireNonNull(waits.millisAt(50));
  }

  private static Waits syncs(Path file) throws IOException {
    try (FileChannel log = FileChannel.open(file, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
      return time(
          () -> {
            log.write(ByteBuffer.allocate(APPEND_BYTES));
            log.force(/* metaData= */ false);
          });
    }
  }

  private static Waits roundTrips() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket near = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket far = server.accept()) {
      near.setTcpNoDelay(true);
      far.setTcpNoDelay(true);
      CompletableFuture<Void> echo = CompletableFuture.runAsync(() -> echo(far));
      Waits waits =
          time(
              () -> {
                near.getOutputStream().write(0);
                near.getInputStream().read();
              });
      near.shutdownOutput();
      echo.join();
      return waits;
    }
  }

  private static void echo(Socket socket) {
    try {
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Waits time(Step step) throws IOException {
    Waits waits = new Waits();
    long startNanos = System.nanoTime();
    do {
      long beforeNanos = System.nanoTime();
      step.take();
      waits.add((System.nanoTime() - beforeNanos) / 1000);
    } while (waits.finite() < MOST_SAMPLES && System.nanoTime() - startNanos < LONGEST_NANOS);
    return waits;
  }
}
