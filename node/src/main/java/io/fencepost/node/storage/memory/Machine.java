package io.fencepost.node.storage.memory;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The memory of the machine, or of the container that this process is in.
 *
 * @param root where {@code proc} and {@code sys} are
 */
public record Machine(long totalBytes, Path root) {
  public static Machine here() {
    return new Machine(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Path.of("/"));
  }

  /**
   * Whether a quarter is still unused by any program. The JVM's own figure would count the kernel's
   * cache of files as used.
   */
  public boolean hasMemoryToSpare() {
    long onMachine =
        number("proc/meminfo", "MemAvailable:").map(kib -> kib << 10).orElse(totalBytes);
    String group = first("proc/self/cgroup", "^0::(.*)$").orElse("");
    long usedInContainer =
        number("sys/fs/cgroup" + group + "/memory.stat", "anon")
            .or(() -> number("sys/fs/cgroup/memory/memory.stat", "total_rss"))
            .orElse(0L);
    return Math.min(onMachine, totalBytes - usedInContainer) > totalBytes / 4;
  }

  private Optional<Long> number(String file, String name) {
    return first(file, "^" + name + " +([0-9]{1,18})").map(Long::valueOf);
  }

  private Optional<String> first(String file, String pattern) {
    try {
      return Pattern.compile(pattern, Pattern.MULTILINE)
          .matcher(Files.readString(root.resolve(file)))
          .results()
          .map(match -> match.group(1))
          .findFirst();
    } catch (IOException notOnThisKernel) {
      return Optional.empty();
    }
  }
}
