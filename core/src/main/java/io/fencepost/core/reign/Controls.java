package io.fencepost.core.reign;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.fencepost.core.base.Failures;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.EarlierOffers;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Resumption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Logs operators' wishes for apply queues. Each calls back with why it failed, if it did. */
final class Controls {
  private static final int MAX_STATEMENT_CHARS = 1_000;

  /** Enough to clear an alarm of each of the most shards that there can be. */
  private static final int MAX_BYTES = 1 << 20;

  private record Pause(ApplyQueue queue, Consumer<Optional<Failure>> done) {}

  private final Context context;
  private final Function<ApplyQueue, Courier> couriers;

  /** Logged, but not answered until the batches that were under way are back. */
  private final List<Pause> pauses = new ArrayList<>();

  /** The names of the databases whose resumption is proposed, but not yet replayed. */
  private final List<String> resuming = new ArrayList<>();

  /** Those who wait to give an update up until a try of it is back. */
  private final List<Consumer<Optional<Failure>>> givingUp = new ArrayList<>();

  Controls(Context context, Function<ApplyQueue, Courier> couriers) {
    this.context = context;
    this.couriers = couriers;
  }

  void answerPauses() {
    for (Pause pause : List.copyOf(pauses)) {
      if (!pause.queue().isPaused() || !couriers.apply(pause.queue()).isOffering()) {
        pauses.remove(pause);
        pause.done().accept(Optional.empty());
      }
    }
  }

  boolean isResuming(String database) {
    return resuming.contains(database);
  }

  void end() {
    pauses.forEach(pause -> pause.done().accept(Optional.of(Failures.OUTCOME_UNKNOWN)));
    pauses.clear();
    givingUp.forEach(done -> done.accept(Optional.of(Failures.NOT_LEADER)));
    givingUp.clear();
  }

  void control(QueueControl wish, Consumer<Optional<Failure>> done) {
    QueueControl control =
        wish.toBuilder()
            .clearForgottenLosses()
            .addAllAcceptedLosses(wish.getForgottenLossesList())
            .build();
    ApplyQueue queue = context.state().queues().named(control.getDatabase());
    if (queue == null) {
      done.accept(Optional.of(Failures.unknownDatabase(control.getDatabase())));
    } else if (control.getSerializedSize() > MAX_BYTES) {
      done.accept(refusal(Code.TOO_LARGE, "The command is over 1 MiB."));
    } else if (!control.getUnknownFields().asMap().isEmpty()) {
      // Newer replicas would carry it out, and this one would not.
      done.accept(
          refusal(
              Code.INVALID, "The leader does not know that command. Upgrade all the nodes first."));
    } else if (context.proposals().isBehind()) {
      done.accept(Optional.of(Outcomes.LOG_FULL));
    } else if (!ownsEntityOf(control)) {
      done.accept(refusal(Code.NOT_LEADER, "Another shard owns this entity."));

    } else if (control.hasGiveUp()) {
      giveUp(queue, control.getGiveUp(), done);
    } else if (control.getPaused()) {
      propose(control, () -> await(new Pause(queue, done)), done);
    } else if (control.hasPaused()) {
      resume(withImportBegunAnew(control, queue), done);
    } else {
      couriers.apply(queue).repairs(control.getLossesList());
      propose(withItsReach(control, queue), () -> done.accept(Optional.empty()), done);
    }
  }

  /**
   * A restore may have brought back rows that an import has passed. Not at the pause itself, since
   * a page that is let in before that is replayed would still move the bookmark.
   */
  private QueueControl withImportBegunAnew(QueueControl resumption, ApplyQueue queue) {
    QueueControl both =
        resumption.toBuilder()
            .setImportBookmark(queue.bookmarkAfterPause(context.proposals().timeMillis()))
            .build();
    boolean wasInterrupted = queue.isPaused() && queue.database().getImporting();
    return wasInterrupted ? both : resumption;
  }

  private static QueueControl withItsReach(QueueControl control, ApplyQueue queue) {
    return EarlierOffers.areJudgedBy(control)
        ? control.toBuilder().setQueuedThrough(queue.earlierOffers().queuedThrough()).build()
        : control;
  }

  private void resume(QueueControl control, Consumer<Optional<Failure>> done) {
    resuming.add(control.getDatabase());
    Runnable replayed =
        () -> {
          resuming.remove(control.getDatabase());
          done.accept(Optional.empty());
        };
    propose(control, replayed, done);
  }

  private void await(Pause pause) {
    pauses.add(pause);
    answerPauses();
  }

  private boolean ownsEntityOf(QueueControl control) {
    return Streams.concat(
            Stream.of(
                control.getGiveUp().getEntity(),
                control.getLetBy().getEntity(),
                control.getRetryEntity()),
            control.getLossesList().stream().map(Loss::getEntity),
            control.getResumptionsList().stream().map(Resumption::getEntity),
            control.getDecisionsList().stream().map(Decision::getEntity))
        .allMatch(it -> it.isEmpty() || KeyHash.contains(context.state().range(), KeyHash.of(it)));
  }

  /**
   * Even a refusal goes through the log, since a deposed leader may not know that the update has
   * been given up. The same wish again succeeds, and changes nothing.
   */
  private void giveUp(ApplyQueue queue, GiveUp wish, Consumer<Optional<Failure>> done) {
    if (!isStated(wish.getBy()) || !isStated(wish.getReason())) {
      String why = "Say who gives the update up, and why, in at most %d characters each.";
      done.accept(refusal(Code.INVALID, why.formatted(MAX_STATEMENT_CHARS)));
    } else {
      givingUp.add(done);
      couriers
          .apply(queue)
          .betweenTries(wish.getEntity(), goOn -> logGiveUp(queue, wish, goOn, done));
    }
  }

  private void logGiveUp(
      ApplyQueue queue, GiveUp wish, Runnable replayed, Consumer<Optional<Failure>> done) {
    givingUp.remove(done);
    QueueControl.Builder control =
        QueueControl.newBuilder().setDatabase(queue.database().getName());
    long nowMillis = context.ports().wallClock().getAsLong();
    queue
        .rejection(wish.getEntity(), wish.getToken())
        .filter(any -> queue.resumptions().canSpare(wish.getEntity(), wish.getToken()))
        .map(
            chain ->
                wish.toBuilder()
                    .setUnsure(chain.getReason() == ParkedChain.Reason.UNDECIDED)
                    .setAtMs(nowMillis)
                    .setDatesData(true)
                    .setNotesLoss(true)
                    .setMessage(chain.getMessage()))
        .map(it -> it.setKeepsRow(queue.meetsRow(wish.getEntity(), wish.getToken())))
        .ifPresent(control::setGiveUp);
    propose(
        control.build(),
        () -> {
          replayed.run();
          done.accept(outcomeOf(wish, queue));
        },
        done);
  }

  private static Optional<Failure> outcomeOf(GiveUp wish, ApplyQueue queue) {
    if (queue.givenUp().contains(wish.getEntity(), wish.getToken())) {
      return Optional.empty();
    }
    if (!queue.resumptions().canSpare(wish.getEntity(), wish.getToken())) {
      return refusal(
          Code.INVALID,
          "Nothing was given up: that update is to restore a row that went back in time or was changed, and no part follows it directly. Commit a correction first, or if events wait behind it, give the part with `fencepost database reconcile %s ENTITY --value`."
              .formatted(queue.database().getName()));
    }
    String why =
        queue
            .backlog()
            .parkedChain(wish.getEntity())
            .map(Controls::describe)
            .orElse(
                "that entity is not parked. If it is HOLDING, first run `fencepost database let-by`");
    return refusal(
        Code.INVALID,
        "Nothing was given up: %s. See `fencepost database parked %s`."
            .formatted(why, queue.database().getName()));
  }

  private static String describe(ParkedChain chain) {
    return ApplyQueue.mayBeGivenUp(chain)
        ? "the %s update of that entity has token "
                .formatted(Ascii.toLowerCase(chain.getReason().name()))
            + chain.getToken()
        : "that entity is parked as " + chain.getReason() + ", and not for a rejection";
  }

  private void propose(QueueControl control, Runnable replayed, Consumer<Optional<Failure>> done) {
    context
        .proposals()
        .add(control, replayed, () -> done.accept(Optional.of(Failures.OUTCOME_UNKNOWN)));
  }

  private static boolean isStated(String text) {
    return !text.isBlank() && text.length() <= MAX_STATEMENT_CHARS;
  }

  private static Optional<Failure> refusal(Code code, String why) {
    return Optional.of(Failures.ofThisCopy(code, why));
  }
}
