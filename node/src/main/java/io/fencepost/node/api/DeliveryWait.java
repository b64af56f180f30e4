package io.fencepost.node.api;

import com.google.common.base.Stopwatch;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A write's {@code wait_for}. It is a request of its own that follows the write's answer, so it
 * goes on under the next leader, and nothing that happens meanwhile can put a saved write in doubt.
 */
final class DeliveryWait {
  private final Request.Builder request;
  private final Stopwatch sinceSaved = Stopwatch.createUnstarted();

  DeliveryWait(Request write, Await await) {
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
    int waitMillis = mayWait ? Limits.waitMillisOf(request.build()) : 0;
    return ask(List.copyOf(request.getAwait().getWaitForList()), waitMillis, leader);
  }

  private CompletableFuture<DeliveryReport> ask(
      List<String> databases,
      int waitMillis,
      Function<Request, CompletableFuture<Response>> leader) {
    request.getAwaitBuilder().clearWaitFor().addAllWaitFor(databases).setWaitMs(leftOf(waitMillis));
    return leader
        .apply(request.build())
        .thenCompose(
            response -> {
              Code code = response.getFailure().getCode();
              if (code == Code.NO_QUORUM && leftOf(waitMillis) > 0) {
                return ask(databases, waitMillis, leader);
              }
              return databases.size() > 1 && (code == Code.UNKNOWN_DATABASE || code == Code.INVALID)
                  ? askSingly(databases, waitMillis, leader)
                  : CompletableFuture.completedFuture(reportIn(response, databases));
            });
  }

  /** One of them has been removed since the write was saved, which says nothing of the others. */
  private CompletableFuture<DeliveryReport> askSingly(
      List<String> databases,
      int waitMillis,
      Function<Request, CompletableFuture<Response>> leader) {
    CompletableFuture<DeliveryReport.Builder> all =
        CompletableFuture.completedFuture(DeliveryReport.newBuilder());
    for (String database : databases) {
      all =
          all.thenCompose(
              report -> ask(List.of(database), waitMillis, leader).thenApply(report::mergeFrom));
    }
    return all.thenApply(DeliveryReport.Builder::build);
  }

  private int leftOf(int waitMillis) {
    return (int) Math.max(0, waitMillis - sinceSaved.elapsed().toMillis());
  }

  /** Without a leader's word, no database is known to have the update. */
  private static DeliveryReport reportIn(Response response, List<String> databases) {
    if (response.hasDeliveries()) {
      return response.getDeliveries();
    }
    DeliveryReport.Builder timedOut = DeliveryReport.newBuilder();
    databases.forEach(name -> timedOut.addDatabasesBuilder().setDatabase(name));
    return timedOut.build();
  }
}
