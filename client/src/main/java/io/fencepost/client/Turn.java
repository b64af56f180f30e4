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
 */
final class Turn {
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

  private final Lines lines;
  private final Tenure tenure;
  private final long firstToken;
  private final Timers.Timer nextTick;
  private final Deque<Caller> notStarted;
  private final List<Done> awaitingCommit = new ArrayList<>(1);
  private final List<Update> updates = new ArrayList<>(1);
  private EntityRecord record;
  private long bytes;
  private @Nullable Caller running;
  private int ticks;
  private boolean committing;

  private record Done(Caller caller, Result result, @Nullable Throwable thrown) {
    void report() {
      if (thrown == null) {
        caller.succeed(result);
      } else {
        caller.fail(thrown);
      }
    }
  }

  Turn(Router router, Lines lines, Granted granted, Deque<Caller> callers) {
    this.lines = lines;
    tenure = new Tenure(router, callers.getFirst().entity, granted);
    firstToken = granted.getToken();
    record = EntityRecord.of(granted.getRecord());
    notStarted = callers;
    nextTick = router.timers().create(this::tick);
  }

  static RefusedException unfinished() {
    return new RefusedException(
        Code.LOCK_TIMEOUT, "The update did not finish in time. Try again, or wait longer.");
  }

  void start() {
    notStarted.forEach(caller -> caller.setTurn(this));
    if (notStarted.getFirst().options.autoRenew()) {
      tenure.keepRenewing(this::end);
    }
    if (notStarted.size() > 1) {
      nextTick.setAfter(TICK_NANOS);
    }
    run(notStarted.removeFirst());
  }

  /** Lets a caller go whose time is up, and says what it must be told. */
  FencepostException withdraw(Caller caller) {
    if (caller.equals(running)) {
      running = null;
      proceed();
      return unfinished();
    }
    if (notStarted.remove(caller)) {
      return unfinished();
    }
    boolean wrote =
        awaitingCommit.stream().anyMatch(done -> done.caller == caller && done.result.changed());
    awaitingCommit.removeIf(done -> done.caller == caller);
    if (committing && awaitingCommit.isEmpty()) {
      FencepostException outcome = tenure.abandonCommit();
      return wrote ? outcome : unfinished();
    }
    // Later updates build on this one, so it stays in the commit.
    return wrote
        ? new UnknownOutcomeException("It shares a commit that was not settled in time.")
        : unfinished();
  }

  private void run(Caller caller) {
    running = caller;
    caller.run(record, proposal -> proposed(caller, proposal));
  }

  private void proposed(Caller caller, Caller.Proposal proposal) {
    if (!caller.equals(running)) {
      // The turn went on without it. It queues only now, so that its runs never overlap.
      lines.rejoin(List.of(caller));
      return;
    }
    running = null;
    boolean changed = !proposal.parts().isEmpty();
    long version = changed ? add(proposal) : record.version();
    Done done = new Done(caller, new Result(version, changed), proposal.thrown());
    if (updates.isEmpty()) {
      // It saw nothing but saved updates, and wrote nothing.
      done.report();
    } else {
      awaitingCommit.add(done);
    }
    proceed();
  }

  private long add(Caller.Proposal proposal) {
    long token = firstToken + updates.size();
    Update update = Update.newBuilder().addAllParts(proposal.parts()).build();
    updates.add(update);
    bytes += update.getSerializedSize();
    if (!notStarted.isEmpty()) {
      record = record.after(token, proposal.parts());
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
    } else if (!updates.isEmpty()) {
      end();
    }
  }

  private void end() {
    nextTick.cancel();
    if (running != null) {
      running.runAloneFromNowOn();
      running.setTurn(null);
      running = null;
    }
    if (awaitingCommit.isEmpty()) {
      tenure.release();
    } else {
      committing = true;
      tenure.commit(updates, () -> awaitingCommit.forEach(Done::report), this::failed);
    }
    sendBackNotStarted();
  }

  private void sendBackNotStarted() {
    if (!notStarted.isEmpty()) {
      List<Caller> callers = List.copyOf(notStarted);
      notStarted.clear();
      lines.rejoin(callers);
    }
  }

  private void failed(FencepostException failure) {
    // Running singly costs each caller a whole round of the leader's queue, so it is only for
    // finding out which update was at fault.
    boolean blameless = failure.isRefusal(Code.FENCED) || failure.isRefusal(Code.BUSY);
    boolean unknown = failure instanceof UnknownOutcomeException;
    List<Caller> again = new ArrayList<>();
    for (Done done : awaitingCommit) {
      if (blameless || !done.result.changed()) {
        again.add(done.caller);
      } else if (unknown || updates.size() == 1) {
        done.caller.fail(failure);
      } else {
        done.caller.runAloneFromNowOn();
        again.add(done.caller);
      }
    }
    lines.rejoin(again);
  }
}
