package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Callers running back to back under one grant, and the one commit that carries their updates.
 *
 * <p>Each caller sees the record as the earlier ones changed it. What it decides therefore stands
 * only if the commit is saved, even if it decided to write nothing or to throw.
 *
 * <p>The grant's record was the latest at some moment after the Lock left. For a caller that began
 * later still, that is not enough. Its answer too waits for the commit, which is saved only if the
 * record is still the latest, or for a {@link Recheck} if the turn has nothing to commit. A preview
 * vouches for nothing, so under one that goes for every caller.
 */
final class Turn implements UpdateOperation.Stage {
  /**
   * A turn's time is counted in ticks, each from the moment that the last was noticed. So a pause
   * of the whole process costs one tick, and does not send quick callers to the back of a long
   * queue.
   */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** No caller starts after this many. One tick later, the updates that are ready go alone. */
  static final int TICKS_TO_START = 2;

  /** No caller starts once the commit is this large. */
  static final int FULL_BYTES = 1 << 20;

  private final ShardRouter router;
  private final LocalWaiters lines;
  private final long begunBeforeLock;
  private final Lease tenure;
  private final long firstToken;
  private final Timers.Timer nextTick;
  private final Deque<UpdateOperation> notStarted;
  private final List<Answer> awaitingCommit = new ArrayList<>(1);
  private final List<Update> updates = new ArrayList<>(1);
  private EntityRecord record;
  private long bytes;
  private @Nullable UpdateOperation running;
  private int ticks;
  private boolean committing;

  Turn(
      ShardRouter router,
      LocalWaiters lines,
      Granted granted,
      long begunBeforeLock,
      Deque<UpdateOperation> callers) {
    this.router = router;
    this.lines = lines;
    this.begunBeforeLock = begunBeforeLock;
    tenure =
        new Lease(router, callers.getFirst().entity, callers.getFirst().options.actor(), granted);
    firstToken = granted.getToken();
    record = EntityRecord.of(granted);
    notStarted = callers;
    nextTick = router.timers().create(this::tick);
  }

  static RefusedException unfinished() {
    return new RefusedException(
        Code.LOCK_TIMEOUT, "The update did not finish in time. Try again, or wait longer.");
  }

  void start() {
    notStarted.forEach(caller -> caller.setStage(this));
    if (notStarted.getFirst().options.autoRenew()) {
      tenure.keepRenewing(this::end);
    }
    if (notStarted.size() > 1) {
      nextTick.setAfter(TICK_NANOS);
    }
    run(notStarted.removeFirst());
  }

  @Override
  public FencepostException withdraw(UpdateOperation caller) {
    if (caller.equals(running)) {
      running = null;
      proceed();
      return unfinished();
    }
    if (notStarted.remove(caller)) {
      return unfinished();
    }
    boolean wrote =
        awaitingCommit.stream()
            .anyMatch(answer -> answer.caller() == caller && answer.result().changed());
    awaitingCommit.removeIf(answer -> answer.caller() == caller);
    if (committing && awaitingCommit.isEmpty()) {
      FencepostException outcome = tenure.abandonCommit();
      return wrote ? outcome : unfinished();
    }
    // Later updates build on this one, so it stays in the commit.
    return wrote
        ? new UnknownOutcomeException("It shares a commit that was not settled in time.")
        : unfinished();
  }

  private void run(UpdateOperation caller) {
    running = caller;
    caller.lockFirstFromNowOn();
    caller.run(record, proposal -> proposed(caller, proposal));
  }

  private void proposed(UpdateOperation caller, UpdateOperation.Proposal proposal) {
    if (!caller.equals(running)) {
      // The turn went on without it. It queues only now, so that its runs never overlap.
      lines.rejoin(List.of(caller));
      return;
    }
    running = null;
    if (caller.lacksPart(record, proposal)) {
      Postponement.begin(router, lines, caller);
      proceed();
      return;
    }
    Update update = proposal.update();
    boolean changed = update != null;
    long version = update == null ? record.version() : add(update);
    Answer answer = new Answer(caller, new Result(version, changed), proposal.thrown());
    if (updates.isEmpty() && vouchesFor(caller)) {
      answer.report();
    } else {
      awaitingCommit.add(answer);
    }
    proceed();
  }

  /** Whether the granted record is known to have been the latest at some moment of that call. */
  private boolean vouchesFor(UpdateOperation caller) {
    return !record.isPreview() && !caller.beganAfter(begunBeforeLock);
  }

  private long add(Update update) {
    long token = firstToken + updates.size();
    updates.add(update);
    bytes += update.getSerializedSize();
    if (!notStarted.isEmpty()) {
      record = record.after(token, update.getPartsList());
    }
    return token;
  }

  private void proceed() {
    // Functions that run on the loop itself would keep its timers from firing.
    if (!notStarted.isEmpty() && nextTick.isDue()) {
      tick();
    }
    if (notStarted.isEmpty() || bytes >= FULL_BYTES) {
      end();
    } else {
      run(notStarted.removeFirst());
    }
  }

  private void tick() {
    ticks++;
    if (ticks == TICKS_TO_START) {
      sendBackNotStarted();
    }
    if (ticks <= TICKS_TO_START) {
      nextTick.setAfter(TICK_NANOS);
    } else if (updates.isEmpty()) {
      recheck();
    } else {
      end();
    }
  }

  private void end() {
    nextTick.cancel();
    if (running != null) {
      running.runAloneFromNowOn();
      running.setStage(null);
      running = null;
    }
    if (updates.isEmpty()) {
      // The read goes ahead of the release, and so nearly always ahead of the next holder's commit.
      recheck();
    }
    if (awaitingCommit.isEmpty()) {
      tenure.release();
    } else {
      committing = true;
      tenure.commit(updates, () -> awaitingCommit.forEach(Answer::report), this::failed);
    }
    sendBackNotStarted();
  }

  /** For those who would wait in vain, or behind a slow caller, since nobody has written yet. */
  private void recheck() {
    if (!awaitingCommit.isEmpty()) {
      new Recheck(router, lines, record, awaitingCommit).start();
      awaitingCommit.clear();
    }
  }

  private void sendBackNotStarted() {
    if (!notStarted.isEmpty()) {
      List<UpdateOperation> callers = List.copyOf(notStarted);
      notStarted.clear();
      lines.rejoin(callers);
    }
  }

  private void failed(FencepostException failure) {
    // Running singly costs each caller a whole round of the leader's queue, so it is only for
    // finding out which update was at fault.
    boolean blameless = failure.isRefusal(Code.FENCED) || failure.isRefusal(Code.BUSY);
    boolean unknown = failure instanceof UnknownOutcomeException;
    List<UpdateOperation> again = new ArrayList<>();
    for (Answer answer : awaitingCommit) {
      if (blameless || !answer.result().changed()) {
        again.add(answer.caller());
      } else if (unknown || (updates.size() == 1 && vouchesFor(answer.caller()))) {
        answer.caller().fail(failure);
      } else {
        // The fault may be another update's, or that of a record from before this call: what a
        // commit holds can be refused without a look at its token.
        answer.caller().runAloneFromNowOn();
        again.add(answer.caller());
      }
    }
    lines.rejoin(again);
  }
}
