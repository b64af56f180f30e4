package io.fencepost.harness.sim;

import io.fencepost.harness.timeline.Violation;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds side by side, and stops at the first that fails. */
public final class Campaign {
  /** A seed that broke a rule, or made the core stop itself. */
  public record Finding(long seed, Simulation.Mode mode, Throwable cause) {
    public String describe() {
      String what = isCrash() ? "CRASH: " + cause : cause.getMessage();
      return "Seed %d failed. %s%nReplay it with: ./fencepost simulate --seed %d%s --trace"
          .formatted(seed, what, seed, mode.options());
    }

    public boolean isCrash() {
      return !(cause instanceof Violation);
    }
  }

  private final Tally tally = new Tally();
  private final AtomicLong nextSeed;
  private final long endSeed;
  private final Simulation.Mode mode;
  private long passed;
  private @Nullable Finding finding;

  public Campaign(long firstSeed, long seeds, Simulation.Mode mode) {
    this.mode = mode;
    nextSeed = new AtomicLong(firstSeed);
    endSeed = firstSeed + seeds;
  }

  /**
   * Returns the lowest seed that fails, if any does.
   *
   * @param progress is told each second how many seeds have passed
   */
  public Optional<Finding> run(int threads, @Nullable Consumer<String> trace, LongConsumer progress)
      throws InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    for (int i = 0; i < threads; i++) {
      pool.execute(() -> work(trace));
    }
    pool.shutdown();
    while (!pool.awaitTermination(1, TimeUnit.SECONDS)) {
      progress.accept(passed());
    }
    return finding();
  }

  /** Over the seeds that passed. Read it once {@link #run} has returned. */
  public synchronized Tally tally() {
    return tally;
  }

  private synchronized long passed() {
    return passed;
  }

  private synchronized Optional<Finding> finding() {
    return Optional.ofNullable(finding);
  }

  private void work(@Nullable Consumer<String> trace) {
    while (finding().isEmpty()) {
      long seed = nextSeed.getAndIncrement();
      if (seed >= endSeed) {
        return;
      }
      try {
        pass(Simulation.run(seed, mode, trace));
      } catch (RuntimeException | Error thrown) {
        fail(new Finding(seed, mode, thrown));
      }
    }
  }

  private synchronized void pass(Tally run) {
    passed++;
    tally.addAll(run);
  }

  private synchronized void fail(Finding found) {
    if (finding == null || found.seed() < finding.seed()) {
      finding = found;
    }
  }
}
