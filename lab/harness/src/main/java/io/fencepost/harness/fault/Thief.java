package io.fencepost.harness.fault;

import java.io.IOException;
import java.util.Random;

/**
 * Takes half of a machine's processor time in bursts, as a crowded host does. Each machine has a
 * rhythm of its own, which is the same in every run.
 */
final class Thief {
  private Thief() {}

  /** Returns at once. */
  static Undo rob(Machine victim, int burstMillis) {
    Timeline timeline = new Timeline(System.nanoTime());
    timeline.run("thief-" + victim.name(), () -> takeTurns(victim, burstMillis, timeline));
    return timeline::finish;
  }

  private static int takeTurns(Machine victim, int burstMillis, Timeline timeline)
      throws IOException, InterruptedException {
    Random rhythm = new Random(new Random(victim.name().hashCode()).nextLong());
    int bursts = 0;
    do {
      Undo resume = victim.pause();
      try {
        timeline.pass(burstMillis / 1000.0 * rhythm.nextDouble(0.5, 1.5));
      } finally {
        resume.run();
      }
      bursts++;
    } while (timeline.pass(burstMillis / 1000.0 * rhythm.nextDouble(0.5, 1.5)));
    return bursts;
  }
}
