package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Roster;
import io.fencepost.harness.fault.Excuse;
import io.fencepost.harness.fault.Machine;
import io.fencepost.harness.fault.Machine.Tampering;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.fault.Undo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Carries out the steps of a plan, each on a thread of its own. */
final class Tormentor {
  private static final String SNAPSHOT_UNDER_WAY = "*/snapshots/temp*";
  private static final double GRANT_SECONDS = 0.2;

  /** By then every node has a delivery in a trap. */
  private static final double COURIER_SECONDS = 0.5;

  private static final double TRANSFER_SECONDS = 15;
  private static final double POLL_SECONDS = 0.3;

  private final RiggedCluster rigged;
  private final Cast cast;
  private final Tally tally;
  private final Timeline timeline;
  private final Findings findings;
  private final Overrider overrider;
  private final Suspect suspect;
  private final Ambushes ambushes;

  Tormentor(
      RiggedCluster rigged,
      Cast cast,
      Tally tally,
      Timeline timeline,
      Findings findings,
      Suspect suspect) {
    this.suspect = suspect;
    this.rigged = rigged;
    this.cast = cast;
    this.tally = tally;
    this.timeline = timeline;
    this.findings = findings;
    this.overrider = new Overrider(rigged, findings);
    this.ambushes = new Ambushes(rigged.cluster(), findings);
  }

  void schedule(Step step) {
    timeline.run(step.mischief().label(), () -> play(step));
  }

  /** To be called when every step is over. */
  void makeUpForMisses() throws IOException {
    ambushes.repeatIfAllMissed();
  }

  /** Returns whether the step's time came. */
  private boolean play(Step planned) throws IOException, InterruptedException {
    if (!timeline.reach(planned.atSeconds())) {
      return false;
    }
    Step step = cast.aim(planned);
    findings.began(step);
    Random random = new Random(step.seed());
    if (step.mischief().victim == Mischief.Victim.DISK) {
      destroyData(step, random);
    } else {
      Undo undo = strike(step, random);
      timeline.reach(step.atSeconds() + step.forSeconds());
      undo.run();
    }
    cast.over(step);
    findings.note("over: " + step);
    return true;
  }

  private Undo strike(Step step, Random random) throws IOException, InterruptedException {
    String name = step.victim();
    return switch (step.mischief()) {
      case KILL, KILL_DATABASE -> rigged.machine(name).kill();
      case RESTART -> rigged.machine(name).stop();
      case POWER_LOSS, POWER_LOSS_AT_DATABASE -> losePower(List.of(name), random);
      case POWER_LOSS_EVERYWHERE -> losePower(random.nextBoolean() ? cast.nodes() : all(), random);
      case PAUSE, PAUSE_DATABASE -> rigged.machine(name).pause();
      case KILL_IN_TRANSACTION -> ambushes.strike(step, () -> rigged.machine(name).kill());
      case PAUSE_IN_TRANSACTION -> ambushes.strike(step, () -> rigged.machine(name).pause());
      case POWER_LOSS_IN_TRANSACTION ->
          ambushes.strike(step, () -> losePower(List.of(name), random));
      case RIVAL_COURIERS -> isolateInTransaction(step);
      case POISON_VALUE ->
          new StuckUpdates(rigged.cluster(), timeline, findings, step).poison(random);
      case LOCKED_ROWS ->
          new StuckUpdates(rigged.cluster(), timeline, findings, step).lockRows(random);
      case OVERRIDE -> overrider.strike(step, timeline, random);
      case KILL_PLACEMENT -> rigged.killTogether(List.of(name, step.peer()));
      case PAUSE_PLACEMENT ->
          Undo.all(List.of(rigged.machine(name).pause(), rigged.machine(step.peer()).pause()));
      case ISOLATE, MUTE, DEAFEN -> cutOffAndProbe(step);
      case CUT_PAIR -> Undo.all(List.of(cut(name, step.peer()), cut(step.peer(), name)));
      case CUT_PAIR_ONE_WAY -> cut(name, step.peer());
      case SLOW_NETWORK, SLOW_DATABASE -> rigged.network().slow(name, delayMillis(random));
      case SLOW_SYNCS -> rigged.machine(name).slowSyncs(delayMillis(random));
      case FAIL_SYNCS -> rigged.machine(name).failSyncs();
      case FULL_DISK -> rigged.machine(name).fillDisk();
      case NEARLY_FULL_DISK -> rigged.machine(name).leaveFree((8L << 20) << random.nextInt(5));
      case HANG_DISK -> rigged.machine(name).hangDisk();
      case HANG_SYNCS -> rigged.machine(name).hangSyncs();
      case CRASH_IN_SNAPSHOT -> crashInSnapshot(rigged.machine(name), random);
      case WALL_CLOCK_JUMP -> rigged.machine(name).shiftWallClock(clockJump(random));
      case FREEZE_CLIENT -> tally.client(name).freeze();
      case LATE_ANSWERS -> rigged.network().delayAnswers(600 + random.nextInt(600), random);
      case KILL_CLIENT -> tally.client(name).kill();
      default -> throw new IllegalArgumentException(step + " destroys data");
    };
  }

  private Undo isolateInTransaction(Step step) throws InterruptedException {
    LocalCluster cluster = rigged.cluster();
    List<Trap> traps =
        cluster.databases().stream()
            .map(ClusterProcess::name)
            .filter(cluster::isRealServer)
            .map(name -> new Trap(cluster.addressOf(name)))
            .toList();
    try {
      traps.parallelStream().forEach(Trap::set);
      timeline.pass(COURIER_SECONDS);
      Undo heal = rigged.isolate(step.victim(), /* oneWay= */ false);
      timeline.reach(step.atSeconds() + step.forSeconds());
      return heal;
    } finally {
      traps.forEach(Trap::close);
    }
  }

  /** Half the time all that was not synced is lost, and otherwise some blocks of it. */
  private Undo losePower(List<String> names, Random random) throws IOException {
    List<Undo> undos = new ArrayList<>(List.of(rigged.killTogether(names)));
    for (String name : names) {
      double keptShare = random.nextBoolean() ? 0 : random.nextDouble();
      undos.add(rigged.machine(name).losePower(keptShare, random));
    }
    return Undo.all(undos);
  }

  private Undo cutOffAndProbe(Step step) throws IOException, InterruptedException {
    String node = step.victim();
    CutOffProbe probe = new CutOffProbe(rigged.cluster().process(node).url());
    timeline.pass(GRANT_SECONDS);
    Undo heal =
        step.mischief() == Mischief.DEAFEN
            ? Undo.all(Roster.POSSIBLE_NAMES.stream().map(other -> cut(other, node)).toList())
            : rigged.isolate(node, step.mischief() == Mischief.MUTE);
    for (String served : probe.askUntil(timeline, step.atSeconds() + step.forSeconds())) {
      findings.violation(node + " served while it was cut off: " + served);
    }
    findings.probed(probe.requestsSent());
    return heal;
  }

  /** The suspicion, and the excuse for halting, last until the node has caught up. */
  private void destroyData(Step step, Random random) throws IOException, InterruptedException {
    Machine victim = rigged.machine(suspect.accuse(step.victim()));
    if (!victim.name().equals(step.victim())) {
      findings.note(
          victim.name() + " has not caught up, so it takes the place of " + step.victim());
    }
    Undo restart = tamper(step, victim, random);
    boolean damaged =
        step.mischief() == Mischief.TEAR_LOG
            || step.mischief() == Mischief.FLIP_LOG_BITS
            || step.mischief() == Mischief.FLIP_SNAPSHOT_BITS;
    Undo excuse = damaged ? victim.excuseHalts(Excuse.DAMAGE) : Undo.NOTHING;
    timeline.pass(step.forSeconds());
    Undo disarm =
        step.mischief() == Mischief.CRASH_IN_TRANSFER
            ? crashInSnapshot(victim, random)
            : Undo.NOTHING;
    restart.run();
    boolean caughtUp = awaitCatchUp(victim.name(), timeline.seconds() + TRANSFER_SECONDS);
    disarm.run();
    if (caughtUp || awaitCatchUp(victim.name(), Double.POSITIVE_INFINITY)) {
      excuse.run();
      suspect.clear();
    }
  }

  private Undo tamper(Step step, Machine victim, Random random)
      throws IOException, InterruptedException {
    return switch (step.mischief()) {
      case WIPE, CRASH_IN_TRANSFER -> victim.wipe();
      case ROLLBACK, OLD_DISK -> {
        Tampering rollBack = victim.copyData(rigged.scratch(".copy" + step.seed()));
        timeline.pass((step.mischief() == Mischief.OLD_DISK ? 10 : 1) + random.nextInt(10));
        // Half the time no note is left to show the copy for what it is.
        Undo reboot = step.seed() % 2 == 0 ? victim.reboot() : Undo.NOTHING;
        yield Undo.all(List.of(reboot, victim.tamper(rollBack)));
      }
      case TEAR_LOG -> victim.tamper(data -> report(step, Damage.tearLog(data, random)));
      case FLIP_LOG_BITS -> victim.tamper(data -> report(step, Damage.flipLogBits(data, random)));
      case FLIP_SNAPSHOT_BITS ->
          victim.tamper(data -> report(step, Damage.flipSnapshotBits(data, random)));
      default -> throw new IllegalArgumentException(step + " destroys no data");
    };
  }

  private void report(Step step, Optional<String> damage) {
    damage.ifPresentOrElse(findings::note, () -> findings.missed(step));
  }

  /** False if that time, or the end of the timeline, comes first. */
  private boolean awaitCatchUp(String node, double untilSeconds) throws InterruptedException {
    while (timeline.pass(POLL_SECONDS) && timeline.seconds() < untilSeconds) {
      if (cast.hasCaughtUp(node)) {
        return true;
      }
    }
    return false;
  }

  private static Undo crashInSnapshot(Machine node, Random random) {
    return node.crashAt(SNAPSHOT_UNDER_WAY, 1 + random.nextInt(16));
  }

  private Undo cut(String from, String to) {
    return rigged.network().cut(from, to);
  }

  private List<String> all() {
    Stream<String> databases = rigged.cluster().databases().stream().map(ClusterProcess::name);
    return Stream.concat(cast.nodes().stream(), databases).toList();
  }

  /** From 4 ms to a second: as often far below the time-outs as around them. */
  private static int delayMillis(Random random) {
    return 4 << random.nextInt(9);
  }

  /** From a second to a year, either way. */
  private static Duration clockJump(Random random) {
    return Duration.ofSeconds((random.nextBoolean() ? 1L : -1L) << random.nextInt(26));
  }
}
