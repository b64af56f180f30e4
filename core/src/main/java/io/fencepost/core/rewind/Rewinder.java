package io.fencepost.core.rewind;

import io.fencepost.core.compare.Expectations;
import io.fencepost.core.courier.ProgressLog;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Witnesses;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Lack;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.Rewind.Stage;
import io.fencepost.protocol.RewindPreview;
import io.fencepost.protocol.RewindStep;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Witness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one queue through its rewind: a survey if nobody asked for it, the {@link RollCall}, and
 * the {@link Search} that requeues. Each rewind has reigns of its own, in which nothing is
 * delivered. A new leader begins its stage again, and finds what is queued already.
 */
public final class Rewinder {
  /** So long it waits for a silent node that may keep what the others lack. */
  private static final long PATIENCE_NANOS = 20_000_000_000L;

  private static final String LACKS_A_SHARD = "Some shard has no leader, or has not come as far.";

  private final ApplyQueue queue;
  private final HashRange range;
  private final Ports ports;
  private final ProgressLog log;
  private final Expectations expectations;
  private final FailOvers failOvers;

  /** As the reign found it. */
  private final Rewind rewind;

  private final Pause pause;
  private final Set<Long> beginning = new HashSet<>();
  private final RollCall rollCall;
  private boolean hasStarted;
  private boolean awaitsOthers;
  private boolean hasRequeued;
  private Pause previewPause;
  private long previewId;
  private @Nullable RewindPreview preview;

  public Rewinder(
      ApplyQueue queue, HashRange range, Ports ports, ProgressLog log, Expectations expectations) {
    this.queue = queue;
    this.range = range;
    this.ports = ports;
    this.log = log;
    this.expectations = expectations;
    rewind = queue.rewinds().latest();
    hasRequeued = rewind.getRequeued() > 0;
    failOvers = new FailOvers(queue, ports, log, this::beginUnasked);
    pause = new Pause(ports.nanoClock());
    previewPause = new Pause(ports.nanoClock());
    rollCall = new RollCall(ports.otherShards(), queue.database().getId(), range, rewind);
  }

  public void tick(long nowNanos) {
    previewPause.tick();
    if (!queue.rewinds().isUnderWay()) {
      failOvers.tick(nowNanos);
      return;
    }
    if (queue.rewinds().hasLostItsProof()) {
      decline();
      return;
    }
    if (!hasStarted) {
      hasStarted = true;
      ports.databases().followAddress(queue.database());
      awaitsOthers = rewind.getStage() != Stage.SURVEYING;
      if (!awaitsOthers) {
        search((found, then) -> then.run(), this::surveyed);
      }
    }
    pause.tick();
    if (!rollCall.isOver()) {
      rollCall.tick(nowNanos);
    } else if (awaitsOthers) {
      awaitsOthers = false;
      requeueOrDecline();
    }
  }

  /** Whether updates that go in order must wait, so that they can name their server. */
  public boolean isYetToNoteServer() {
    return failOvers.isYetToNoteServer();
  }

  /** The record for an operator's wish, which begins a rewind or cancels the one under way. */
  public Progress recordFor(Rewind wish) {
    if (wish.getStage() == Stage.CANCELLED) {
      return breakingOff(Stage.CANCELLED);
    }
    return beginningOf(Rewind.newBuilder().setId(wish.getId()).build());
  }

  /** Another shard's {@link RollCall}. A reply without a rewind means that it should ask again. */
  public MergeReply toldOf(Rewind other) {
    Rewind own = queue.rewinds().latest();
    if (!queue.rewinds().hasBegun(other.getId())) {
      begin(other);
    } else if (own.getId() != other.getId() || own.getStage() != Stage.SURVEYING) {
      Rewind part = own.getId() == other.getId() ? own : Rewind.getDefaultInstance();
      return MergeReply.newBuilder().setUntil(range.getUntil()).setRewind(part).build();
    }
    return MergeReply.getDefaultInstance();
  }

  /** What a rewind would queue again. Ask with the same id until it is done. */
  public RewindPreview preview(long id) {
    if (preview == null || preview.getDone() && previewId != id) {
      previewId = id;
      preview = RewindPreview.getDefaultInstance();
      previewPause = new Pause(ports.nanoClock());
      new Search(
              queue,
              range,
              ports,
              expectations,
              previewPause,
              (found, then) -> then.run(),
              outcome -> preview = previewOf(outcome))
          .throughAll();
    }
    return preview.toBuilder().setTrouble(previewPause.trouble()).build();
  }

  public QueueReport.Builder addTo(QueueReport.Builder report) {
    Rewind latest = queue.rewinds().latest();
    if (queue.rewinds().isUnderWay()) {
      report.setLastError(awaitsOthers && !rollCall.isOver() ? LACKS_A_SHARD : pause.trouble());
      if (!queue.isPausedByOperator()) {
        report.setState(QueueReport.State.REWINDING);
      }
    }
    return latest.getStage() == Stage.STAGE_UNSPECIFIED
        ? report
        : report.setRewind(latest).addAllPastRewinds(queue.rewinds().past());
  }

  private RewindPreview previewOf(Search.Outcome outcome) {
    return RewindPreview.newBuilder()
        .setDone(true)
        .setUntilHash(range.getUntil())
        .setLack(outcome.lack().toBuilder().setComplete(isComplete(outcome)))
        .addAllEntities(outcome.entities())
        .addAllSilent(outcome.silent())
        .build();
  }

  /** All shards that notice the fail-over come to the same id. */
  private void beginUnasked(ServerEpoch epoch) {
    long id = 31 * (31 * epoch.getSystem() + epoch.getServer()) + epoch.getTimeline();
    while (queue.rewinds().hasBegun(id)) {
      id = 31 * id + 1; // The old primary has been back in between.
    }
    begin(Rewind.newBuilder().setId(id).setUnasked(true).setEpoch(epoch).build());
  }

  private void begin(Rewind next) {
    if (beginning.add(next.getId())) {
      log.add(beginningOf(next), () -> {});
    }
  }

  private Progress beginningOf(Rewind next) {
    RewindStep.Builder step = RewindStep.newBuilder();
    step.getBeginBuilder()
        .setId(next.getId())
        .setUnasked(next.getUnasked())
        .setEpoch(next.getEpoch())
        .setBeganMs(ports.otherShards().wallMicros() / 1_000);
    // Without a noted server, nothing shows that a doubt came with the fail-over.
    long older = queue.rewinds().epoch().isEmpty() ? queue.earlierOffers().doubtedThrough() : 0;
    return record(step).setDoubtedBeforeFailOver(older).build();
  }

  private void surveyed(Search.Outcome outcome) {
    log.add(record(step().setSurveyed(outcome.lack())).build(), () -> awaitsOthers = true);
  }

  private void requeueOrDecline() {
    if (mayGoOn(queue.rewinds().latest().getLack())) {
      search(this::requeue, this::end);
    } else {
      decline();
    }
  }

  /** It is asked before every page, since the database may have lost more since the survey. */
  private boolean mayGoOn(Lack own) {
    List<Rewind> parts = new ArrayList<>(rollCall.parts());
    parts.add(queue.rewinds().latest().toBuilder().setLack(own).build());
    return !rewind.getUnasked() || !queue.rewinds().hasLostItsProof() && FailOvers.explains(parts);
  }

  private void decline() {
    if (!pause.isStopped()) {
      log.add(breakingOff(Stage.DECLINED), () -> {});
    }
  }

  private Progress breakingOff(Stage stage) {
    pause.stop();
    Progress.Builder progress = record(step().setEnd(stage));
    if (hasRequeued) {
      progress.setAlarm(lastingAlarm(Optional.empty()).clearAnswered());
    }
    return progress.build();
  }

  private void search(BiConsumer<Search.Found, Runnable> found, Consumer<Search.Outcome> done) {
    Consumer<Search.Outcome> unlessSilent =
        outcome -> {
          if (outcome.lack().getComplete()
              || outcome.silent().isEmpty()
              || ports.nanoClock().getAsLong() > PATIENCE_NANOS) {
            done.accept(outcome);
          } else {
            pause.after("It waits for " + outcome.silent() + ".", () -> search(found, done));
          }
        };
    Search search = new Search(queue, range, ports, expectations, pause, found, unlessSilent);
    if (rewind.getUnasked()) {
      search.throughFailOver(rewind.getBeyondMs());
    } else {
      search.throughAll();
    }
  }

  private void requeue(Search.Found found, Runnable then) {
    List<String> full = ports.log().votersShortOfDisk();
    if (!mayGoOn(found.soFar().toBuilder().setComplete(true).build())) {
      decline();
    } else if (found.entries().isEmpty()) {
      then.run();
    } else if (full.isEmpty()) {
      hasRequeued = true;
      log.add(record(step().addAllRequeued(found.entries())).build(), then);
    } else {
      pause.after("The disks of " + full + " are full.", () -> requeue(found, then));
    }
  }

  /** A lost witness is no longer confirmed, and would raise the alarm anew. */
  private void end(Search.Outcome outcome) {
    if (queue.rewinds().hasLostItsProof()) {
      decline();
      return;
    }
    boolean isComplete = isComplete(outcome);
    RewindStep.Builder step = step().setEnd(isComplete ? Stage.COMPLETE : Stage.INCOMPLETE);
    Progress.Builder progress = record(step).addAllDismissedSlots(outcome.lostSlots());
    if (!isComplete) {
      progress.setAlarm(lastingAlarm(outcome.proof()).setAnswered(outcome.isSettled()));
    }
    log.add(progress.setFenceMade(queue.mayHaveBeenOffered()).build(), () -> {});
  }

  /**
   * One that only a comparison ends. What is queued again heals the newest losses, so that a later
   * rewind might find nothing amiss once the older updates are no longer kept.
   */
  private RestoreAlarm.Builder lastingAlarm(Optional<RestoreAlarm> proof) {
    Witness unnamed =
        Witness.newBuilder().setToken(Math.max(1, queue.trims().last().getToken())).build();
    RestoreAlarm.Builder raised =
        proof.map(RestoreAlarm::toBuilder).orElse(RestoreAlarm.newBuilder().setLost(unnamed));
    raised.setNoticedMs(ports.wallClock().getAsLong());
    return queue
        .witnesses()
        .alarm()
        .filter(it -> proof.isEmpty() || Witnesses.standsForLoss(it))
        .map(RestoreAlarm::toBuilder)
        .orElse(raised)
        .setEarlier(Witness.getDefaultInstance());
  }

  /** Adopted rows leave no token, and neither does all that an alarm may stand for. */
  private boolean isComplete(Search.Outcome outcome) {
    Optional<Witness> lost = queue.witnesses().alarm().map(Witnesses::firstLostUnder);
    return outcome.lack().getComplete()
        && lost.filter(it -> queue.database().getImporting() || it.getEntity().isEmpty()).isEmpty();
  }

  private RewindStep.Builder step() {
    return RewindStep.newBuilder().setId(rewind.getId());
  }

  private Progress.Builder record(RewindStep.Builder step) {
    return Progress.newBuilder().setDatabase(queue.database().getId()).setRewind(step);
  }
}
