package io.fencepost.harness.bench;

import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Charter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Where the nodes that a benchmark measures come from. */
public sealed interface Subject permits LocalNodes, GivenNodes {
  /**
   * A cluster that serves, and has never been written to.
   *
   * @param stores in the order of the workload's databases
   * @param usage reads what each node that is up has used
   * @param byHand the faults that the operator does
   * @param nodeRoundTripMs to each node that is not of this machine's own starting
   */
  record Deployment(
      String endpoints,
      Charter charter,
      List<Crew.Store> stores,
      Supplier<List<NodeUsage>> usage,
      List<Fault> byHand,
      Map<String, Double> nodeRoundTripMs,
      Growth growth) {}

  Deployment deploy(
      Workload workload, Crew crew, Consumer<String> narrator, Consumer<String> warner)
      throws IOException;

  /** Whether the benchmark has reserved cores for the nodes and the load. */
  default boolean isPinned() {
    return false;
  }

  default void trafficEnded() {}
}
