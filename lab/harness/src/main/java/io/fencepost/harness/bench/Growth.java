package io.fencepost.harness.bench;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Does a workload's {@code add_node} faults, and notes when the cluster is balanced again. */
public final class Growth {
  private static final double POLL_SECONDS = 1;

  private record Spare(Fault fault, String address, long beganNanos) {}

  private record Joined(Spare spare, String name, long memberNanos) {}

  private final Operator operator;
  private final Supplier<String> nextSpare;
  private final List<Joined> joined = new ArrayList<>();
  private final List<Long> balancedNanos = new ArrayList<>();

  /**
   * @param nextSpare gives the address of a node that runs, or is starting, on an empty folder
   */
  Growth(Operator operator, Supplier<String> nextSpare) {
    this.operator = operator;
    this.nextSpare = nextSpare;
  }

  /** Returns at once. Finish the timeline before asking what happened. */
  Timeline start(Round round) {
    Timeline clock = new Timeline(HistoryClock.toNanoTime(round.zeroMicros()));
    List<Fault> due = new ArrayList<>(round.workload().faults());
    due.removeIf(fault -> !fault.addsNode());
    due.sort(Comparator.comparingDouble(Fault::atSeconds));
    clock.run("growth", () -> grow(due, clock));
    return clock;
  }

  /** Each lasts until the cluster was balanced again, or else until {@code endNanos}. */
  List<InjectedFault> happened(long endNanos) {
    return joined.stream()
        .map(
            node ->
                new InjectedFault(
                    node.spare.fault,
                    List.of(node.name),
                    node.spare.beganNanos,
                    node.memberNanos,
                    balancedAfter(node).orElse(endNanos)))
        .toList();
  }

  /** Empty if no node was added. */
  Optional<Charter> charter() {
    return joined.isEmpty() ? Optional.empty() : Optional.of(operator.describe().getCharter());
  }

  Report.Growth report(Charter charter, long zeroMicros) {
    OptionalLong balanced = balancedAfter(joined.get(joined.size() - 1));
    return new Report.Growth(
        charter.getMembersCount(),
        charter.getShardsCount(),
        balanced.isEmpty()
            ? null
            : Math.round((HistoryClock.fromNanoTime(balanced.getAsLong()) - zeroMicros) / 1e5)
                / 10.0);
  }

  private OptionalLong balancedAfter(Joined node) {
    return balancedNanos.stream()
        .mapToLong(nanos -> nanos)
        .filter(nanos -> nanos > node.memberNanos)
        .min();
  }

  /** Returns whether it ended balanced. */
  private boolean grow(List<Fault> due, Timeline clock) throws InterruptedException {
    boolean balanced = true;
    while (!due.isEmpty() || !balanced) {
      double nextSeconds = due.isEmpty() ? Double.MAX_VALUE : due.get(0).atSeconds();
      if (!clock.reach(
          balanced ? nextSeconds : Math.min(nextSeconds, clock.seconds() + POLL_SECONDS))) {
        break;
      }
      if (clock.seconds() >= nextSeconds) {
        join(due, clock.seconds());
        balanced = false;
      } else if (!balanced && operator.unrest().isEmpty()) {
        balancedNanos.add(System.nanoTime());
        balanced = true;
      }
    }
    return balanced;
  }

  /** Nodes that are due together start side by side, and then join in turn. */
  private void join(List<Fault> due, double nowSeconds) {
    List<Spare> spares = new ArrayList<>();
    while (!due.isEmpty() && due.get(0).atSeconds() <= nowSeconds) {
      long beganNanos = System.nanoTime();
      spares.add(new Spare(due.remove(0), nextSpare.get(), beganNanos));
    }
    for (Spare spare : spares) {
      joined.add(new Joined(spare, operator.add(spare.address), System.nanoTime()));
    }
  }
}
