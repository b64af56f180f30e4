package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Update;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of {@code update}. It waits in {@link LocalWaiters}, and runs in a {@link Turn}. */
final class UpdateOperation extends Operation<Result> {
  private final Function<EntityRecord, ? extends CompletionStage<? extends Change>> function;
  private @Nullable Stage stage;
  private long number;
  private boolean alone;
  private boolean needsLock;
  private @Nullable UnknownPartException lacked;
  private @Nullable Backoff backoff;

  /** Where a caller is while it is in no line: in a {@link Turn}, or in a {@link Recheck}. */
  interface Stage {
    /** Lets a caller go whose time is up, and says what it must be told. */
    FencepostException withdraw(UpdateOperation caller);
  }

  /** What one run of the function gave: an update, nothing to write, or an exception. */
  record Proposal(@Nullable Update update, @Nullable Throwable thrown) {}

  UpdateOperation(
      Session session,
      String entity,
      Options options,
      Executor executor,
      Function<EntityRecord, ? extends CompletionStage<? extends Change>> function) {
    super(session, entity, options, executor);
    this.function = function;
  }

  @Override
  void begin() {
    number = session.lines().nextCallerNumber();
    session.lines().join(this);
  }

  @Override
  FencepostException withdraw() {
    FencepostException outcome = stage == null ? session.lines().leave(this) : stage.withdraw(this);
    if (lacked != null && outcome.isRefusal(Code.LOCK_TIMEOUT)) {
      outcome = new RefusedException(Code.BUSY, String.valueOf(lacked.getMessage()));
      outcome.initCause(lacked);
    }
    return outcome;
  }

  void setStage(@Nullable Stage stage) {
    this.stage = stage;
  }

  /**
   * Whether this call began only after a request had left. The answer to that request may then be
   * older than the call, by any amount: it may have waited in the network, or in the socket of a
   * frozen process.
   *
   * @param callersBegun how many callers this client had had when the request left
   */
  boolean beganAfter(long callersBegun) {
    return number > callersBegun;
  }

  /** Whether this caller's next turn must be its own, after it was slow or in a refused turn. */
  boolean runsAlone() {
    return alone;
  }

  /** Only while it is in no line. */
  void runAloneFromNowOn() {
    alone = true;
    lockFirstFromNowOn();
  }

  boolean worksAhead() {
    return !needsLock && !options.lockFirst() && options.lockAfterDelivery().isEmpty();
  }

  /** Only while it is in no line. Nobody gets a second preview, so nobody starves on them. */
  void lockFirstFromNowOn() {
    needsLock = true;
  }

  /** Whether that run of the function read or would write a part that its record did not know. */
  boolean lacksPart(EntityRecord record, Proposal proposal) {
    lacked = null;
    if (record.importingParts().isEmpty()) {
      return false;
    }
    if (proposal.thrown() instanceof UnknownPartException read && read.mayPass()) {
      lacked = read;
    }
    Update update = proposal.update();
    if (update != null) {
      Stream.concat(
              update.getPartsList().stream().map(Part::getDatabase),
              update.getEventsList().stream().map(Event::getDatabase))
          .filter(record.importingParts()::contains)
          .forEach(database -> lacked = UnknownPartException.importing(List.of(database)));
    }
    return lacked != null;
  }

  long nextPauseNanos() {
    if (backoff == null) {
      backoff = new Backoff();
    }
    return backoff.nextNanos(session.loop().random());
  }

  /** Runs the function on the executor, and hands its proposal back on the loop. */
  void run(EntityRecord record, Consumer<Proposal> onLoop) {
    Consumer<Proposal> reply = proposal -> session.post(() -> onLoop.accept(proposal));
    try {
      executor.execute(() -> apply(record, reply));
    } catch (RejectedExecutionException e) {
      reply.accept(new Proposal(null, e));
    }
  }

  private void apply(EntityRecord record, Consumer<Proposal> reply) {
    if (future().isDone()) {
      // The application has cancelled the future, or has been told of a timeout.
      reply.accept(new Proposal(null, null));
      return;
    }
    try {
      function
          .apply(record)
          .whenComplete((change, thrown) -> reply.accept(propose(change, thrown)));
    } catch (Throwable thrown) {
      reply.accept(new Proposal(null, thrown));
    }
  }

  private static Proposal propose(@Nullable Change change, @Nullable Throwable thrown) {
    if (thrown != null) {
      boolean wrapped = thrown instanceof CompletionException && thrown.getCause() != null;
      return new Proposal(null, wrapped ? thrown.getCause() : thrown);
    }
    if (change == null) {
      return new Proposal(
          null, new NullPointerException("The function gave null. Return Change.none()."));
    }
    return new Proposal(Change.Parts.of(change), null);
  }
}
