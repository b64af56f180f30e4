package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.fault.Undo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** An operator who overrides the restart guard. No disk forgets, so that must lose nothing. */
final class Overrider {
  private static final int TRIES = 3;
  private static final double START_SECONDS = 3;
  private static final Duration TO_FINISH = Duration.ofSeconds(20);

  private final RiggedCluster rigged;
  private final LocalCluster cluster;
  private final Findings findings;

  Overrider(RiggedCluster rigged, Findings findings) {
    this.rigged = rigged;
    this.cluster = rigged.cluster();
    this.findings = findings;
  }

  /**
   * Silences the victim, and reboots its peer, which then waits for it. Half the time the victim is
   * only frozen, and thaws at some moment of the command.
   */
  Undo strike(Step step, Timeline timeline, Random random)
      throws IOException, InterruptedException {
    boolean early = random.nextBoolean();
    Undo revive =
        early ? rigged.machine(step.victim()).pause() : rigged.machine(step.victim()).kill();
    rigged.machine(step.peer()).reboot().run();
    timeline.pass(START_SECONDS);
    Timeline operator = new Timeline(System.nanoTime());
    operator.run("operator", () -> insist(timeline));
    try {
      if (early) {
        timeline.pass(12 * random.nextDouble());
        revive.run();
      }
    } finally {
      operator.finish();
    }
    return early ? Undo.NOTHING : revive;
  }

  private boolean insist(Timeline timeline) throws IOException, InterruptedException {
    for (int tries = 0; tries < TRIES && timeline.pass(1); tries++) {
      if (override()) {
        return true;
      }
    }
    return false;
  }

  /** Once all faults are undone, it does what status asks for if an override is unfinished. */
  void finish() throws IOException, InterruptedException {
    for (int tries = 0; tries < TRIES && !isFinished(); tries++) {
      override();
    }
  }

  private boolean isFinished() {
    return Polling.until(
        TO_FINISH, Duration.ofSeconds(1), () -> cluster.charter().getShutOutCount() == 0);
  }

  private boolean override() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("nodes", "override-guard", "--yes"));
    cluster.databases().forEach(it -> command.add("--without-database=" + it.name()));
    int exitCode;
    String lastWords;
    synchronized (Overrider.class) {
      exitCode = cluster.command(command);
      lastWords = cluster.lastWordsOfCommand();
    }
    findings.note(
        "override-guard exits with " + exitCode + (exitCode == 0 ? "" : ": " + lastWords));
    return exitCode == 0;
  }
}
