package io.fencepost.core.compare;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * One try of some repairs: what is logged, what is written once that is replayed, and what is
 * logged then. It may be cut short anywhere. Losses are logged first, so that none goes unreported,
 * and count as unsure until the database has answered.
 *
 * @param number tells its losses from those of any other try
 */
public record RepairAttempt(Database database, List<Repair> repairs, long number, long wallMillis) {
  private static final Answer NO_WRITE = Answer.newBuilder().setVerdict(Verdict.APPLIED).build();

  public List<QueueControl.Builder> beforeWriting() {
    Controls controls = new Controls();
    for (Repair repair : repairs) {
      if (repair.write().isPresent()) {
        repair.losses().forEach(it -> controls.next().addLosses(noted(it).setUnsure(true)));
        repair.resumptionBeforeWrite().ifPresent(it -> controls.next().addResumptions(it));
      }
    }
    return controls.all;
  }

  public List<Write> writes() {
    return repairs.stream().flatMap(it -> it.write().stream()).toList();
  }

  /**
   * @param open gets the pairs that had no verdict, or failed for a reason that may pass, in order
   */
  public List<QueueControl.Builder> afterWriting(List<Answer> answers, Consumer<Pair> open) {
    Controls controls = new Controls();
    Iterator<Answer> unread = answers.iterator();
    for (Repair repair : repairs) {
      Answer answer = repair.write().isPresent() ? unread.next() : NO_WRITE;
      repair.pair().take(answer);
      boolean hasVerdict = answer.getVerdict() != Verdict.VERDICT_UNSPECIFIED;
      if (!hasVerdict || answer.getVerdict() == Verdict.FAILED) {
        open.accept(repair.pair());
      }
      if (answer.getVerdict() == Verdict.APPLIED) {
        repair.losses().forEach(it -> controls.next().addLosses(repaired(it)));
        repair
            .resumption()
            .ifPresent(it -> controls.next().addResumptions(it).setRetryResumed(true));
        repair.resumption().ifPresent(repair.pair()::noteResumed);
      } else if (hasVerdict && !answer.getTriedBefore()) {
        repair.losses().stream()
            .filter(it -> !repair.isVoid(it))
            .forEach(it -> controls.next().addWithdrawnLosses(noted(it)));
      }
    }
    return controls.all;
  }

  private Loss.Builder repaired(Loss loss) {
    return noted(loss).setRepaired(loss.getUnsure() && loss.getCause() == Loss.Cause.WENT_BACK);
  }

  private Loss.Builder noted(Loss loss) {
    return loss.toBuilder().setAttempt(number).setAtMs(wallMillis);
  }

  /** As many as it takes to keep each of them small. */
  private final class Controls {
    final List<QueueControl.Builder> all = new ArrayList<>();
    private int notes;

    /** The one for the next note. */
    QueueControl.Builder next() {
      if (notes++ % Expectations.LOSSES_PER_PAGE == 0) {
        all.add(QueueControl.newBuilder().setDatabase(database.getName()));
      }
      return all.get(all.size() - 1);
    }
  }
}
