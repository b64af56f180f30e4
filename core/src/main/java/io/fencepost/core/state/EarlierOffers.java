package io.fencepost.core.state;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.EarlierOffersImage;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Write;
import java.util.Optional;

/**
 * What one queue knows of offers whose answers it never got. As a rule the fence tells what became
 * of them. It cannot once it has gone back without its data, and it cannot tell a restored cluster
 * what the old one gave up. See journal/undecided-updates.md.
 */
public final class EarlierOffers {
  private final Backlog backlog;
  private final EarlierOffersImage.Builder known;

  // Only a leader asks for these two, and it has replayed all of its own reign.
  private long offeredByOthersThrough;
  private long queuedThrough;

  EarlierOffers(Backlog backlog, QueueImage image) {
    this.backlog = backlog;
    known = image.getEarlierOffers().toBuilder();
  }

  /** Whether it is an operator's word on them, whose reach the leader must fill in. */
  public static boolean areJudgedBy(QueueControl control) {
    return control.getFenceWentBack()
        || control.getDataWentBack()
        || control.getTokensWentBack()
        || control.getRunUndecided()
        || control.getClearAlarmsCount() > 0;
  }

  /** For a leader: no queued update has a higher token, and all later ones will. */
  public long queuedThrough() {
    return queuedThrough;
  }

  /** The fence has lost tokens while the updates up to this one were queued. */
  public long doubtedThrough() {
    return known.getDoubtedThrough();
  }

  /** How much of that is known to have arisen on the noted server. */
  public long doubtedBeforeFailOver() {
    return known.getBeforeFailOverThrough();
  }

  /** For a leader, of updates that it has lent. Its own node's target knows nothing of those. */
  public void mayHaveArrivedThrough(long token) {
    offeredByOthersThrough = Math.max(offeredByOthersThrough, token);
  }

  /** Whether a past that a restore or an override has lost may have offered it. */
  public boolean mayBeOfLostPast(QueueEntry update, Database database) {
    return update.token() <= Math.max(database.getRestoredThrough(), known.getLostPastThrough());
  }

  /** Whether a leader may have given the row that token after it had made the update void. */
  boolean mayHaveBeenVoided(long updateToken, long rowToken) {
    return known.getVoidableTailsList().stream()
        .anyMatch(tail -> VoidableTail.leavesOpen(tail, updateToken, rowToken));
  }

  /**
   * For an answer that confirms the update: what to record, if a past that a restore or an override
   * has lost may have delivered its token alone.
   */
  public Optional<GiveUp.Builder> giveUpBehind(
      QueueEntry update, Answer answer, Database database) {
    if (answer.getVerdict() != Answer.Verdict.STALE || !mayBeOfLostPast(update, database)) {
      return Optional.empty();
    }
    boolean fenceTells = answer.hasDataToken() && answer.getDataToken() <= update.token();
    boolean mayLackData =
        fenceTells
            ? answer.getDataToken() < update.token()
            : known.getParkedInBackupOrDefault(update.entity(), 0) == update.token()
                && answer.getLostList().stream()
                    .noneMatch(
                        run ->
                            run.getAfter() < update.token() && update.token() <= run.getThrough());
    if (!mayLackData) {
      return Optional.empty();
    }
    return Optional.of(
        GiveUp.newBuilder()
            .setEntity(update.entity())
            .setToken(update.token())
            .setBy(
                update.token() <= database.getRestoredThrough()
                    ? "the cluster that was backed up"
                    : "the cluster before its override")
            .setReason("The database has its token, and no sign that its data came too.")
            .setNotesLoss(true)
            .setDatesData(true)
            .setUnsure(
                !fenceTells
                    || answer.getMayHaveArrived()
                    || answer.getDataToken() != update.previous()));
  }

  Write addedTo(Write write) {
    long token = write.getToken();
    boolean mayBeRepeat = token <= offeredByOthersThrough;
    boolean isDoubted = token <= known.getDoubtedThrough();
    if (!mayBeRepeat && !isDoubted) {
      return write;
    }
    boolean isUndone =
        Math.max(known.getFenceLostThrough(), known.getUndoneAbove()) < token
            && token <= known.getUndoneThrough();
    return write.toBuilder()
        .setMayBeRepeat(mayBeRepeat)
        .setFenceWentBack(isDoubted)
        .setMayRunAgain(
            isUndone
                || token <= known.getAllowedOrDefault(write.getEntity(), known.getAllowedThrough()))
        .build();
  }

  void beganReign(long firstToken, boolean followsLostPast) {
    offeredByOthersThrough = firstToken - 1;
    queuedThrough = offeredByOthersThrough;
    if (followsLostPast) {
      known.setLostPastThrough(queuedThrough);
      for (ParkedChain chain : backlog.allParkedChains()) {
        known.putParkedInBackup(chain.getEntity(), chain.getToken());
      }
    }
  }

  void queued(long token) {
    queuedThrough = Math.max(queuedThrough, token);
  }

  /** All that it knows is about queued updates. */
  void replay(Progress progress, boolean isDrained) {
    if (isDrained) {
      known.clear();
      return;
    }
    if (progress.hasAlarm()) {
      forgetWhatWasAllowed();
    }
    doubt(progress.getDoubtedThrough());
    long older = Math.max(doubtedBeforeFailOver(), progress.getDoubtedBeforeFailOver());
    known.setBeforeFailOverThrough(Math.min(older, doubtedThrough()));
  }

  /** A rewind speaks only of the loss that it has dealt with, and so lifts no older doubt. */
  void rewound(boolean unasked, long tokenCeiling) {
    long older = Math.max(known.getOutlastedThrough(), unasked ? doubtedBeforeFailOver() : 0);
    undo(older, tokenCeiling);
  }

  void replay(QueueControl control) {
    if (control.getFenceWentBack()) {
      forgetWhatWasAllowed();
      doubt(control.getQueuedThrough());
      known.setFenceLostThrough(control.getQueuedThrough());
    } else if (control.getDataWentBack()) {
      undo(0, control.getQueuedThrough());
    } else if (control.getTokensWentBack()) {
      doubt(control.getQueuedThrough());
    } else if (control.getRunUndecided() && control.hasRetryEntity()) {
      known.putAllowed(control.getRetryEntity(), control.getQueuedThrough());
    } else if (control.getRunUndecided()) {
      known.clearAllowed().setAllowedThrough(control.getQueuedThrough());
    } else if (control.getClearAlarmsCount() > 0) {
      known.setOutlastedThrough(Math.min(doubtedThrough(), control.getQueuedThrough()));
    }
  }

  void addTo(QueueImage.Builder image) {
    EarlierOffersImage now = known.build();
    if (now.getSerializedSize() > 0) {
      image.setEarlierOffers(now);
    }
  }

  /** Whatever the updates between those tokens had done has gone back with the fence. */
  private void undo(long above, long through) {
    known
        .setDoubtedThrough(Math.max(known.getFenceLostThrough(), above))
        .setBeforeFailOverThrough(Math.min(doubtedBeforeFailOver(), above))
        .setOutlastedThrough(Math.min(known.getOutlastedThrough(), above))
        .setUndoneAbove(above)
        .setUndoneThrough(through);
  }

  private void doubt(long through) {
    known.setDoubtedThrough(Math.max(known.getDoubtedThrough(), through));
  }

  /** An operator's word is about the offers before it. */
  private void forgetWhatWasAllowed() {
    known.clearAllowed().clearAllowedThrough().clearUndoneThrough();
  }
}
