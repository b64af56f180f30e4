package io.fencepost.node.routing;

import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The caller of one request. It is gone once its future is cancelled or timed out. */
final class SingleCall implements Caller {
  private record Awaited(UnaryOperator<Response> fit, CompletableFuture<Response> response) {}

  private final String name;
  private final Consumer<Response> release;

  /** Null once answered, since a shard keeps a whole round's callers until it has answered all. */
  private volatile @Nullable Awaited awaited;

  /**
   * @param release gets a grant that came just as the caller went
   */
  SingleCall(
      String name,
      UnaryOperator<Response> fit,
      CompletableFuture<Response> response,
      Consumer<Response> release) {
    this.release = release;
    this.name = name;
    awaited = new Awaited(fit, response);
  }

  @Override
  public void answer(Response answer) {
    Awaited now = awaited;
    if (now != null && now.response.complete(now.fit.apply(answer))) {
      awaited = null;
    }
    if (answer.hasGranted() && isGone()) {
      release.accept(answer);
    }
  }

  @Override
  public boolean isGone() {
    Awaited now = awaited;
    return now != null && now.response.isCompletedExceptionally();
  }

  @Override
  public String name() {
    return name;
  }
}
