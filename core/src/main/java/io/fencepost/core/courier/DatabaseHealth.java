package io.fencepost.core.courier;

import io.fencepost.protocol.Answer;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells from how batches end whether their database is down, or only some entities are stuck. */
final class DatabaseHealth {
  private static final long HITCH_SHOWN_NANOS = 30_000_000_000L;
  private static final long ANSWER_COUNTS_NANOS = 2_000_000_000L;

  /** If so many entities fail and none passes, it is the database that has the trouble. */
  private static final int FAILURES_OF_AN_OUTAGE = 512;

  private final LongSupplier nanoClock;

  /** Why the last batch failed, until one succeeds. */
  private @Nullable String outage;

  /** Why some writes lately failed or were left unanswered, while others passed. */
  private String hitch = "";

  private long hitchNanos;
  private long outageNanos;
  private long answeredNanos;

  /** When the latest of the batches that were answered had been sent. */
  private long answeredSentNanos;

  private int failuresInARow;

  DatabaseHealth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    answeredNanos = nanoClock.getAsLong() - ANSWER_COUNTS_NANOS;
    answeredSentNanos = answeredNanos;
  }

  boolean isDown() {
    return outage != null;
  }

  boolean wasDownAt(long nanos) {
    return isDown() && nanos > outageNanos;
  }

  /** Whether it counts as down only because all the updates that it has lately answered failed. */
  boolean failsEachUpdate() {
    return failuresInARow == FAILURES_OF_AN_OUTAGE;
  }

  String lastError(boolean anyPending) {
    if (outage != null) {
      return outage;
    }
    return anyPending && nanoClock.getAsLong() - hitchNanos < HITCH_SHOWN_NANOS ? hitch : "";
  }

  /** At least one of the answers has a verdict. */
  void answered(Batch batch, List<Answer> answers, long sentNanos) {
    answeredNanos = nanoClock.getAsLong();
    answeredSentNanos = Math.max(answeredSentNanos, sentNanos);
    int failures = 0;
    boolean anyPassed = false;
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      if (answer.getVerdict() == Answer.Verdict.FAILED) {
        if (failures++ == 0) {
          noteHitch(batch.items.get(i).chain().entity + ": " + answer.getMessage());
        }
      } else if (answer.getVerdict() != Answer.Verdict.VERDICT_UNSPECIFIED) {
        anyPassed = true;
      } else if (failures == 0 && !answer.getMessage().isEmpty()) {
        noteHitch(answer.getMessage());
      }
    }
    if (anyPassed) {
      failuresInARow = 0;
    } else if (batch.kind != Batch.Kind.RETRY) {
      failuresInARow = Math.min(FAILURES_OF_AN_OUTAGE, failuresInARow + failures);
    }
    outage =
        failuresInARow == FAILURES_OF_AN_OUTAGE
            ? "Every update fails, such as that of " + hitch
            : null;
  }

  /**
   * A batch that later ones have overtaken failed for a reason of its own. So, probably, did one
   * whose entities have had trouble before, as long as others are answered.
   */
  void failed(Batch batch, String why, long sentNanos) {
    boolean isItsOwn =
        answeredSentNanos > sentNanos
            || batch.kind != Batch.Kind.USUAL
                && nanoClock.getAsLong() - answeredNanos < ANSWER_COUNTS_NANOS;
    if (isItsOwn && outage == null) {
      noteHitch(why);
    } else {
      outageNanos = isDown() ? outageNanos : nanoClock.getAsLong();
      outage = why;
    }
  }

  /** It answers, and its updates wait for another reason. */
  void heldUp(String why) {
    outage = null;
    noteHitch(why);
  }

  private void noteHitch(String why) {
    hitch = why;
    hitchNanos = nanoClock.getAsLong();
  }
}
