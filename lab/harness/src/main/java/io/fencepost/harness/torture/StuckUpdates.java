package io.fencepost.harness.torture;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.fault.Undo;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * One step that leaves some entities' updates stuck in one database. Its fault is not lifted until
 * updates of other entities, made after it began, have arrived there. Other faults may delay those,
 * so they are given until well after the last has been healed.
 */
final class StuckUpdates {
  private static final Duration POLL = Duration.ofMillis(200);

  /** Enough that the stuck entities' shards all but certainly have one. */
  private static final int OTHERS = 12;

  /** Nothing can fail in a stand-in store, so it gets the value that is hardest to handle. */
  private static final String DEEPEST_VALUE = "[".repeat(999) + "]".repeat(999);

  private final LocalCluster cluster;
  private final Timeline timeline;
  private final Findings findings;
  private final Step step;
  private final String database;
  private final String prefix;
  private boolean hasFailed;

  StuckUpdates(LocalCluster cluster, Timeline timeline, Findings findings, Step step) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.findings = findings;
    this.step = step;
    database = step.victim();
    prefix = AuditTable.NOT_OF_WORKLOAD + Long.toHexString(step.seed()) + "/";
  }

  /** The checker of the history sees to it that their updates arrive in the end. */
  Undo lockRows(Random random) {
    int rows = Plan.pick(List.of(1, 4, 100), random);
    try {
      Undo unlock = department().lockBusiestRows(rows);
      findings.note("up to %d busy rows of %s are locked".formatted(rows, database));
      return () -> {
        requireOthersToArrive();
        unlock.run();
      };
    } catch (SQLException unreachable) {
      findings.note(database + " does not answer, so no row is locked");
      return Undo.NOTHING;
    }
  }

  /** The poison has a sound update before it and another behind it. */
  Undo poison(Random random) {
    String entity = prefix + "poisoned";
    boolean isReal = cluster.isRealServer(database);
    String effect = isReal ? Plan.pick(Department.EFFECTS, random) : "deep nesting";
    if (!isReal || department().poison(entity, effect)) {
      findings.note("%s is poisoned in %s: %s".formatted(entity, database, effect));
    }
    Map<String, Long> versions = new LinkedHashMap<>();
    for (String value : List.of("1", isReal ? "\"poison\"" : DEEPEST_VALUE, "3")) {
      require("an update of " + entity + " to be saved", () -> tryWrite(entity, value, versions));
    }
    return () -> {
      requireOthersToArrive();
      // A frozen database may take the poison late, so it is cured again and again.
      requireToArrive(
          entity + " to arrive once it could",
          versions,
          () -> !isReal || department().cure(entity));
    };
  }

  private void requireOthersToArrive() {
    Map<String, Long> versions = new LinkedHashMap<>();
    for (int i = 0; i < OTHERS; i++) {
      String entity = prefix + i;
      require("an update of " + entity + " to be saved", () -> tryWrite(entity, "1", versions));
    }
    requireToArrive("other entities to arrive", versions, () -> true);
  }

  private void requireToArrive(String what, Map<String, Long> versions, BooleanSupplier first) {
    List<String> entities = List.copyOf(versions.keySet());
    try (Target target =
        Targets.connect(Database.newBuilder().setAddress(cluster.addressOf(database)).build())) {
      require(
          what,
          () ->
              first.getAsBoolean()
                  && target
                      .read(entities, /* withValues= */ false)
                      .handle((rows, failure) -> failure == null && haveArrived(rows, versions))
                      .join());
    }
  }

  private static boolean haveArrived(List<HeldRow> rows, Map<String, Long> versions) {
    return rows.stream()
        .allMatch(row -> row.getToken() >= versions.getOrDefault(row.getEntity(), 0L));
  }

  private boolean tryWrite(String entity, String value, Map<String, Long> versions) {
    OptionalLong saved = trySave(cluster, entity, database, value);
    saved.ifPresent(version -> versions.put(entity, version));
    return saved.isPresent();
  }

  /** The version, unless the update failed. */
  static OptionalLong trySave(LocalCluster cluster, String entity, String database, String value) {
    try (Fencepost fencepost = Fencepost.connect(cluster.endpoints())) {
      return OptionalLong.of(
          fencepost.update(entity, old -> Change.put(database, value)).version());
    } catch (FencepostException failed) {
      return OptionalLong.empty();
    }
  }

  /** After one violation it waits for nothing more. */
  private void require(String what, BooleanSupplier done) {
    while (!timeline.hasEnded()) {
      if (done.getAsBoolean()) {
        return;
      }
      Polling.sleep(POLL);
    }
    if (!hasFailed && !Polling.until(Trial.RECOVERY_LIMIT, POLL, done)) {
      hasFailed = true;
      findings.violation("stuck: waited in vain for %s, during: %s".formatted(what, step));
    }
  }

  private Department department() {
    return new Department(cluster.addressOf(database));
  }
}
