package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.node.fitness.SimulatedNodes.Node;
import io.fencepost.node.shard.databases.DatabaseProbes;
import io.fencepost.protocol.Database;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.ToDoubleFunction;

/**
 * One database, and each node's real probes of it. A node that leads also sends marks and other
 * calls, one of each at a time.
 */
final class SimulatedDatabase {
  static final double NEVER = 1_000;

  private static final Database LAB = Database.newBuilder().setId(1).setName("lab").build();
  private static final double DEADLINE_SECONDS = 10;

  /** How long a call of that node takes if it is sent now. It fails at once if that is negative. */
  ToDoubleFunction<Node> seconds = node -> 0.005;

  final Set<Node> withoutShards = new HashSet<>();

  private final SimulatedNodes nodes;

  SimulatedDatabase(SimulatedNodes nodes) {
    this.nodes = nodes;
    for (Node node : nodes.all) {
      DatabaseProbes probes = new DatabaseProbes(nodes::nowNanos);
      node.condition.hearOfDatabasesFrom(probes::addTo);
      Step ask =
          () -> {
            probes.probeQuiet(
                List.of(LAB),
                lab ->
                    withoutShards.contains(node)
                        ? CompletableFuture.completedFuture(DatabaseProbes.NOT_ASKED)
                        : call(node));
            return CompletableFuture.allOf();
          };
      repeat(1, ask);
      repeat(0.25, whileLeading(node, () -> probes.watchMark(LAB, call(node))));
      repeat(2, whileLeading(node, () -> call(node).thenRun(() -> probes.answered(LAB))));
    }
    nodes.pass(5);
  }

  /** Of all the shards, relative to an even share. */
  double loadOf(Node node) {
    return leads(node)
        ? (double) nodes.all.size() / nodes.all.stream().filter(this::leads).count()
        : 0;
  }

  private interface Step {
    CompletableFuture<?> run();
  }

  private boolean leads(Node node) {
    return node.handicap() == Handicap.NONE && !withoutShards.contains(node);
  }

  private Step whileLeading(Node node, Step step) {
    return () -> leads(node) ? step.run() : CompletableFuture.allOf();
  }

  private void repeat(double restSeconds, Step step) {
    after(
        restSeconds * nodes.random.nextDouble(0.9, 1.1),
        () -> {
          var unused = step.run().whenComplete((answer, failure) -> repeat(restSeconds, step));
        });
  }

  private CompletableFuture<Object> call(Node node) {
    CompletableFuture<Object> call = new CompletableFuture<>();
    double takes = seconds.applyAsDouble(node);
    if (takes >= 0 && takes < DEADLINE_SECONDS) {
      after(takes, () -> call.complete("answer"));
    } else {
      after(
          takes < 0 ? 0 : DEADLINE_SECONDS,
          () -> call.completeExceptionally(new TimeoutException()));
    }
    return call;
  }

  private void after(double delaySeconds, Runnable work) {
    nodes.after((long) (delaySeconds * 1e9), work);
  }
}
