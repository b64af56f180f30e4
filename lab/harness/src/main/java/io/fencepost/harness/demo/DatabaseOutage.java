package io.fencepost.harness.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.DatabaseLag;
import io.fencepost.harness.cluster.Polling;
import java.time.Duration;

/** One database dies under traffic, and comes back. */
final class DatabaseOutage implements Act {
  private static final String VICTIM = "billing";
  private static final int OUTAGE_SECONDS = 5;

  @Override
  public String title() {
    return "A database goes down, and catches up";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        The wards update %d patients as fast as they can, every update for all three databases.
        Then billing is killed. Its updates wait in a queue of their own.
        """,
        Stage.PATIENTS.size());
    long savedDuringOutage;
    try (Fencepost client = stage.connect();
        Writers wards = stage.startWards(client)) {
      wards.awaitMore(500);
      stage.cluster().kill(VICTIM);
      narrator.event(VICTIM, "is killed");
      long savedBefore = wards.saved();
      for (int second = 1; second <= OUTAGE_SECONDS; second++) {
        Polling.sleep(Duration.ofSeconds(1));
        showLag(stage, wards.saved() - savedBefore);
      }
      savedDuringOutage = wards.saved() - savedBefore;
    }

    stage.cluster().start(VICTIM);
    long returnNanos = System.nanoTime();
    narrator.event(VICTIM, "is started again, with %,d updates to catch up on", pending(stage));
    boolean caughtUp = Polling.until(Duration.ofSeconds(90), () -> pending(stage) == 0);
    narrator.blankLine();
    narrator.check(savedDuringOutage > 0, "The wards went on working while billing was down.");
    narrator.check(
        caughtUp, "Billing caught up in %.1f s.", (System.nanoTime() - returnNanos) / 1e9);
  }

  private static void showLag(Stage stage, long saved) {
    JsonNode status = stage.cluster().status();
    DatabaseLag victim = DatabaseLag.of(status, VICTIM);
    stage
        .narrator()
        .event(
            "status",
            "%,6d saved   billing %,6d behind (%.1f s)   pharmacy %.1f s",
            saved,
            victim.pending(),
            victim.oldestMillis() / 1e3,
            DatabaseLag.of(status, "pharmacy").oldestMillis() / 1e3);
  }

  private static long pending(Stage stage) {
    return DatabaseLag.of(stage.cluster().status(), VICTIM).pending();
  }
}
