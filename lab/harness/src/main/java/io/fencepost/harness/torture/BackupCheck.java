package io.fencepost.harness.torture;

import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.FollowingBackup;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A backup follows the cluster through its faults, and is killed when they end. A drill on it must
 * then show every update that was acknowledged before the last whole backup began.
 */
final class BackupCheck implements AutoCloseable {
  private final FollowingBackup backup;
  private final Path drillFolder;

  BackupCheck(LocalCluster cluster) throws IOException {
    backup = new FollowingBackup(cluster, "--every=2");
    drillFolder = cluster.directory().resolve("backup.drill");
  }

  /** The faults may have left some shard without a leader throughout, so the first may end late. */
  void stop() {
    Polling.until(Trial.RECOVERY_LIMIT, () -> !backup.backups().isEmpty());
    backup.stop();
  }

  /** It comes last, since the drill takes this process's TLS away. */
  void check(Workload workload, History history, Findings findings) {
    List<Instant> taken = backup.backups();
    if (taken.isEmpty()) {
      findings.violation("no backup was finished, so the run shows nothing of them");
      return;
    }
    Map<String, Long> due = tokensBefore(taken.get(taken.size() - 1), workload, history);
    ClusterSpec spec =
        ClusterSpec.builder()
            .nodes(1)
            .nodeHeapMegabytes(1024)
            .drillOn(List.of(backup.path()))
            .build();
    try (LocalCluster drill = LocalCluster.start(drillFolder, spec);
        Fencepost reader =
            Fencepost.builder(drill.endpoints())
                .options(Options.DEFAULTS.withTimeout(Trial.RECOVERY_LIMIT))
                .connect()) {
      due.forEach(
          (entity, token) -> {
            long version = reader.get(entity).version();
            if (version < token) {
              findings.violation(
                  "the backup has %s at version %d, though %d was acknowledged before it began"
                      .formatted(entity, version, token));
            }
          });
    }
    findings.note(
        "%d backups were finished, and %d entities of the last were checked"
            .formatted(taken.size(), due.size()));
  }

  private static Map<String, Long> tokensBefore(Instant began, Workload workload, History history) {
    Map<String, Long> tokens = new ConcurrentHashMap<>();
    history.forEachEntity(
        workload.entities(),
        calls ->
            calls.stream()
                .filter(call -> call.op() != Op.READ && call.sentMicros() != 0)
                .filter(call -> call.outcome() == Operation.Outcome.SUCCEEDED)
                .filter(call -> call.endedMicros() < 1_000 * began.toEpochMilli())
                .forEach(call -> tokens.merge(Draws.key(call.entity()), call.token(), Math::max)));
    return tokens;
  }

  @Override
  public void close() {
    backup.close();
  }
}
