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
        || control.getRunUndecided();
  }

  /** For a leader: no queued update has a higher token, and all later ones will. */
  public long queuedThrough() {
    return queuedThrough;
  }

  /** For a leader, of updates that it has lent. Its own node's target knows nothing of those. */
  public void mayHaveArrivedThrough(long token) {
    offeredByOthersThrough = Math.max(offeredByOthersThrough, token);
  }

  /** Whether a past that a restore or an override has lost may have offered it. */
  public boolean mayBeOfLostPast(QueueEntry update, Database database) {
    return update.token() <= Math.max(database.getRestoredThrough(), known.getLostPastThrough());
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
    boolean isUndone = known.getFenceLostThrough() < token && token <= known.getUndoneThrough();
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
      for (ParkedChain chain : backlog.parkedChains(Integer.MAX_VALUE)) {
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
  }

  void replay(QueueControl control) {
    if (control.getFenceWentBack()) {
      forgetWhatWasAllowed();
      doubt(control.getQueuedThrough());
      known.setFenceLostThrough(control.getQueuedThrough());
    } else if (control.getDataWentBack()) {
      known
          .setDoubtedThrough(known.getFenceLostThrough())
          .setUndoneThrough(control.getQueuedThrough());
    } else if (control.getTokensWentBack()) {
      doubt(control.getQueuedThrough());
    } else if (control.getRunUndecided() && control.hasRetryEntity()) {
      known.putAllowed(control.getRetryEntity(), control.getQueuedThrough());
    } else if (control.getRunUndecided()) {
      known.clearAllowed().setAllowedThrough(control.getQueuedThrough());
    }
  }

  void addTo(QueueImage.Builder image) {
    EarlierOffersImage now = known.build();
    if (now.getSerializedSize() > 0) {
      image.setEarlierOffers(now);
    }
  }

  private void doubt(long through) {
    known.setDoubtedThrough(Math.max(known.getDoubtedThrough(), through));
  }

  /** An operator's word is about the offers before it. */
  private void forgetWhatWasAllowed() {
    known.clearAllowed().clearAllowedThrough().clearUndoneThrough();
  }
}
