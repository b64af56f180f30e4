package io.fencepost.client;

import io.fencepost.protocol.Part;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of {@code update}. It waits in {@link Lines}, and runs in a {@link Turn}. */
final class Caller extends Operation<Result> {
  private final Function<EntityRecord, ? extends CompletionStage<? extends Change>> function;
  private @Nullable Turn turn;
  private boolean alone;

  /** What one run of the function gave: parts to write, no parts, or an exception. */
  record Proposal(List<Part> parts, @Nullable Throwable thrown) {}

  Caller(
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
    session.lines().join(this);
  }

  @Override
  FencepostException withdraw() {
    return turn == null ? session.lines().leave(this) : turn.withdraw(this);
  }

  void setTurn(@Nullable Turn turn) {
    this.turn = turn;
  }

  /** Whether this caller's next turn must be its own, after it was slow or in a refused turn. */
  boolean runsAlone() {
    return alone;
  }

  void runAloneFromNowOn() {
    alone = true;
  }

  /** Runs the function on the executor, and hands its proposal back on the loop. */
  void run(EntityRecord record, Consumer<Proposal> onLoop) {
    Consumer<Proposal> reply = proposal -> session.post(() -> onLoop.accept(proposal));
    try {
      executor.execute(() -> apply(record, reply));
    } catch (RejectedExecutionException e) {
      reply.accept(new Proposal(List.of(), e));
    }
  }

  private void apply(EntityRecord record, Consumer<Proposal> reply) {
    if (future().isDone()) {
      // The application has cancelled the future, or has been told of a timeout.
      reply.accept(new Proposal(List.of(), null));
      return;
    }
    try {
      function
          .apply(record)
          .whenComplete((change, thrown) -> reply.accept(propose(change, thrown)));
    } catch (Throwable thrown) {
      reply.accept(new Proposal(List.of(), thrown));
    }
  }

  private static Proposal propose(@Nullable Change change, @Nullable Throwable thrown) {
    if (thrown != null) {
      boolean wrapped = thrown instanceof CompletionException && thrown.getCause() != null;
      return new Proposal(List.of(), wrapped ? thrown.getCause() : thrown);
    }
    if (change == null) {
      return new Proposal(
          List.of(), new NullPointerException("The function gave null. Return Change.none()."));
    }
    return new Proposal(Change.Parts.of(change), null);
  }
}
