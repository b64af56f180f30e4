package io.fencepost.harness.torture;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.Checker;
import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.StoreContents;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.Machine;
import io.fencepost.harness.fault.OnCall;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.traffic.StatusWatch;
import io.fencepost.harness.traffic.Traffic;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One torture run on a cluster that has just started: torment, heal, drain and check. */
final class Trial {
  /** Generous, because it must tell stuck from slow on two busy cores. */
  static final Duration RECOVERY_LIMIT = Duration.ofSeconds(120);

  private final Workload workload;
  private final Plan plan;
  private final RiggedCluster rigged;
  private final LocalCluster cluster;
  private final Findings findings;
  private final Suspect suspect = new Suspect();
  private final History history = History.inMemory();
  private boolean clocksAreRight;

  Trial(Workload workload, Plan plan, RiggedCluster rigged, Findings findings) {
    this.workload = workload;
    this.plan = plan;
    this.rigged = rigged;
    this.cluster = rigged.cluster();
    this.findings = findings;
  }

  Outcome run(boolean withBackups) throws IOException, InterruptedException {
    try (Supervisor supervisor = new Supervisor(machines(), findings);
        OnCall ignored =
            new OnCall(
                    cluster.operator(),
                    this::explainWait,
                    why -> findings.note("the override failed: " + why))
                .alsoConfirmingDisks(
                    cluster.operator(), at -> findings.note("the disks are confirmed at " + at));
        Tally tally = new Tally(cluster);
        BackupCheck backups = withBackups ? new BackupCheck(cluster) : null;
        StatusWatch status = new StatusWatch(cluster::endpoints);
        Cast cast = plan.reforms().isEmpty() ? Founders.of(cluster) : new ChangingCast(cluster)) {
      Outage torment = torment(cast, supervisor, tally);
      if (backups != null) {
        backups.stop();
      }
      long checkedUpdates = 0;
      if (recovers(cast)) {
        tally.checkClients(RECOVERY_LIMIT).forEach(findings::violation);
        tally.check(RECOVERY_LIMIT).forEach(findings::violation);
        checkedUpdates = tally.acknowledgedUpdates() + checkHistory(torment, status);
      }
      int halts = supervisor.reportHalts();
      if (backups != null) {
        backups.check(workload, history, findings);
      }
      return findings.outcome(checkedUpdates, halts);
    }
  }

  /** Returns once every fault is undone and every caller has its answer. */
  private Outage torment(Cast cast, Supervisor supervisor, Tally tally)
      throws IOException, InterruptedException {
    try (Traffic traffic = new Traffic(workload, cluster.endpoints(), Share.ALL, history)) {
      traffic.awaitConnected();
      long beganMicros = nowMicros();
      long zeroMicros = beganMicros + (long) (workload.warmupSeconds() * 1e6);
      Timeline timeline = new Timeline(HistoryClock.toNanoTime(zeroMicros));
      Tormentor tormentor = new Tormentor(rigged, cast, tally, timeline, findings, suspect);
      traffic.start(zeroMicros);
      plan.steps().forEach(tormentor::schedule);
      if (cast instanceof ChangingCast changing) {
        timeline.run(
            "reformer", new Reformer(plan, rigged, changing, supervisor, timeline, findings)::run);
      }
      try {
        traffic.awaitLastArrival();
        // Some faults can be undone only while the shards serve.
        timeline.end();
        finishOverrides();
      } finally {
        timeline.finish();
      }
      findings.note("healed");
      finishOverrides();
      tormentor.makeUpForMisses();
      traffic.awaitOutcomes();
      return new Outage(null, beganMicros, nowMicros());
    }
  }

  /** A replica may also start empty because it has missed a split, or an override. */
  private void explainWait(Set<String> lostDisks) {
    findings.note("the guard is overridden, since it waits for the disk of " + lostDisks);
    if (plan.reforms().isEmpty() && !plan.hasOverrides() && !suspect.hasAccused(lostDisks)) {
      findings.violation(
          "a shard waits for an operator, though no fault hit the disk of " + lostDisks);
    }
  }

  private void finishOverrides() throws IOException, InterruptedException {
    if (plan.hasOverrides()) {
      new Overrider(rigged, findings).finish();
    }
  }

  private boolean recovers(Cast cast) {
    Duration pause = Duration.ofMillis(300); // Each question opens a connection.
    Polling.sleep(pause);
    boolean recovered = Polling.until(RECOVERY_LIMIT, pause, () -> isAtRest(cast));
    if (!recovered) {
      StringBuilder why = new StringBuilder("stuck: " + String.join("; ", cast.unrest()) + ".");
      for (String node : cast.nodes()) {
        why.append("\n    " + node + ": " + Replicas.of(cluster, node));
      }
      findings.violation(why.toString());
    }
    return recovered;
  }

  /**
   * After reforms the charter's leaders must lead. But a node whose clock is fast finds all its
   * timers late, and rightly leaves the lead. So that fault ends too, once all else is done.
   */
  private boolean isAtRest(Cast cast) {
    if (cast.unrest().isEmpty()) {
      return true;
    } else if (!plan.reforms().isEmpty() && !clocksAreRight && lacksOnlyItsLeaders(cast)) {
      cast.nodes().stream()
          .filter(node -> plan.clockSpeedPercent().getOrDefault(node, 100) > 100)
          .forEach(node -> rigged.machine(node).rightClock());
      clocksAreRight = true;
      findings.note("the fast clocks return to true speed");
    }
    return false;
  }

  private boolean lacksOnlyItsLeaders(Cast cast) {
    return cluster.operator().unrestWhoeverLeads().isEmpty()
        && cast.nodes().stream().allMatch(cast::hasCaughtUp);
  }

  /** Returns how many updates it checked. */
  private long checkHistory(Outage torment, StatusWatch status) throws IOException {
    boolean drained = status.awaitDrained();
    findings.note(drained ? "drained" : "not drained: " + cluster.tryStatus().orElse(null));
    List<String> stores = workload.databaseNames().stream().map(cluster::addressOf).toList();
    Circumstances circumstances =
        new Circumstances(
            torment.beganMicros(),
            nowMicros(),
            List.of(torment),
            /* samples= */ List.of(),
            drained,
            /* skewMicros= */ 0);
    Verdict verdict =
        Checker.check(
                workload, history, StoreContents.read(new Draws(workload), stores), circumstances)
            .verdict();
    verdict.violations().forEach(violation -> findings.violation(violation.toString()));
    if (verdict.checkedUpdates() == 0) {
      findings.violation("no update was acknowledged, so the run shows nothing");
    }
    if (drained) {
      new LoneOutage(rigged, workload.databaseNames(), status)
          .check(RECOVERY_LIMIT)
          .forEach(findings::violation);
      findings.note("one database was frozen by itself, and the others and status were checked");
    }
    return verdict.checkedUpdates();
  }

  private List<Machine> machines() {
    return Stream.concat(cluster.nodes().stream(), cluster.databases().stream())
        .map(process -> rigged.machine(process.name()))
        .toList();
  }
}
