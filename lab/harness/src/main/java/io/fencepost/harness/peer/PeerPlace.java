package io.fencepost.harness.peer;

import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/**
 * Where one server of a peer runs.
 *
 * @param servers where each takes clients; it may use the next two ports as well
 * @param folder an existing folder, in which it makes its {@link #data} and {@link #log}
 * @param expectedWrites about how many it will get, which sizes its memory and its log
 */
public record PeerPlace(int index, List<HostAndPort> servers, Path folder, long expectedWrites) {
  private static final long LEAST_MEMORY_BYTES = 256L << 20;
  private static final long MOST_MEMORY_BYTES = 8L << 30;
  private static final long MEMORY_BYTES_FOR_EACH_WRITE = 8 << 10;

  public HostAndPort self() {
    return servers.get(index);
  }

  public Path data() {
    return folder.toAbsolutePath().resolve("server" + index);
  }

  public Path log() {
    return folder.toAbsolutePath().resolve("logs").resolve("server" + index + ".log");
  }

  /** Enough to hold everything, if the servers on this machine can do so in a quarter of it. */
  public long memoryMegabytes() {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long sharing =
        servers.stream().filter(other -> other.getHost().equals(self().getHost())).count();
    long mostBytes = Math.min(MOST_MEMORY_BYTES, machineBytes / 4 / sharing);
    long wantedBytes = expectedWrites * MEMORY_BYTES_FOR_EACH_WRITE;
    return Math.max(LEAST_MEMORY_BYTES, Math.min(mostBytes, wantedBytes)) >> 20;
  }
}
