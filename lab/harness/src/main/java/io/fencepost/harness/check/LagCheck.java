package io.fencepost.harness.check;

import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.Circumstances.StatusSample;
import io.fencepost.harness.check.StoreContents.Applied;
import java.util.List;

/**
 * Checks that healthy databases keep up while another is down, and that reported lag is true. These
 * are the only rules that depend on speed, so their bounds are wide enough for a loaded 2-core
 * machine: they catch a queue that is stuck or miscounted, not one that is slow.
 */
final class LagCheck {
  private static final long SECOND = 1_000_000;

  /** The longest that a healthy database may lag, and that a confirmation may go uncounted. */
  private static final long KEEP_UP_MICROS = 10 * SECOND;

  /** How old the figures in a status may be. */
  private static final long STATUS_AGE_MICROS = 2 * SECOND;

  private final List<String> databases;
  private final List<Backlog> backlogs;
  private final Circumstances circumstances;
  private final Findings findings;

  LagCheck(
      List<String> databases,
      List<Backlog> backlogs,
      Circumstances circumstances,
      Findings findings) {
    this.databases = databases;
    this.backlogs = backlogs;
    this.circumstances = circumstances;
    this.findings = findings;
  }

  /** Any share of the entities can be checked by itself. */
  void checkKeptUp(StoreContents stores) {
    if (circumstances.outages().stream().anyMatch(outage -> outage.database() != null)) {
      stores.forEachApplied(this::checkKeptUp);
    }
  }

  /** Needs the backlogs of all entities together. */
  void checkReports() {
    for (StatusSample sample : circumstances.samples()) {
      if (!nodesWereDisturbed(sample.askedMicros(), sample.answeredMicros())) {
        for (int database = 0; database < databases.size(); database++) {
          checkReport(sample, databases.get(database), backlogs.get(database));
        }
      }
    }
  }

  private void checkKeptUp(Applied entry) {
    long acknowledged = entry.acknowledgedMicros();
    long deadline = acknowledged + KEEP_UP_MICROS;
    if (acknowledged == 0 || entry.appliedMicros() <= deadline) {
      return;
    }
    String database = databases.get(entry.database());
    boolean anotherWasDown = false;
    for (Outage outage : circumstances.outages()) {
      if (outage.database() == null || outage.database().equals(database)) {
        // Catching up may take as long as the outage did.
        long recovered = 2 * outage.endedMicros() - outage.beganMicros() + KEEP_UP_MICROS;
        if (outage.beganMicros() <= deadline && acknowledged <= recovered) {
          return;
        }
      } else {
        anotherWasDown |= outage.beganMicros() <= deadline && acknowledged <= outage.endedMicros();
      }
    }
    if (anotherWasDown) {
      findings.add(
          Rule.HEALTHY_DATABASE_DELAYED,
          entry.entity(),
          database + " lagged by over 10 s while another database was down",
          "acknowledged " + Operation.time(acknowledged),
          entry);
    }
  }

  private void checkReport(StatusSample sample, String database, Backlog backlog) {
    Lag reported = sample.databases().getOrDefault(database, new Lag(0, 0));
    long earliest = sample.askedMicros() - STATUS_AGE_MICROS - circumstances.skewMicros();
    long latest = sample.answeredMicros() + Backlog.STEP_MICROS + circumstances.skewMicros();
    long atLeast = Math.max(0, backlog.pendingThroughout(earliest, latest));
    long atMost = backlog.pendingAtMost(confirmedBefore(database, earliest), latest);
    if (reported.pending() < atLeast || reported.pending() > atMost) {
      findings.add(
          Rule.LAG_MISREPORTED,
          "%s: at %s status said %d pending, but the truth was from %d to %d"
              .formatted(database, Operation.time(latest), reported.pending(), atLeast, atMost));
    }
    long olderThanReported = earliest - KEEP_UP_MICROS - 1000 * reported.oldestMillis();
    // The log's time, by which age is reported, stands still while a shard has no leader.
    if (backlog.pendingThroughout(olderThanReported, latest) > 0
        && !nodesWereDisturbed(circumstances.fromMicros(), latest)) {
      findings.add(
          Rule.LAG_MISREPORTED,
          "%s: at %s status said the oldest was %d ms old, but one was over 10 s older"
              .formatted(database, Operation.time(latest), reported.oldestMillis()));
    }
  }

  /** A database that goes down may have applied writes that it cannot confirm until it is back. */
  private long confirmedBefore(String database, long micros) {
    long before = micros - KEEP_UP_MICROS;
    for (Outage outage : circumstances.outages()) {
      if (database.equals(outage.database())
          && outage.beganMicros() <= micros
          && outage.endedMicros() >= before) {
        return confirmedBefore(database, outage.beganMicros() - 1);
      }
    }
    return before;
  }

  private boolean nodesWereDisturbed(long fromMicros, long untilMicros) {
    for (Outage outage : circumstances.outages()) {
      if (outage.database() == null
          && outage.beganMicros() <= untilMicros
          && fromMicros <= outage.endedMicros() + KEEP_UP_MICROS) {
        return true;
      }
    }
    return false;
  }
}
