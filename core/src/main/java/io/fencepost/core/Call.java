package io.fencepost.core;

import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;

/**
 * A request that has passed {@link RequestCheck}, and whom to answer.
 *
 * @param digest sums up a commit's or a patch's content; 0 for other requests
 */
public record Call(Request request, Caller caller, long digest) {
  /** Does the hashing, so call it before the request reaches the shard's thread. */
  public static Call of(Request request, Caller caller) {
    return new Call(request, caller, Digest.of(request));
  }

  public String entity() {
    return request.getEntity();
  }

  public void answer(Response.Builder response) {
    caller.answer(response.setId(request.getId()).build());
  }

  public void fail(Failure failure) {
    answer(Response.newBuilder().setFailure(failure));
  }
}
