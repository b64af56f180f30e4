package io.fencepost.node;

import static java.util.Objects.checkIndex;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports that stay free while a node is down. They lie below those that Linux gives to
 * outgoing connections, and listening on the block's last one keeps other test runs away.
 */
public final class ClaimedPorts implements AutoCloseable {
  private static final int FIRST_PORT = 9_000;
  private static final int BLOCKS = 100;
  private static final int USABLE_PORTS = 9;

  private final ServerSocket claim = claimAnyBlock();

  public int get(int index) {
    return claim.getLocalPort() - USABLE_PORTS + checkIndex(index, USABLE_PORTS);
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ServerSocket claimAnyBlock() {
    int first = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int i = 0; i < BLOCKS; i++) {
      try {
        return claim(FIRST_PORT + (first + i) % BLOCKS * (USABLE_PORTS + 1));
      } catch (IOException taken) {
        // The next block may be free.
      }
    }
    throw new IllegalStateException("No block of ports from " + FIRST_PORT + " on is free");
  }

  private static ServerSocket claim(int base) throws IOException {
    ServerSocket claim = listen(base + USABLE_PORTS);
    try {
      for (int port = base; port < base + USABLE_PORTS; port++) {
        listen(port).close();
      }
      return claim;
    } catch (IOException taken) {
      claim.close();
      throw taken;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
