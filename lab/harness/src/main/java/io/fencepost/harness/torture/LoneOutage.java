package io.fencepost.harness.torture;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Undo;
import io.fencepost.harness.traffic.StatusWatch;
import io.fencepost.protocol.Database;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Freezes one database of a cluster that has healed and drained. Among overlapping faults nearly
 * any lag has an excuse. Here the others must get their updates, and status must count the rest.
 */
final class LoneOutage {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final List<String> ENTITIES =
      IntStream.range(0, 12).mapToObj(i -> AuditTable.NOT_OF_WORKLOAD + "outage/" + i).toList();

  private final RiggedCluster rigged;
  private final LocalCluster cluster;
  private final List<String> healthy;
  private final StatusWatch status;

  LoneOutage(RiggedCluster rigged, List<String> healthy, StatusWatch status) {
    this.rigged = rigged;
    this.cluster = rigged.cluster();
    this.healthy = healthy;
    this.status = status;
  }

  /** Lists the violations. */
  List<String> check(Duration limit) throws IOException {
    Undo thaw = rigged.machine(Tally.DATABASE).pause();
    try {
      write();
      List<String> violations = new ArrayList<>();
      for (String database : healthy) {
        if (!allArrive(database, limit)) {
          violations.add(database + " was held up by the outage of " + Tally.DATABASE);
        }
      }
      long writtenMicros = HistoryClock.nowMicros();
      if (!Polling.until(
          limit, POLL, () -> reportedLag(writtenMicros).filter(LoneOutage::isTrue).isPresent())) {
        violations.add(
            "%d updates wait for %s, but status says %s"
                .formatted(ENTITIES.size(), Tally.DATABASE, reportedLag(writtenMicros)));
      }
      return violations;
    } catch (FencepostException e) {
      return List.of("an update failed while only one database was down: " + e.getMessage());
    } finally {
      thaw.run();
    }
  }

  private void write() {
    Change.Parts change = Change.put(Tally.DATABASE, "1");
    for (String database : healthy) {
      change = change.put(database, "1");
    }
    Change forAll = change;
    try (Fencepost fencepost = Fencepost.connect(cluster.endpoints())) {
      ENTITIES.forEach(entity -> fencepost.update(entity, old -> forAll));
    }
  }

  private boolean allArrive(String database, Duration limit) {
    try (Target target =
        Targets.connect(Database.newBuilder().setAddress(cluster.addressOf(database)).build())) {
      return Polling.until(limit, POLL, () -> holdsAll(target));
    }
  }

  private static boolean holdsAll(Target target) {
    return target
        .read(ENTITIES, /* withValues= */ false)
        .thenApply(
            rows -> rows.stream().filter(row -> row.getToken() > 0).count() == ENTITIES.size())
        .exceptionally(failure -> false)
        .join();
  }

  private Optional<Lag> reportedLag(long afterMicros) {
    return status
        .latest()
        .filter(sample -> sample.askedMicros() > afterMicros)
        .map(sample -> sample.databases().get(Tally.DATABASE));
  }

  private static boolean isTrue(Lag lag) {
    return lag.pending() == ENTITIES.size() && lag.oldestMillis() > 0;
  }
}
