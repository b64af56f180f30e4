package io.fencepost.cli;

import static io.fencepost.cli.Erasing.filesWith;
import static io.fencepost.cli.Erasing.nodeFilesWith;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.FollowingBackup;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Searches all files for the bytes of what was erased. */
class EraseTest {
  private static final String SECRET = "a-rare-diagnosis";
  private static final String OTHERS = "a-common-cold";

  @RegisterExtension final TestCluster cluster = new TestCluster(Erasing::withShortTimes);

  @Test
  void noFileOfANodeOrOfTheFollowedBackupKeepsAValueAndOthersLoseNothing(@TempDir Path drill)
      throws Exception {
    LocalCluster processes = cluster.processes();
    Fencepost client = cluster.connect();
    Patch keyed = noting(SECRET).idempotencyKey("one");
    Patch othersKeyed = noting(OTHERS).idempotencyKey("one");
    long keyedVersion = client.patch("ada", keyed).version();
    EntityRecord others = client.patch("bob", othersKeyed);
    assertThat(others.knownParts().toString()).contains(OTHERS);
    try (FollowingBackup backup = new FollowingBackup(processes, "--every=2")) {
      spreadEverywhere(client);
      eventually().until(() -> !filesWith(backup.path(), SECRET).isEmpty());
      eventually()
          .untilAsserted(
              () ->
                  assertThat(nodeFilesWith(processes, SECRET).toString())
                      .contains(".segment", ".blob", ".sst", "snapshots", "kept"));

      try (Writers writers = cluster.writers(patients(50)).add(2, client);
          Erasing erasing = new Erasing(processes, "ada", "cy")) {
        erasing.awaitSuccess();
        assertThat(writers.saved()).isPositive();
      }
      backup.stop();

      assertThat(filesWith(backup.path(), SECRET)).isEmpty();
      assertThat(nodeFilesWith(processes, SECRET)).isEmpty();
      List<String> nodes = processes.nodes().stream().map(ClusterProcess::name).toList();
      processes.kill(processes.nodes());
      nodes.forEach(processes::start);
      assertThat(client.get("ada").parts()).isEmpty();
      assertThat(client.patch("ada", keyed))
          .matches(it -> it.version() == keyedVersion && it.knownParts().isEmpty());
      assertThat(client.patch("bob", othersKeyed))
          .matches(it -> it.version() == others.version())
          .matches(it -> it.knownParts().equals(others.knownParts()));
      assertThat(nodeFilesWith(processes, SECRET)).isEmpty();
      assertThat(cluster.audit().checkNoUpdateWasLost()).isEmpty();
      assertThat(cluster.audit().checkReads(client)).isEmpty();
      processes.down();
      assertDrillHasOnlyTheOthers(backup.path(), drill.resolve("cluster"));
    }
  }

  private void spreadEverywhere(Fencepost client) {
    String large = '"' + SECRET + "x".repeat(100_000) + '"';
    cluster.command("database", "pause", "pharmacy");
    for (int round = 0; round < 20; round++) {
      client.update("ada", record -> Change.put("pharmacy", large).event("records", "note", large));
      client.update("cy", record -> Change.put("records", large));
      client.update("other/" + round, record -> Change.put("records", '"' + OTHERS + '"'));
    }
    client.update("cy", record -> Change.delete("records"));
    eventually().until(() -> cluster.completeStatusOf("pharmacy").oldestMs() > 5_000);
    cluster.command("shards", "split", "" + cluster.processes().shardOf("ada"), "--yes", "--wait");
    cluster.command("database", "resume", "pharmacy");
    client.patch("ada", noting(SECRET + "-again"));
  }

  private static void assertDrillHasOnlyTheOthers(Path backup, Path folder) throws Exception {
    String dir = "--dir=" + folder;
    try {
      CommandRun.of("cluster", "up", dir, "--port=0", "--restore=" + backup).assertSucceeded();
      assertThat(CommandRun.of("get", "ada", dir).assertSucceeded().out()).doesNotContain(SECRET);
      assertThat(CommandRun.of("get", "other/7", dir).assertSucceeded().out()).contains(OTHERS);
    } finally {
      CommandRun.of("cluster", "down", dir);
    }
    assertThat(filesWith(folder, SECRET)).isEmpty();
  }

  private static Patch noting(String text) {
    return Patch.create().add("records", "/note", '"' + text + '"').returningParts();
  }
}
