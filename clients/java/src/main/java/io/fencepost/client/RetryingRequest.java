package io.fencepost.client;

import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.wire.RequestForms;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One request, sent as many times as it takes to get an answer that is final. This is the only
 * place that decides between refused and unknown.
 *
 * <p>A write is <em>in doubt</em> from the moment that one of its copies has a fate that the client
 * will never hear of. From then on only success or a settled failure ends it.
 */
final class RetryingRequest {
  /** Leaves room for the request's id. */
  private static final int MAX_REQUEST_BYTES = Limits.MAX_MESSAGE_BYTES - 64;

  /** For a call to be served by a node that is overloaded. */
  private static final long ENOUGH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Failure HELD_BACK =
      Failure.newBuilder()
          .setCode(Code.BUSY)
          .setDetail("The shard or the network to it is overloaded. Try again shortly.")
          .build();

  private final ShardRouter router;
  private final String entity;
  private final long hash;
  private final long number;
  private final Function<Route, Request.Builder> nextCopy;
  private final Consumer<Response> onSuccess;
  private final Consumer<FencepostException> onFailure;
  private Request.OperationCase kind = Request.OperationCase.OPERATION_NOT_SET;
  private List<String> waitsFor = List.of();
  private @Nullable Route route;
  private @Nullable Route copyRoute;
  private @Nullable Link copyLink;
  private long copyId;
  private long copySentNanos;
  private boolean inDoubt;
  private boolean ended;
  private @Nullable LongSupplier remainingNanos;
  private boolean wasHeld;
  private long heldSinceNanos;
  private @Nullable Pause pause;
  private @Nullable Hold hold;
  private @Nullable Failure lastFailure;

  private record Pause(Backoff backoff, Timers.Timer timer) {}

  /**
   * @param nextCopy makes the request, without its id and entity; for a write, always the same
   */
  RetryingRequest(
      ShardRouter router,
      String entity,
      Function<Route, Request.Builder> nextCopy,
      Consumer<Response> onSuccess,
      Consumer<FencepostException> onFailure) {
    this.router = router;
    this.entity = entity;
    hash = KeyHash.of(entity);
    number = router.nextCallNumber();
    this.nextCopy = nextCopy;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  static Request.Builder release(String entity, long token) {
    return Request.newBuilder().setEntity(entity).setRelease(Release.newBuilder().setToken(token));
  }

  String entity() {
    return entity;
  }

  long hash() {
    return hash;
  }

  /** A later call of this client has a higher one. */
  long number() {
    return number;
  }

  long sentNanos() {
    return copySentNanos;
  }

  /** Its key has passed to a child shard while a copy is out. */
  void belongTo(Route child) {
    route = child;
  }

  /** Marks a lock, a patch or a read, which an overloaded shard is spared until it has room. */
  RetryingRequest asNewWork(LongSupplier remainingNanos) {
    this.remainingNanos = remainingNanos;
    return this;
  }

  boolean isNewWork() {
    return remainingNanos != null;
  }

  /** A write in doubt does not, since its caller needs it settled. */
  boolean waitsForRoom() {
    return isNewWork() && !inDoubt;
  }

  List<String> waitsFor() {
    return waitsFor;
  }

  /** Its time counts from the first hold, however often it is refused and held again. */
  void heldBack() {
    lastFailure = HELD_BACK;
    if (!wasHeld) {
      wasHeld = true;
      heldSinceNanos = router.timers().nanos();
    }
  }

  void waitIn(Hold hold) {
    this.hold = hold;
  }

  void leaveHold() {
    if (hold != null) {
      hold.remove(this);
      hold = null;
    }
  }

  /**
   * Refuses it if it was held back for longer than it has left. Otherwise a long queue would send
   * nothing but calls that are about to time out. The queue after an outage is worth waiting out.
   *
   * @param othersWereLost if so, newer calls pass it, and it gives up sooner so that the queue ends
   */
  boolean refuseIfTooLate(boolean othersWereLost) {
    long heldNanos = (router.timers().nanos() - heldSinceNanos) * (othersWereLost ? 2 : 1);
    long neededNanos = route().recoversFromOutage() ? Math.min(heldNanos, ENOUGH_NANOS) : heldNanos;
    boolean tooLate =
        !inDoubt && remainingNanos != null && remainingNanos.getAsLong() < neededNanos;
    if (tooLate) {
      refuse(HELD_BACK);
    }
    return tooLate;
  }

  /** Sends the next copy as soon as there is a leader. */
  void dispatch() {
    if (ended) {
      return;
    }
    route = router.routeTo(hash);
    if (route == null) {
      router.awaitMap(this);
    } else {
      route.send(this);
    }
  }

  /** Stops trying. Neither callback runs after this. */
  void cancel() {
    forsakeCopy();
    end();
  }

  /** Cancels the call, and says how it stands. */
  FencepostException abandon() {
    FencepostException outcome = outcomeSoFar();
    cancel();
    return outcome;
  }

  /** What to tell a caller who gives up now, if no further copy will be sent on its behalf. */
  FencepostException outcomeSoFar() {
    boolean unanswered = copyLink != null;
    if (inDoubt || (unanswered && isWrite())) {
      return new UnknownOutcomeException(
          "No leader said which in time." + router.members().troubles());
    }
    if (unanswered && kind == Request.OperationCase.LOCK) {
      String also =
          waitsFor.isEmpty()
              ? ""
              : " It also waited for %s to apply the entity's updates. See `fencepost status` and `fencepost database lost`."
                  .formatted(String.join(" and ", waitsFor));
      return new RefusedException(
          Code.LOCK_TIMEOUT, "The lock was not granted in time. Try again, or wait longer." + also);
    }
    if (router.members().denyAccess()) {
      return new RefusedException(Code.FORBIDDEN, Access.DENIAL);
    }
    if (lastFailure != null && lastFailure.getCode() == Code.BUSY) {
      return new RefusedException(Code.BUSY, lastFailure.getDetail());
    }
    return new RefusedException(
        Code.NO_QUORUM,
        "No leader answered in time. See `fencepost status`." + router.members().troubles());
  }

  void sendOn(Link link) {
    Route route = route();
    Request.Builder request = nextCopy.apply(route).setEntity(entity);
    kind = request.getOperationCase();
    waitsFor = RequestForms.waitedForBy(request);
    if (isWrite() && request.build().getSerializedSize() > MAX_REQUEST_BYTES) {
      // Sending it would break the stream under every other call.
      fail(new RefusedException(Code.TOO_LARGE, "A record holds at most 8 MiB. Write less."));
      return;
    }
    if (lastFailure != null) {
      request.addAllRowWaits(lastFailure.getRowWaitsList());
    }
    request.setRepeat(copyRoute != null);
    copyRoute = route;
    copyLink = link;
    copySentNanos = router.timers().nanos();
    request.setTimed(link.restraint().transit.wouldJudge(copySentNanos));
    copyId = link.ask(request, response -> answered(link, response));
  }

  /** Stops listening for the answer to the copy that is out, if one is. */
  void forsakeCopy() {
    Link link = copyLink;
    if (link == null) {
      return;
    }
    copyLink = null;
    wasHeld = false;
    inDoubt |= isWrite();
    link.redirect(
        copyId,
        late -> {
          if (late.hasGranted()) {
            link.tell(release(entity, late.getGranted().getToken()));
          }
        });
    if (kind == Request.OperationCase.LOCK || kind == Request.OperationCase.AWAIT) {
      link.send(
          Request.newBuilder()
              .setId(copyId)
              .setEntity(entity)
              .setCancel(Cancel.getDefaultInstance()));
    }
  }

  private void answered(Link link, Response response) {
    copyLink = null;
    // What it has spent at a node that had room for it was no hold.
    wasHeld &= response.getFailure().getOverloaded();
    route().answered(link, this, response);
    if (response.hasFailure()) {
      failed(link, response.getFailure());
    } else {
      ended = true;
      onSuccess.accept(response);
    }
  }

  private void failed(Link link, Failure failure) {
    lastFailure = failure;
    Code code = failure.getCode();
    if (failure.getSettled() && isWrite()) {
      refuse(failure);
      return;
    }
    if (failure.getStaysUnknown()) {
      fail(new UnknownOutcomeException(failure.getDetail()));
      return;
    }
    switch (code) {
      case NOT_LEADER, NO_QUORUM -> findLeader(link, failure);
      case OUTCOME_UNKNOWN, CODE_UNSPECIFIED, UNRECOGNIZED -> {
        inDoubt |= isWrite();
        findLeader(link, failure);
      }
      case BUSY -> {
        if (failure.getOverloaded() && waitsForRoom()) {
          dispatch();
        } else if (!mayRepeatAlone(link)) {
          link.restraint().repeatWithinBudget(this);
        } else {
          retryLater();
        }
      }
      default -> {
        if (!inDoubt) {
          refuse(failure);
        } else if (code == Code.TOO_OLD) {
          fail(new UnknownOutcomeException("It is too old to have a receipt."));
        } else {
          retryLater();
        }
      }
    }
  }

  /** A copy that was meant for the parent of the key's shard says nothing against either leader. */
  private void findLeader(Link link, Failure failure) {
    router.learnShard(failure.getLeader());
    Route owner = router.routeTo(hash);
    if (owner != null && owner.equals(copyRoute)) {
      owner.distrust();
    }
    router.heard(link, failure.getLeader());
    dispatch();
  }

  private boolean mayRepeatAlone(Link link) {
    return (waitsFor.isEmpty() || !waitsForRoom())
        && (pause == null || link.restraint().quickRepeats.tryTake());
  }

  /** The trouble may be this entity's alone, so the rest of the shard does not wait with it. */
  private void retryLater() {
    if (pause == null) {
      pause = new Pause(new Backoff(), router.timers().create(this::dispatch));
    }
    pause.timer().setAfter(pause.backoff().nextNanos(router.timers().random()));
  }

  private void refuse(Failure failure) {
    fail(new RefusedException(failure.getCode(), RequestForms.explained(failure.getDetail())));
  }

  private void fail(FencepostException exception) {
    end();
    onFailure.accept(exception);
  }

  private void end() {
    ended = true;
    if (pause != null) {
      pause.timer().cancel();
    }
    leaveHold();
    if (route == null) {
      router.stopAwaitingMap(this);
    } else {
      route.remove(this);
    }
  }

  boolean isWrite() {
    return kind == Request.OperationCase.COMMIT || kind == Request.OperationCase.PATCH;
  }

  Route route() {
    return Objects.requireNonNull(route);
  }
}
