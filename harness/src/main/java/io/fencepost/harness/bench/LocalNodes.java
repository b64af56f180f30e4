package io.fencepost.harness.bench;

import io.fencepost.harness.Words;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.FarClock;
import io.fencepost.harness.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Nodes that the benchmark starts on this machine, beside the stores. */
public record LocalNodes(ClusterSpec.Builder spec) implements Subject {
  @Override
  public Subject.Deployment deploy(Workload workload, Crew crew, Consumer<String> narrator) {
    spec.databases(workload.databaseNames());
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
