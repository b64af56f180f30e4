package io.fencepost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** For the stored clusters that come with a backup. */
abstract class StoredWithBackupTest extends StoredClusterTest {
  StoredWithBackupTest(StoredCluster stored) {
    super(stored);
  }

  @Test
  void itsBackupIsSoundAndRestoresEveryRecord(@TempDir Path drill) throws Exception {
    JsonNode told = unpack();
    Path backup = folder.resolve("backup");

    CommandRun.here("backup", "verify", backup).assertSucceeded();
    CommandRun.of("cluster", "up", "--port=0", "--dir", drill, "--restore", backup)
        .assertSucceeded();

    try (LocalCluster restored = LocalCluster.open(drill)) {
      assertThatItReadsAsBefore(new HttpNode(restored.nodes().get(0)), told);
    }
  }
}
