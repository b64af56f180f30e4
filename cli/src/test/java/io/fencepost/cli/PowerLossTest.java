package io.fencepost.cli;

import static io.fencepost.cli.DiskRig.connect;
import static io.fencepost.cli.DiskRig.start;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Rigging;
import io.fencepost.harness.fault.Undo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kill leaves the page cache intact, so only a loss of power can show that a sync is missing. */
class PowerLossTest {
  @Test
  void whatWasAcknowledgedSurvivesWhenEveryNodeLosesPower(@TempDir Path folder) throws Exception {
    // A restart flushes the log so far. Nodes that lost all of it would only refuse to serve.
    cutThePower(folder, /* restartFirst= */ true, /* valueBytes= */ 1);
  }

  /** A restart would also sync any file or folder that founding had left unsynced. */
  @Test
  void itSurvivesInAClusterThatHasNeverRestarted(@TempDir Path folder) throws Exception {
    cutThePower(folder, /* restartFirst= */ false, /* valueBytes= */ 1);
  }

  /** The log is cut several times, and each file of records goes to the disk in several steps. */
  @Test
  void itSurvivesOnceOnlySnapshotsHaveIt(@TempDir Path folder) throws Exception {
    cutThePower(folder, /* restartFirst= */ false, /* valueBytes= */ 200_000);
  }

  private static void cutThePower(Path folder, boolean restartFirst, int valueBytes)
      throws Exception {
    String value = "\"" + "x".repeat(valueBytes) + "\"";
    try (RiggedCluster rig = new RiggedCluster(folder, any -> Set.of(Rigging.DISK), any -> 100);
        LocalCluster cluster =
            start(folder, rig, spec -> spec.setting("snapshot_bytes", 1 << 20))) {
      List<String> nodes = cluster.nodes().stream().map(ClusterProcess::name).toList();
      if (restartFirst) {
        try (Fencepost client = connect(cluster)) {
          client.update("patient/first", record -> Change.put("pharmacy", "1"));
        }
        rig.killTogether(nodes).run();
      }

      Map<String, Long> acknowledged = new HashMap<>();
      try (Fencepost client = connect(cluster)) {
        for (String patient : patients(50)) {
          acknowledged.put(
              patient, client.update(patient, record -> Change.put("pharmacy", value)).version());
        }
      }

      List<Undo> outage = new ArrayList<>(List.of(rig.killTogether(nodes)));
      for (String node : nodes) {
        outage.add(rig.machine(node).losePower(0, new Random(1)));
      }
      Undo.all(outage).run();

      try (Fencepost client = connect(cluster)) {
        acknowledged.forEach(
            (patient, version) ->
                assertThat(client.get(patient).version())
                    .as("the acknowledged version of %s after the power came back", patient)
                    .isEqualTo(version));
      }
    }
  }
}
