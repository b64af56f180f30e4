package io.fencepost.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The loopback ports of one cluster: each node's API and replication side by side from the base on,
 * and the stores from 100 above it.
 *
 * <p>A block is claimed by listening on a port of it that no process uses. That keeps other runs
 * away also while a node is down, and the claim ends with its owner, however that ends.
 */
public final class PortBlock implements AutoCloseable {
  public static final int MOST_NODES = 49;
  static final int MOST_DATABASES = 100;

  static final String HOST = "127.0.0.1";
  private static final int CLAIM_OFFSET = 99;
  private static final int STORES_OFFSET = 100;
  private static final int SIZE = STORES_OFFSET + MOST_DATABASES;
  static final int HIGHEST_BASE = 65_536 - SIZE;

  private static final int FREE_FROM = 10_000;
  private static final Path OUTGOING_PORTS = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final int base;
  private final ServerSocket claim;

  private PortBlock(int base, ServerSocket claim) {
    this.base = base;
    this.claim = claim;
  }

  /** Claims the block at {@code base}, or any free one if that is 0. */
  public static PortBlock claim(int base) {
    if (base != 0) {
      return tryClaim(base).orElseThrow(() -> inUse(HOST + ":" + (base + CLAIM_OFFSET)));
    }
    int blocks = (freeUntil() - FREE_FROM) / SIZE;
    int first = ThreadLocalRandom.current().nextInt(blocks);
    for (int i = 0; i < blocks; i++) {
      Optional<PortBlock> block = tryClaim(FREE_FROM + (first + i) % blocks * SIZE);
      if (block.filter(PortBlock::isUnused).isPresent()) {
        return block.get();
      }
      block.ifPresent(PortBlock::close);
    }
    throw new ClusterException("no block of ports is free; stop some other clusters");
  }

  static void requireFree(String address) {
    if (!isFree(socketAddress(address).getPort())) {
      throw inUse(address);
    }
  }

  static InetSocketAddress socketAddress(String address) {
    int colon = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  public int base() {
    return base;
  }

  static int baseOf(ClusterProcess node) {
    return socketAddress(node.address()).getPort() - 2 * NodeSetup.indexOf(node.name());
  }

  static String nodeAddress(int base, int index) {
    return HOST + ":" + (base + 2 * index);
  }

  static String replicationAddress(int base, int index) {
    return HOST + ":" + (base + 2 * index + 1);
  }

  public String storeAddress(int index) {
    return HOST + ":" + (base + STORES_OFFSET + index);
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Free blocks lie below the ports that Linux gives to outgoing connections, one of which could
   * otherwise take the port of a node that is down.
   */
  private static int freeUntil() {
    try {
      int firstOutgoing =
          Integer.parseInt(Files.readAllLines(OUTGOING_PORTS).get(0).split("\\s")[0]);
      return Math.max(firstOutgoing, FREE_FROM + 20 * SIZE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isUnused() {
    return IntStream.range(0, SIZE).allMatch(i -> i == CLAIM_OFFSET || isFree(base + i));
  }

  private static Optional<PortBlock> tryClaim(int base) {
    try {
      return Optional.of(new PortBlock(base, listen(base + CLAIM_OFFSET)));
    } catch (IOException taken) {
      return Optional.empty();
    }
  }

  public static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, new InetSocketAddress(HOST, port).getAddress());
  }

  private static ClusterException inUse(String address) {
    return new ClusterException(
        address + " is in use; stop what listens there, or choose other ports with --port");
  }
}
