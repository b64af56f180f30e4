package io.fencepost.node.routing;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import java.util.List;
import java.util.Optional;

/**
 * The copies of one request that a node sends on its caller's behalf, and what their answers add up
 * to. Once one copy of a write may have been saved, only the leader's word for good settles it.
 */
final class Copies {
  /** With some slack. A leader that kept a read for longer was not waiting for a row. */
  private static final long LONGEST_ROW_WAIT_MILLIS = 2_500;

  private final WriteIds writeIds;
  private final boolean identityIsOurs;

  private Request request;
  private boolean unknown;

  Copies(Request request, WriteIds writeIds) {
    this.request = request;
    this.writeIds = writeIds;
    this.identityIsOurs =
        request.hasPatch()
            && request.getPatch().getIdentityCase() == Patch.IdentityCase.IDENTITY_NOT_SET;
    if (identityIsOurs) {
      takeNewIdentity();
    }
  }

  /** The next copy, which waits for the lock only as long as the caller still would. */
  Request next(long elapsedMillis) {
    if (elapsedMillis == 0) {
      return request;
    }
    Request.Builder copy = request.toBuilder();
    int waitMillis = (int) Math.max(0, waitMillis() - elapsedMillis);
    if (request.hasLock()) {
      copy.getLockBuilder().setWaitMs(waitMillis);
    } else if (request.hasPatch()) {
      copy.getPatchBuilder().setWaitMs(waitMillis);
    } else if (request.hasAwait()) {
      copy.getAwaitBuilder().setWaitMs(waitMillis);
    }
    return copy.build();
  }

  /** How long the caller is willing to wait for the lock. */
  int waitMillis() {
    if (request.hasLock() || request.hasAwait()) {
      return Limits.waitMillisOf(request);
    }
    return request.hasPatch() ? Limits.DEFAULT_WAIT_MILLIS : 0;
  }

  /** A copy may have reached a leader, and no answer came back. */
  void lost() {
    unknown = request.hasCommit() || request.hasPatch();
  }

  /**
   * A leader that dies cannot say how long it has waited for rows. A read waits for no lock, so its
   * time there counts as that wait. Nobody can tell what a lock or a patch has waited for.
   */
  void brokeOffAfter(long millis, List<Database> databases) {
    if (!request.hasRead() || millis > LONGEST_ROW_WAIT_MILLIS) {
      return;
    }
    Request.Builder next = request.toBuilder().clearRowWaits();
    for (Database database : databases) {
      if (database.getImporting()) {
        int earlierMillis =
            request.getRowWaitsList().stream()
                .filter(wait -> wait.getDatabase() == database.getId())
                .mapToInt(RowWait::getWaitedMs)
                .sum();
        next.addRowWaitsBuilder()
            .setDatabase(database.getId())
            .setWaitedMs(earlierMillis + (int) millis);
      }
    }
    request = next.build();
  }

  /** The answer for the caller, or empty if another copy is worth sending. */
  Optional<Response> answered(Response response) {
    if (response.hasLogTimeMs()) {
      writeIds.observe(request.getEntity(), response.getLogTimeMs());
    }
    if (!response.hasFailure()) {
      return Optional.of(response);
    }
    Failure failure = response.getFailure();
    request = request.toBuilder().clearRowWaits().addAllRowWaits(failure.getRowWaitsList()).build();
    return switch (failure.getCode()) {
      case NOT_LEADER, NO_QUORUM -> Optional.empty();
      case OUTCOME_UNKNOWN -> {
        if (failure.getStaysUnknown() && callerCanRenew()) {
          Failure tooOld = failure.toBuilder().setCode(Code.TOO_OLD).clearStaysUnknown().build();
          yield Optional.of(response.toBuilder().setFailure(tooOld).build());
        }
        lost();
        yield failure.getStaysUnknown() ? Optional.of(response) : Optional.empty();
      }
      case TOO_OLD -> tooOld(response);
      default -> failure.getSettled() ? Optional.of(response) : refusedThisCopy(response);
    };
  }

  /** The answer for the caller when there is no more time to send copies. */
  Response givenUp() {
    if (!unknown) {
      return failure(
          Code.NO_QUORUM,
          "This node reaches no leader with a majority for that entity. Try another node, or again shortly.");
    }
    return failure(
        Code.OUTCOME_UNKNOWN,
        identityIsOurs
            ? "The patch may be saved, now or later, so a read that lacks it proves nothing. Sent again it may take effect twice. Give patches an Idempotency-Key, which makes that safe."
            : "The write may or may not be saved. Send the same request again to find out.");
  }

  /** Only the caller then knows whether it has sent an earlier copy. */
  private boolean callerCanRenew() {
    return MadeUpKeys.canBeRenewed(request.getPatch()) && !identityIsOurs && !unknown;
  }

  private Optional<Response> tooOld(Response response) {
    if (callerCanRenew()) {
      return Optional.of(response);
    }
    if (request.hasAwait()) {
      return Optional.of(failure(Code.OUTCOME_UNKNOWN, response.getFailure().getDetail()));
    }
    if (identityIsOurs && !unknown) {
      takeNewIdentity();
      return Optional.empty();
    }
    return Optional.of(
        failure(
            Code.OUTCOME_UNKNOWN,
            "The write is older than the oldest receipt, so nobody can tell whether it was saved. Look for its parts in the entity, and for its events in their database."));
  }

  private Optional<Response> refusedThisCopy(Response response) {
    if (unknown) {
      return Optional.empty();
    }
    // The caller may have sent this write before, and would take these codes as final.
    boolean callerMayRepeat = request.hasCommit() || (request.hasPatch() && !identityIsOurs);
    return switch (response.getFailure().getCode()) {
      case FENCED, LOCK_TIMEOUT, PRECONDITION_FAILED, BACKLOG_FULL ->
          Optional.of(
              callerMayRepeat ? failure(Code.BUSY, response.getFailure().getDetail()) : response);
      default -> Optional.of(response);
    };
  }

  private void takeNewIdentity() {
    request =
        request.toBuilder()
            .setPatch(request.getPatch().toBuilder().setWriteId(writeIds.next(request.getEntity())))
            .build();
  }

  private static Response failure(Code code, String detail) {
    return Response.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setDetail(detail))
        .build();
  }
}
