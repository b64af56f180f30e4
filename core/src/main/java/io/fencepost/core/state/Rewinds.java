package io.fencepost.core.state;

import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.Rewind.Stage;
import io.fencepost.protocol.RewindStep;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.Optional;

/** One queue's latest rewind, and the server that it takes its database for. */
public final class Rewinds {
  private static final int IDS_REMEMBERED = 16;
  private static final long JUST_BEFORE_MILLIS = 10 * 60_000;

  /** Other shards may still tell of these, which must not begin them again. */
  private final ArrayDeque<Long> ids;

  private Rewind latest;
  private ServerEpoch epoch;

  Rewinds(QueueImage image) {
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

  public boolean hasBegun(long id) {
    return ids.contains(id);
  }

  /** Empty unless all has been well since that server was seen. */
  public Optional<ServerEpoch> epoch() {
    return epoch.getTimeline() == 0 ? Optional.empty() : Optional.of(epoch);
  }

  Write addedTo(Write write) {
    return epoch.getTimeline() == 0 ? write : write.toBuilder().setEpoch(epoch).build();
  }

  void forgetEpoch() {
    epoch = ServerEpoch.getDefaultInstance();
  }

  /**
   * @param isInDoubt whether the database is paused, or was known to have gone back
   */
  void begin(Rewind next, boolean isInDoubt) {
    if (hasBegun(next.getId())) {
      return;
    }
    ids.add(next.getId());
    if (ids.size() > IDS_REMEMBERED) {
      ids.removeFirst();
    }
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

  /** Whether the step is of the rewind that is under way. Another may have overtaken it. */
  boolean accepts(RewindStep step) {
    return isUnderWay() && step.getId() == latest.getId();
  }

  void advance(RewindStep step) {
    Rewind.Builder next = latest.toBuilder();
    if (step.hasSurveyed()) {
      next.setStage(Stage.REQUEUING).setLack(step.getSurveyed());
    }
    if (step.hasEnd()) {
      next.setStage(step.getEnd());
      if (step.getEnd() != Stage.COMPLETE) {
        forgetEpoch();
      }
    }
    latest = next.setRequeued(latest.getRequeued() + step.getRequeuedCount()).build();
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
