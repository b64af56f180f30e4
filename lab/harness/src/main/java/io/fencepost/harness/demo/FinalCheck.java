package io.fencepost.harness.demo;

import io.fencepost.harness.audit.Audit;
import java.util.List;

/** Compares what the writers were told with what the databases did. */
final class FinalCheck implements Act {
  private static final int PROBLEMS_SHOWN = 5;

  @Override
  public String title() {
    return "Was anything lost?";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    Audit audit = stage.audit();
    narrator.explain(
        """
        Writers were told "saved" %,d times. Each database kept a history of what it applied, so
        Fencepost's own word counts for nothing here.
        """,
        audit.savedUpdates());
    for (String database : Stage.DATABASES) {
      report(
          narrator,
          audit.checkHistory(stage.cluster().process(database)),
          "%s applied its %,d updates exactly once and in order, and nothing else.",
          database,
          audit.savedUpdatesFor(database));
    }
    report(narrator, audit.checkNoUpdateWasLost(), "Every update was built on the one before it.");
  }

  private static void report(
      Narrator narrator, List<String> problems, String claim, Object... values) {
    narrator.check(problems.isEmpty(), claim, values);
    problems.stream().limit(PROBLEMS_SHOWN).forEach(problem -> narrator.event("", "%s", problem));
  }
}
