package io.fencepost.cli;

import static io.fencepost.cli.DiskRig.connect;
import static io.fencepost.cli.DiskRig.start;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Result;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Rigging;
import io.fencepost.harness.fault.Undo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Slows the disks and leaves the network alone. The leader can then still have a grant confirmed by
 * a majority, so nothing but the lock itself stands between a waiter and a stale record.
 */
class SlowSyncTest {
  private static final String PATIENT = "patient/42";
  private static final Duration LEASE = Duration.ofSeconds(5);

  @Test
  void aLeaseThatRunsOutWhileTheCommitIsBeingSyncedDoesNotFreeTheLock(@TempDir Path folder)
      throws Exception {
    try (RiggedCluster rig = new RiggedCluster(folder, any -> Set.of(Rigging.DISK), any -> 100);
        LocalCluster cluster = start(folder, rig);
        Fencepost holder = connect(cluster);
        Fencepost waiter = connect(cluster)) {
      waiter.update(PATIENT, record -> Change.put("pharmacy", "\"before\""));
      Grant grant = holder.lock(PATIENT, holder.options().withLease(LEASE).withAutoRenew(false));
      long grantedNanos = System.nanoTime();
      CompletableFuture<Grant> waiting = waiter.lockAsync(PATIENT);

      Undo slowDisks =
          Undo.all(
              cluster.nodes().stream().map(node -> rig.machine(node.name()).hangSyncs()).toList());
      CompletableFuture<Result> commit = grant.commitAsync(Change.put("pharmacy", "\"after\""));

      Duration afterExpiry = LEASE.plusSeconds(2).minusNanos(System.nanoTime() - grantedNanos);
      Thread.sleep(Math.max(0, afterExpiry.toMillis()));
      assertThat(commit).as("the commit, two seconds after the lease ended").isNotDone();
      assertThat(waiting).as("the next grant, two seconds after the lease ended").isNotDone();
      slowDisks.run();

      assertThat(commit.join().version()).isEqualTo(grant.token());
      try (Grant next = waiting.join()) {
        assertThat(next.record().version()).isEqualTo(grant.token());
        assertThat(next.record().part("pharmacy")).contains("\"after\"");
      }
    }
  }

  @Test
  void aSuccessorIsElectedThoughItsVotesTakeLongerThanAnElectionUsuallyMay(@TempDir Path folder)
      throws Exception {
    try (RiggedCluster rig = new RiggedCluster(folder, any -> Set.of(Rigging.DISK), any -> 100);
        LocalCluster cluster = start(folder, rig);
        Fencepost client = connect(cluster)) {
      long before = client.update(PATIENT, record -> Change.put("pharmacy", "1")).version();
      String leader = cluster.leaderOf(PATIENT);
      cluster.nodes().forEach(node -> rig.machine(node.name()).slowSyncs(300));

      cluster.kill(leader);

      assertThat(client.get(PATIENT).version()).isEqualTo(before);
    }
  }
}
