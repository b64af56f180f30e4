package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Rigging;
import io.fencepost.harness.fault.Undo;
import io.fencepost.node.status.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log has small files, and lets go of each soon after it is full. */
class KeptInTheLogTest {
  private static final String DATABASE = "pharmacy";

  @Test
  void aRewindFindsWhatTheLogHadLetGoOfBeforeEveryNodeLostPower(@TempDir Path folder)
      throws Exception {
    try (RiggedCluster rig =
            new RiggedCluster(
                folder, it -> it.isNode() ? Set.of(Rigging.DISK) : Set.of(), any -> 100);
        LocalCluster cluster = DiskRig.start(folder, rig, KeptInTheLogTest::withSmallFiles);
        Fencepost client = DiskRig.connect(cluster)) {
      client.update("patient/first", record -> Change.put(DATABASE, "1"));
      awaitDelivery(cluster);
      Path store = cluster.process(DATABASE).data();
      cluster.stop(DATABASE);
      copy(store, folder.resolve("earlier"));
      cluster.start(DATABASE);
      for (String patient : patients(40)) {
        String value = '"' + patient + "x".repeat(200_000) + '"';
        client.update(patient, record -> Change.put(DATABASE, value));
      }
      awaitDelivery(cluster);
      awaitLoggedConfirmations(cluster);
      eventually()
          .until(() -> cluster.nodes().stream().allMatch(KeptInTheLogTest::holdsAFreedFile));

      List<String> nodes = cluster.nodes().stream().map(ClusterProcess::name).toList();
      List<Undo> outage = new ArrayList<>(List.of(rig.killTogether(nodes)));
      for (String node : nodes) {
        outage.add(rig.machine(node).losePower(0, new Random(1)));
      }
      cluster.stop(DATABASE);
      MoreFiles.deleteRecursively(store, RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(folder.resolve("earlier"), store);
      cluster.start(DATABASE);
      Undo.all(outage).run();
      eventually().until(() -> statusOf(cluster).databases().get(0).wentBack());

      String dir = "--dir=" + cluster.directory();
      CommandRun rewind = CommandRun.of("database", "rewind", DATABASE, dir, "--data-went-back");
      assertThat(rewind.assertSucceeded().out()).contains("queued again for pharmacy: 40.");
      awaitDelivery(cluster);
      CommandRun.of("database", "verify", DATABASE, dir).assertSucceeded();
    }
  }

  private static void withSmallFiles(ClusterSpec.Builder spec) {
    spec.setting("snapshot_bytes", 1 << 20)
        .addNodeOptions(
            List.of("-Dfencepost.log.segment.bytes=" + (3 << 20), "-Dfencepost.log.bytes=0"));
  }

  private static boolean holdsAFreedFile(ClusterProcess node) {
    String[] held = node.data().resolve("shards/kept/logged").toFile().list();
    return held != null
        && Stream.of(held)
            .anyMatch(name -> Files.notExists(node.data().resolve("shards/log/" + name)));
  }

  private static void awaitDelivery(LocalCluster cluster) {
    eventually()
        .until(
            () -> statusOf(cluster), it -> it.complete() && it.databases().get(0).pending() == 0);
  }

  /**
   * Until then an update would be delivered again with no rewind. A confirmation is proposed within
   * 100 ms, and a later entry of the shard, such as a cap, is saved only after it.
   */
  private static void awaitLoggedConfirmations(LocalCluster cluster) throws InterruptedException {
    Thread.sleep(2_000);
    CommandRun.here("database", "cap", DATABASE, 1_000_000, "--dir", cluster.directory())
        .assertSucceeded();
  }

  private static ClusterStatus statusOf(LocalCluster cluster) {
    return WholeStatus.asItIs(cluster);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
