package io.fencepost.core.state;

import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.Rewind.Stage;
import io.fencepost.protocol.RewindStep;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/** One queue's latest rewind, and the server that it takes its database for. */
public final class Rewinds {
  private static final int IDS_REMEMBERED = 16;
  private static final long JUST_BEFORE_MILLIS = 10 * 60_000;

  private final ApplyQueue queue;

  /** Other shards may still tell of these, which must not begin them again. */
  private final ArrayDeque<Long> ids;

  private Rewind latest;
  private ServerEpoch epoch;

  Rewinds(ApplyQueue queue, QueueImage image) {
    this.queue = queue;
    ids = new ArrayDeque<>(image.getRewindIdsList());
    latest = image.getRewind();
    epoch = image.getEpoch();
  }

  /**
   * Whether a new reign must follow that entry. No answer from before a rewind is then still on its
   * way, and no courier sees updates appear in front of those that it has in hand.
   */
  public static boolean beginOrEndIn(LogEntry entry) {
    for (Progress progress : entry.getProgressList()) {
      if (progress.getRewind().hasBegin() || progress.getRewind().hasEnd()) {
        return true;
      }
    }
    return false;
  }

  /** Whether it comes from a repair, which could go past updates that a rewind queues again. */
  public static boolean clashWith(QueueControl control) {
    return control.getLossesList().stream().anyMatch(Loss::getUnsure)
        || control.getResumptionsCount() + control.getDecisionsCount() > 0
        || control.getClearAlarmsCount() > 0;
  }

  public static boolean isUnderWay(Rewind rewind) {
    return rewind.getStage() == Stage.SURVEYING || rewind.getStage() == Stage.REQUEUING;
  }

  public boolean isUnderWay() {
    return isUnderWay(latest);
  }

  /** Without a stage if there has been none. */
  public Rewind latest() {
    return latest;
  }

  /**
   * Whether nobody has asked for the one under way, and an operator has since taken the database in
   * hand. Whatever it lacks from then on may be meant so.
   */
  public boolean hasLostItsProof() {
    return isUnderWay() && latest.getUnasked() && !latest.getDoubted() && epoch().isEmpty();
  }

  public boolean hasBegun(long id) {
    return ids.contains(id);
  }

  /** The ids of the last few, or none while one is under way. */
  public List<Long> past() {
    return isUnderWay() ? List.of() : List.copyOf(ids);
  }

  /** Empty unless all has been well since that server was seen. */
  public Optional<ServerEpoch> epoch() {
    return epoch.getTimeline() == 0 ? Optional.empty() : Optional.of(epoch);
  }

  Write addedTo(Write write) {
    return hasDealtWithLoss() ? write.toBuilder().setAfterRewind(latest.getId()).build() : write;
  }

  void forgetEpoch() {
    epoch = ServerEpoch.getDefaultInstance();
  }

  /**
   * After the rest of its record. A step of a rewind that another has overtaken does nothing.
   *
   * @param tokenCeiling no queued update has a higher token, and those of the next reign will
   */
  void replay(RewindStep step, long tokenCeiling) {
    if (step.hasBegin()) {
      begin(step.getBegin());
    } else if (isUnderWay() && step.getId() == latest.getId()) {
      step.getRequeuedList().forEach(queue::requeue);
      Rewind.Builder next = latest.toBuilder();
      if (step.hasSurveyed()) {
        next.setStage(Stage.REQUEUING).setLack(step.getSurveyed());
      }
      latest = next.setRequeued(latest.getRequeued() + step.getRequeuedCount()).build();
      if (step.hasEnd()) {
        end(step.getEnd(), tokenCeiling);
      }
    }
  }

  private void begin(Rewind next) {
    if (hasBegun(next.getId())) {
      return;
    }
    ids.add(next.getId());
    if (ids.size() > IDS_REMEMBERED) {
      ids.removeFirst();
    }
    boolean wentBackBefore = queue.witnesses().alarm().isPresent() && epoch().isEmpty();
    boolean isInDoubt = queue.isPausedByOperator() || wentBackBefore;
    // A fail-over in the middle of a rewind takes back neither an operator's word nor a verdict.
    boolean unasked = next.getUnasked() && (!isUnderWay() || latest.getUnasked());
    latest =
        Rewind.newBuilder()
            .setId(next.getId())
            .setBeganMs(next.getBeganMs())
            .setUnasked(unasked)
            .setEpoch(next.getEpoch())
            .setBeyondMs(reachOf(next))
            .setDoubted(isUnderWay() ? latest.getDoubted() : isInDoubt)
            .setStage(unasked ? Stage.SURVEYING : Stage.REQUEUING)
            .build();
    // So that a further fail-over, in the middle of this rewind, is noticed once it has ended.
    epoch = unasked && !latest.getDoubted() ? next.getEpoch() : ServerEpoch.getDefaultInstance();
  }

  /** 0 after an operator's rewind, which notes no times. */
  private long reachOf(Rewind next) {
    if (!isUnderWay() && next.getBeganMs() - latest.getBeganMs() > JUST_BEFORE_MILLIS) {
      return next.getBeganMs();
    }
    long oldestMillis = latest.getLack().getOldestMs();
    long reached = latest.getUnasked() ? latest.getBeyondMs() : 0;
    return oldestMillis == 0 ? reached : Math.min(reached, oldestMillis);
  }

  private void end(Stage stage, long tokenCeiling) {
    latest = latest.toBuilder().setStage(stage).build();
    if (latest.getRequeued() > 0) {
      // An update that went out of turn is younger than some in the line, which must come last.
      queue.shelveAll();
    }
    if (stage == Stage.COMPLETE) {
      queue.witnesses().dropAlarm();
    } else {
      forgetEpoch();
    }
    if (hasDealtWithLoss()) {
      goOnAsAfterRestore(tokenCeiling);
    }
  }

  private boolean hasDealtWithLoss() {
    return latest.getStage() == Stage.COMPLETE || latest.getStage() == Stage.INCOMPLETE;
  }

  /** Whatever an earlier offer of a queued update has done has gone back with its token. */
  private void goOnAsAfterRestore(long tokenCeiling) {
    queue.earlierOffers().rewound(latest.getUnasked(), tokenCeiling);
    for (ParkedChain chain : queue.backlog().allParkedChains()) {
      if (chain.getReason() == ParkedChain.Reason.DATABASE_BEHIND
          || chain.getReason() == ParkedChain.Reason.UNDECIDED) {
        queue.unpark(chain.getEntity());
      }
    }
  }

  void noteEpoch(ServerEpoch seen) {
    epoch = seen;
  }

  void addTo(QueueImage.Builder image) {
    image.addAllRewindIds(ids);
    if (!ids.isEmpty()) {
      image.setRewind(latest);
    }
    epoch().ifPresent(image::setEpoch);
  }
}
