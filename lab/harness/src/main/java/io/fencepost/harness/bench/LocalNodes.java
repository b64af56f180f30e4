package io.fencepost.harness.bench;

import io.fencepost.harness.Words;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.FarClock;
import io.fencepost.harness.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Nodes that the benchmark starts on this machine, beside the stores. */
public record LocalNodes(ClusterSpec.Builder spec, Optional<Cores> cores) implements Subject {
  /** Gives the nodes and the load cores of their own. */
  public interface Cores {
    /** Returns the cores that each node may reserve. Other processes get none of those. */
    List<String> divide();

    /** This process may use every core again. */
    void reunite();
  }

  public LocalNodes(ClusterSpec.Builder spec) {
    this(spec, Optional.empty());
  }

  @Override
  public boolean isPinned() {
    return cores.isPresent();
  }

  @Override
  public void trafficEnded() {
    cores.ifPresent(Cores::reunite);
  }

  @Override
  public Subject.Deployment deploy(
      Workload workload, Crew crew, Consumer<String> narrator, Consumer<String> warner) {
    DiskNeed need = DiskNeed.of(workload);
    int copies = Math.min(spec.build().replicas(), spec.build().nodes());
    DiskNeed.warning(
            "This disk",
            copies * need.replicaBytes() + need.storeBytes(),
            crew.own().freeDiskBytes())
        .ifPresent(warner);
    spec.databases(workload.databaseNames());
    cores.map(Cores::divide).ifPresent(spec::reservedCores);
    narrator.accept(
        "Starting %s and %s"
            .formatted(
                Words.count(spec.build().nodes(), "node"),
                Words.count(workload.databases().size(), "database")));
    LocalCluster cluster = crew.own().start(spec, workload);
    return new Deployment(
        cluster.endpoints(),
        cluster.charter(),
        cluster.databases().stream()
            .map(
                store ->
                    new Crew.Store(store.name(), cluster.addressOf(store.name()), new FarClock()))
            .toList(),
        () -> cluster.nodes().stream().flatMap(node -> NodeUsage.of(node).stream()).toList(),
        List.of(),
        Map.of(),
        new Growth(
            cluster.operator(),
            () -> cluster.launch(cluster.roster().prepare(/* zone= */ "").name()).address()));
  }
}
