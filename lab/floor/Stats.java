package floor;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counters that only rise. The generator asks each shard's leader at the start and end of a step.
 */
final class Stats {
  static final int CPU = 0,
      LOOP_CPU = 1,
      STEAL = 2,
      SYNCS = 3,
      SYNC_NANOS = 4,
      ENTRIES = 5,
      ROUNDS = 6,
      COUNT = 7;

  static void write(ByteBuf out, long entries, long rounds) {
    out.writeLong(cpu())
        .writeLong(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime())
        .writeLong(steal())
        .writeLong(Log.SYNCS.sum())
        .writeLong(Log.SYNC_NANOS.sum())
        .writeLong(entries)
        .writeLong(rounds);
  }

  static long cpu() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  /** How long this machine's processors have waited for the host's, in nanoseconds. */
  static long steal() {
    try (var lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return Long.parseLong(lines.readLine().split(" +")[8]) * 10_000_000;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
