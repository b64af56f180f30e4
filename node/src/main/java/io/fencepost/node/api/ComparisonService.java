package io.fencepost.node.api;

import com.google.common.base.Throwables;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.Unanswerable;
import io.fencepost.node.compare.Comparer;
import io.fencepost.node.compare.Leader;
import io.fencepost.node.compare.Refused;
import io.fencepost.node.kept.LostUpdateSearch;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.ComparisonGrpc;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.FindUnknownRequest;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.InspectRequest;
import io.fencepost.protocol.Inspection;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListLossesRequest;
import io.fencepost.protocol.LossPage;
import io.fencepost.protocol.LostUpdates;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconciledEntities;
import io.fencepost.protocol.RewindPreview;
import io.fencepost.protocol.ShowLossesRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls behind the commands that compare and repair a database, and behind {@code
 * /v1/versions}.
 */
final class ComparisonService extends ComparisonGrpc.ComparisonImplBase {
  /** Each holds some megabytes, and may take one of a database's connections from its couriers. */
  private static final int MAX_CALLS = 4;

  /** A replica that was closed answers nothing, and must not keep a call's place for ever. */
  private static final long LONGEST_CALL_SECONDS = 60;

  private final Host host;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  ComparisonService(Host host) {
    this.host = host;
  }

  @Override
  public void compare(CompareRequest request, StreamObserver<ComparedPage> observer) {
    serve(request.getFrom().getHash(), comparer -> comparer.compare(request), observer);
  }

  @Override
  public void findUnknown(FindUnknownRequest request, StreamObserver<HeldRows> observer) {
    if (request.getRowsCount() == 0 || request.getRowsCount() > ImportService.PAGE_ROWS) {
      throw refusal(Status.INVALID_ARGUMENT, "Name 1 to " + ImportService.PAGE_ROWS + " rows.");
    }
    long hash = KeyHash.of(request.getRows(0).getEntity());
    serve(hash, comparer -> comparer.findUnknown(request), observer);
  }

  @Override
  public void reconcile(ReconcileRequest request, StreamObserver<ReconciledEntities> observer) {
    if (request.getEntitiesCount() == 0 || request.getEntitiesCount() > Comparer.MAX_RECONCILED) {
      throw refusal(Status.INVALID_ARGUMENT, "Name 1 to " + Comparer.MAX_RECONCILED + " entities.");
    }
    long hash = KeyHash.of(request.getEntities(0).getEntity());
    serve(hash, comparer -> comparer.reconcile(request), observer);
  }

  @Override
  public void listLosses(ListLossesRequest request, StreamObserver<LossPage> observer) {
    serve(request.getFromHash(), comparer -> comparer.losses(request), observer);
  }

  @Override
  public void previewRewind(PreviewRewindRequest request, StreamObserver<RewindPreview> observer) {
    serve(request.getFromHash(), comparer -> comparer.previewRewind(request), observer);
  }

  @Override
  public void showLosses(ShowLossesRequest request, StreamObserver<LostUpdates> observer) {
    if (request.getLossesCount() == 0 || request.getLossesCount() > Expectations.LOSSES_PER_PAGE) {
      throw refusal(
          Status.INVALID_ARGUMENT, "Name 1 to " + Expectations.LOSSES_PER_PAGE + " losses.");
    }
    Database database =
        host.identity().getCharter().getDatabasesList().stream()
            .filter(it -> it.getName().equals(request.getDatabase()))
            .findAny()
            .orElseThrow(() -> refusal(Status.FAILED_PRECONDITION, "There is no such database."));
    serve(
        KeyHash.of(request.getLosses(0).getEntity()),
        any ->
            host.router()
                .orElseThrow()
                .shards()
                .keptFiles()
                .sources()
                .thenCompose(all -> LostUpdateSearch.page(all, database.getId(), request)),
        observer);
  }

  @Override
  public void inspect(InspectRequest request, StreamObserver<Inspection> observer) {
    String entity = request.getEntity();
    serve(KeyHash.of(entity), comparer -> inspect(comparer, entity), observer);
  }

  private CompletableFuture<Inspection> inspect(Comparer comparer, String entity) {
    CompletableFuture<Inspection.Builder> all =
        CompletableFuture.completedFuture(Inspection.newBuilder());
    for (Database database : host.identity().getCharter().getDatabasesList()) {
      all =
          all.thenCombine(
              comparer.inspect(database.getName(), entity),
              (others, part) -> part.map(others::addParts).orElse(others));
    }
    return all.thenApply(Inspection.Builder::build);
  }

  private <T> void serve(
      long keyHash, Function<Comparer, CompletableFuture<T>> call, StreamObserver<T> observer) {
    Leader leader =
        host.router()
            .flatMap(router -> router.shards().leaderOf(keyHash))
            .orElseThrow(() -> statusOf(Unanswerable.notLeader()));
    if (!calls.tryAcquire()) {
      throw refusal(Status.RESOURCE_EXHAUSTED, "This node is busy with other comparisons.");
    }
    Executor worker = ServiceRequestContext.current().blockingTaskExecutor().withoutContext();
    AdminService.reply(
        observer,
        call.apply(new Comparer(leader, worker))
            .orTimeout(LONGEST_CALL_SECONDS, TimeUnit.SECONDS)
            .whenComplete((answer, failure) -> calls.release())
            .exceptionally(
                failure -> {
                  throw statusOf(failure);
                }));
  }

  private static StatusRuntimeException statusOf(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof Unanswerable) {
      return refusal(Status.UNAVAILABLE, cause.getMessage());
    }
    if (cause instanceof Refused) {
      return refusal(Status.FAILED_PRECONDITION, cause.getMessage());
    }
    String why = cause instanceof TimeoutException ? "no answer in time" : cause.getMessage();
    return refusal(Status.UNAVAILABLE, "The database did not answer: " + why);
  }

  private static StatusRuntimeException refusal(Status status, @Nullable String why) {
    return status.withDescription(why).asRuntimeException();
  }
}
