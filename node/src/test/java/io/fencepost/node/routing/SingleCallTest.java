package io.fencepost.node.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Response;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A shard keeps all the callers of a round until it has answered the last. */
class SingleCallTest {
  private static final Response STAND_IN = Response.newBuilder().setId(2).build();
  private static final Response GRANT =
      Response.newBuilder().setGranted(Granted.newBuilder().setToken(7)).build();

  private final List<Response> released = new ArrayList<>();

  @Test
  void aGrantIsReleasedOnlyIfItsCallerHasGone() {
    CompletableFuture<Response> heard = new CompletableFuture<>();
    new SingleCall("stays", answer -> answer, heard, released::add).answer(GRANT);
    heard.cancel(false);
    assertThat(released).isEmpty();

    CompletableFuture<Response> unheard = new CompletableFuture<>();
    unheard.cancel(false);
    new SingleCall("goes", answer -> answer, unheard, released::add).answer(GRANT);
    assertThat(released).containsExactly(GRANT);
  }

  @Test
  void anAnswerThatDoesNotFitGoesNoFurtherThanTheShardsThread() {
    CompletableFuture<Response> heard = new CompletableFuture<>();
    new SingleCall("reader", answer -> STAND_IN, heard, released::add)
        .answer(Response.getDefaultInstance());

    assertThat(heard).isCompletedWithValue(STAND_IN);
  }

  @Test
  void aCallerThatHasBeenAnsweredDoesNotKeepItsAnswer() {
    SingleCall call =
        new SingleCall("reader", answer -> answer, new CompletableFuture<>(), released::add);
    WeakReference<Response> answer = answer(call);

    await("the answer is let go")
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              System.gc();
              return answer.refersTo(null);
            });
    assertThat(call.isGone()).isFalse();
  }

  private static WeakReference<Response> answer(SingleCall call) {
    Response answer = Response.newBuilder().setId(1).build();
    call.answer(answer);
    return new WeakReference<>(answer);
  }
}
