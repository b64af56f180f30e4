package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.forAWhile;

import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the restart guard wants the word of the databases. */
class DoubtedMajorityTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aShardWhoseVotersAllRestartedWaitsUntilTheDatabasesAllowItsLog(int voters)
      throws IOException {
    try (Sites sites = new Sites(folder, voters)) {
      sites.found();
      restartUnallowed(sites.all);
      forAWhile(() -> sites.all.stream().allMatch(it -> it.report().getRole() == Role.WAITING));

      sites.all.forEach(site -> site.state().databasesAllow = true);
      sites.write("second");
      sites.awaitEverywhere("first", "second");
    }
  }

  @Test
  void oneRestartNeedsNoDatabase() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      restartUnallowed(sites.named("b"));
      sites.write("second");
      sites.awaitEverywhere("first", "second");
    }
  }

  private static void restartUnallowed(List<Site> sites) {
    sites.forEach(Site::stop);
    for (Site site : sites) {
      site.onStart = fresh -> fresh.databasesAllow = false;
      site.start();
    }
  }
}
