package io.fencepost.node.routing;

import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.function.Consumer;

/** The memory in which one call's answer waits for its caller. */
public interface AnswerRoom {
  AnswerRoom ENDLESS = answer -> true;

  /** Asked on the thread that brings the answer, so that no answer is queued uncounted. */
  boolean tryHold(Response answer);

  /**
   * The answer, or a small failure that is as true if it does not fit.
   *
   * @param leader gets the release of a grant that nobody will hear of
   */
  default Response fit(String entity, Response answer, Consumer<Request> leader) {
    if (answer.hasFailure() || tryHold(answer)) {
      return answer;
    }
    Response.Builder standIn = Response.newBuilder().setId(answer.getId());
    if (answer.hasGranted()) {
      leader.accept(PassedOnLocks.releaseOf(entity, answer));
    } else if (!answer.hasRecord() && !answer.hasDeliveries()) {
      return standIn
          .setFailure(
              Failures.ofThisCopy(
                  Code.OUTCOME_UNKNOWN,
                  "This node has no memory to spare for the answer. Send the same request again."))
          .build();
    }
    return standIn
        .setFailure(Failures.busy("This node has no memory to spare for the record."))
        .build();
  }
}
