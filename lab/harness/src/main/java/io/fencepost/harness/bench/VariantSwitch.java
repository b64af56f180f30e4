package io.fencepost.harness.bench;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.workload.Variants;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/** Runs the operator's command as each variant's turn begins, also during the warm-up. */
final class VariantSwitch {
  private VariantSwitch() {}

  /** Returns at once. Finishing the timeline throws if the command ever failed. */
  static Timeline start(Round round) {
    Timeline timeline = new Timeline(HistoryClock.toNanoTime(round.zeroMicros()));
    Variants variants = round.workload().variants();
    if (!variants.command().isEmpty()) {
      timeline.run("variants", () -> takeTurns(variants, timeline));
    }
    return timeline;
  }

  private static long takeTurns(Variants variants, Timeline timeline)
      throws IOException, InterruptedException {
    long slice = (long) Math.floor(timeline.seconds() / variants.sliceSeconds());
    for (; timeline.reach(slice * variants.sliceSeconds()); slice++) {
      String variant = variants.isSecondAt((slice + 0.5) * variants.sliceSeconds()) ? "b" : "a";
      int exitCode =
          new ProcessBuilder("sh", "-c", variants.command() + " " + variant)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.INHERIT)
              .start()
              .waitFor();
      if (exitCode != 0) {
        throw new IOException("the command of --alternate-with exited with " + exitCode);
      }
    }
    return slice;
  }
}
