package io.fencepost.cli;

import static io.fencepost.cli.Erasing.filesWith;
import static io.fencepost.cli.Erasing.nodeFilesWith;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.FollowingBackup;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An erasure does not end while a copy is left, and says where that is. */
class EraseWaitsTest {
  private static final String SECRET = "\"a-rare-diagnosis\"";

  @RegisterExtension final TestCluster cluster = new TestCluster(Erasing::withShortTimes);

  private LocalCluster processes;
  private Fencepost client;

  @BeforeEach
  void connect() {
    processes = cluster.processes();
    client = cluster.connect();
  }

  @Test
  void itWaitsForAQueueANodeAFolderAndABackupAndCanBeKilledMeanwhile() throws Exception {
    processes.stop("pharmacy");
    client.update("ada", record -> Change.put("records", SECRET).put("pharmacy", SECRET));
    try (FollowingBackup backup = new FollowingBackup(processes, "--every=1")) {
      eventually().until(() -> !backup.backups().isEmpty());
    }
    Path aside = processes.process("node-1").data().resolve("set-aside-1");
    Path copy = Files.writeString(Files.createDirectory(aside).resolve("copy"), SECRET);
    processes.stop("node-3");

    try (Erasing killed = new Erasing(processes, "ada")) {
      killed.awaitWaitingFor("pharmacy has yet to take the queued updates of ada");
      processes.start("pharmacy");
      killed.awaitWaitingFor("kept updates have yet to expire");
    }
    try (Erasing erasing = new Erasing(processes, "ada")) {
      erasing.awaitWaitingFor(aside + " has been set aside");
      Files.delete(copy);
      eventually().until(() -> filesWith(processes.process("node-1").data(), SECRET).isEmpty());
      erasing.awaitWaitingFor("node-3: it does not answer");
      assertThat(filesWith(processes.process("node-3").data(), SECRET)).isNotEmpty();
      processes.start("node-3");
      erasing.awaitWaitingFor("backup.follow to be replaced");
      assertThat(nodeFilesWith(processes, SECRET)).isEmpty();

      Matcher folder = Pattern.compile("the backup in (\\S+)").matcher(erasing.said());
      assertThat(folder.find()).isTrue();
      try (Erasing without = new Erasing(processes, "ada", "--forget-backup=" + folder.group(1))) {
        without.awaitSuccess();
      }
    }
  }
}
