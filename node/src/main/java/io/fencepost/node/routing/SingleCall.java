package io.fencepost.node.routing;

import io.fencepost.core.Caller;
import io.fencepost.protocol.Response;
import java.util.concurrent.CompletableFuture;

/** The caller of one request. It is gone once its future is cancelled or timed out. */
record SingleCall(String name, CompletableFuture<Response> response) implements Caller {
  @Override
  public void answer(Response answer) {
    response.complete(answer);
  }

  @Override
  public boolean isGone() {
    return response.isCompletedExceptionally();
  }
}
