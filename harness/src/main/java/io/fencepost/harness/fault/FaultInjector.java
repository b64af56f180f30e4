package io.fencepost.harness.fault;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Does a workload's faults to a local cluster, each at its time.
 *
 * <pre>{@code
 * try (FaultInjector injector = new FaultInjector(folder, workload.faults())) {
 *   LocalCluster cluster = ...; // Started with injector::environment as its environment hook.
 *   injector.start(cluster, () -> busiestEntity, endOfWarmUpNanos); // As the warm-up begins.
 *   ...
 *   List<InjectedFault> happened = injector.finish(); // As the timed traffic ends.
 * }
 * }</pre>
 */
public final class FaultInjector implements AutoCloseable {
  /** Keeps its own files under {@code folder}, which is the cluster's folder. */
  public FaultInjector(Path folder, List<Fault> faults) {}

  /** What to add to the environment of the named node or store. Empty if no fault needs it. */
  public Map<String, String> environment(String process) {
    return Map.of();
  }

  /**
   * Returns at once. The faults' times count from {@code zeroNanos}, a {@link System#nanoTime} that
   * may lie in the future.
   */
  public void start(Object cluster, Supplier<String> busiestEntity, long zeroNanos) {
    throw new UnsupportedOperationException("faults cannot be injected yet");
  }

  /** Undoes whatever is still in force, and tells what happened, in the order of the faults. */
  public List<InjectedFault> finish() {
    return List.of();
  }

  @Override
  public void close() {}
}
