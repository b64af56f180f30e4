package io.fencepost.core.rewind;

import io.fencepost.core.base.Beat;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.courier.ProgressLog;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Lack;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.ServerEpoch;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Says when a database may be rewound unasked. Its server must prove that data and fence went back
 * together, as a standby that has taken over from the one noted while all was well. A fence that
 * went back alone would take every update a second time. And the loss must be too short and too
 * recent for anyone to have meant it, or to have entered its updates again.
 */
final class FailOvers {
  private static final long LOOK_NANOS = 2_000_000_000L;
  private static final long LONGEST_LOSS_MILLIS = 60_000;
  private static final long OLDEST_LOSS_MILLIS = 5 * 60_000;

  private final ApplyQueue queue;
  private final Ports ports;
  private final ProgressLog log;
  private final Consumer<ServerEpoch> beginRewind;
  private long nextLookNanos;
  private boolean isBusy;
  private boolean hadAlarm;
  private long doubtedAtLastLook;

  /** Since the reign began or the last pause ended, even if the server did not answer. */
  private boolean hasLooked;

  FailOvers(ApplyQueue queue, Ports ports, ProgressLog log, Consumer<ServerEpoch> beginRewind) {
    this.queue = queue;
    this.ports = ports;
    this.log = log;
    this.beginRewind = beginRewind;
  }

  /** It goes only by what all shards have logged, so they all come to the same verdict. */
  static boolean explains(List<Rewind> parts) {
    List<Rewind> unasked = parts.stream().filter(Rewind::getUnasked).toList();
    List<Lack> lacks = unasked.stream().map(Rewind::getLack).toList();
    if (unasked.stream().anyMatch(it -> it.getDoubted() || it.getStage() == Rewind.Stage.DECLINED)
        || !lacks.stream().allMatch(Lack::getComplete)) {
      return false;
    }
    LongSummaryStatistics lost = new LongSummaryStatistics();
    lacks.stream()
        .filter(lack -> lack.getOldestMs() > 0)
        .forEach(lack -> List.of(lack.getOldestMs(), lack.getNewestMs()).forEach(lost::accept));
    long noticedMillis = unasked.stream().mapToLong(Rewind::getBeganMs).min().orElse(0);
    return lost.getCount() == 0
        || lost.getMax() - lost.getMin() <= LONGEST_LOSS_MILLIS
            && noticedMillis - lost.getMin() <= OLDEST_LOSS_MILLIS;
  }

  /** Until the server is noted, a fail-over would leave tied updates waiting for an operator. */
  boolean isYetToNoteServer() {
    return !hasLooked && queue.rewinds().epoch().isEmpty() && Courier.mayHaveTies(queue.database());
  }

  void tick(long nowNanos) {
    if (queue.isPaused()) {
      hasLooked = false;
      return;
    }
    if (isBusy || hasLooked && nowNanos < nextLookNanos) {
      return;
    }
    Database database = queue.database();
    // A shard's very first update may be tied to one that another shard's fail-over has lost.
    if (Courier.mayHaveTies(database) || queue.count() > 0 || queue.trims().count() > 0) {
      Beat beat = Beat.ofDatabase(database.getId(), LOOK_NANOS);
      nextLookNanos = nowNanos + beat.nanosAfter(ports.otherShards().wallMicros());
      isBusy = true;
      if (database.getJdbc().getRewindOnlyOnCommand()) {
        judge(Optional.empty());
      } else {
        if (queue.rewinds().epoch().isPresent() && hasUnexplainedLoss()) {
          ports.databases().followAddress(database);
        }
        ports.databases().epoch(database, this::judge, why -> endLook());
      }
    }
  }

  /** The noted server may still answer, beside the one that lacks the updates. */
  private boolean hasUnexplainedLoss() {
    return queue.witnesses().alarm().isPresent()
        || queue.earlierOffers().doubtedThrough() > queue.earlierOffers().doubtedBeforeFailOver();
  }

  private void judge(Optional<ServerEpoch> seen) {
    Optional<ServerEpoch> noted = queue.rewinds().epoch();
    boolean hasAlarm = queue.witnesses().alarm().isPresent();
    // The answer may be a little older than an alarm that has only just been raised.
    boolean isUnexplained = hasAlarm && hadAlarm;
    hadAlarm = hasAlarm;
    // Likewise, only the next answer shows that a doubt has arisen on this server.
    long doubted = queue.earlierOffers().doubtedThrough();
    long older = seen.equals(noted) ? Math.min(doubtedAtLastLook, doubted) : doubted;
    doubtedAtLastLook = seen.equals(noted) ? doubted : 0;
    boolean isNews =
        !seen.equals(noted)
            || seen.isPresent() && older > queue.earlierOffers().doubtedBeforeFailOver();
    if (queue.isPaused()) {
      isBusy = false;
    } else if (seen.isPresent() && noted.filter(it -> isPromoted(it, seen.get())).isPresent()) {
      endLook();
      beginRewind.accept(seen.get());
    } else if (isUnexplained ? noted.isPresent() : !hasAlarm && isNews) {
      Progress.Builder progress = Progress.newBuilder().setDatabase(queue.database().getId());
      progress.setEpoch(seen.filter(it -> !hasAlarm).orElse(ServerEpoch.getDefaultInstance()));
      log.add(progress.setDoubtedBeforeFailOver(older).build(), this::endLook);
    } else {
      endLook();
    }
  }

  private void endLook() {
    isBusy = false;
    hasLooked = true;
  }

  private static boolean isPromoted(ServerEpoch before, ServerEpoch now) {
    if (now.getSystem() != before.getSystem() || now.getMayBeMeant()) {
      return false;
    }
    boolean isAnother = before.getServer() != 0 && now.getServer() != before.getServer();
    boolean hasTakenOver =
        isAnother
            && now.getWasStandby()
            && (now.getFollowedCount() == 0 || now.getFollowedList().contains(before.getServer()));
    return now.getTimeline() > before.getTimeline()
        || now.getTimeline() == before.getTimeline() && hasTakenOver;
  }
}
