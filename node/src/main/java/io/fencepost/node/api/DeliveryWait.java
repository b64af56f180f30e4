package io.fencepost.node.api;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import io.fencepost.core.base.Failures;
import io.fencepost.core.state.Formats;
import io.fencepost.node.http.Problem;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A write's {@code wait_for}. It is a request of its own that follows the write's answer, so it
 * goes on under the next leader, and nothing that happens meanwhile can put a saved write in doubt.
 */
final class DeliveryWait {
  private static final int MAX_QUOTED_NAME = 64;

  private final Request.Builder request;
  private final Stopwatch sinceSaved = Stopwatch.createUnstarted();

  /** Throws the {@link Problem} with it, since afterwards the write could not be refused. */
  DeliveryWait(Request write, Await await, Charter charter) {
    if (Formats.reachedBy(charter) < Formats.WAITING) {
      throw Problem.of(Failures.CANNOT_WAIT_YET);
    }
    for (String name : await.getWaitForList()) {
      if (charter.getDatabasesList().stream().noneMatch(it -> it.getName().equals(name))) {
        throw Problem.of(Failures.unknownDatabase(Ascii.truncate(name, MAX_QUOTED_NAME, "...")));
      }
    }
    request =
        Request.newBuilder().setId(write.getId()).setEntity(write.getEntity()).setAwait(await);
  }

  /**
   * @param mayWait otherwise it only looks
   */
  CompletableFuture<DeliveryReport> after(
      Saved saved, boolean mayWait, Function<Request, CompletableFuture<Response>> leader) {
    request.getAwaitBuilder().setVersion(saved.getVersion());
    sinceSaved.start();
    return ask(mayWait ? Limits.waitMillisOf(request.build()) : 0, leader);
  }

  private CompletableFuture<DeliveryReport> ask(
      int waitMillis, Function<Request, CompletableFuture<Response>> leader) {
    request.getAwaitBuilder().setWaitMs(leftOf(waitMillis));
    return leader
        .apply(request.build())
        .thenCompose(
            response ->
                response.getFailure().getCode() == Code.NO_QUORUM && leftOf(waitMillis) > 0
                    ? ask(waitMillis, leader)
                    : CompletableFuture.completedFuture(reportIn(response)));
  }

  private int leftOf(int waitMillis) {
    return (int) Math.max(0, waitMillis - sinceSaved.elapsed().toMillis());
  }

  /** Without a leader's word, no database is known to have the update. */
  private DeliveryReport reportIn(Response response) {
    if (response.hasDeliveries()) {
      return response.getDeliveries();
    }
    DeliveryReport.Builder timedOut = DeliveryReport.newBuilder();
    request
        .getAwait()
        .getWaitForList()
        .forEach(name -> timedOut.addDatabasesBuilder().setDatabase(name));
    return timedOut.build();
  }
}
