package io.fencepost.harness.crew;

import io.fencepost.harness.check.HistoryClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The processor time that a virtual machine wanted and its host gave to others. It lengthens the
 * slowest waits more than most changes to the code do.
 *
 * @param meanCores over the timed traffic
 * @param coresByWindow for each 100 ms of it
 */
public record StolenTime(double meanCores, List<Double> coresByWindow) {
  public static final StolenTime NONE = new StolenTime(0, List.of());
  public static final long WINDOW_MICROS = 100_000;

  private static final int STEAL_COLUMN = 8;
  private static final long MICROS_A_TICK = 10_000;

  public static StolenTime of(List<Double> coresByWindow) {
    return new StolenTime(
        coresByWindow.stream().mapToDouble(it -> it).average().orElse(0), coresByWindow);
  }

  /** Sleeps until then, and tells what this machine lost meanwhile. */
  static StolenTime until(long endMicros) throws InterruptedException {
    List<Double> cores = new ArrayList<>();
    long before = totalMicros();
    for (long at = HistoryClock.nowMicros(); at < endMicros; at += WINDOW_MICROS) {
      HistoryClock.sleepUntil(Math.min(endMicros, at + WINDOW_MICROS));
      long after = totalMicros();
      cores.add((double) (after - before) / WINDOW_MICROS);
      before = after;
    }
    return of(cores);
  }

  public double coresIn(int window) {
    return window < coresByWindow.size() ? coresByWindow.get(window) : 0;
  }

  /** One starved machine spoils a run, so several count as the worst of them. */
  public StolenTime worst(StolenTime other) {
    return new StolenTime(
        Math.max(meanCores, other.meanCores),
        IntStream.range(0, Math.max(coresByWindow.size(), other.coresByWindow.size()))
            .mapToObj(window -> Math.max(coresIn(window), other.coresIn(window)))
            .toList());
  }

  private static long totalMicros() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return MICROS_A_TICK
          * Long.parseLong(lines.findFirst().orElseThrow().split(" +", -1)[STEAL_COLUMN]);
    } catch (IOException otherSystem) {
      return 0;
    }
  }
}
