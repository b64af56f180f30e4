package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;

import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.RiggedCluster;
import java.nio.file.Path;
import java.util.function.Consumer;

/** One shard and one database, for the tests that tamper with disks. */
final class DiskRig {
  private DiskRig() {}

  static LocalCluster start(Path folder, RiggedCluster rig) {
    return start(folder, rig, spec -> {});
  }

  static LocalCluster start(Path folder, RiggedCluster rig, Consumer<ClusterSpec.Builder> change) {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .shards(1)
            .databases("pharmacy")
            .environment(rig::environment)
            .addNodeOptions(TestCluster.QUICK_START);
    TestCluster.outlastingStalls(spec);
    change.accept(spec);
    LocalCluster cluster = LocalCluster.start(folder, spec.build());
    rig.attach(cluster);
    return cluster;
  }

  static Fencepost connect(LocalCluster cluster) {
    Options patient = Options.DEFAULTS.withTimeout(PATIENCE);
    return Fencepost.builder(cluster.endpoints()).options(patient).connect();
  }
}
