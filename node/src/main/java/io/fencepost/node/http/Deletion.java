package io.fencepost.node.http;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Update;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Deletes all of an entity's parts in one update. It locks and commits as its caller could, so
 * every rule and right of those applies.
 *
 * @param ifVersion from If-Match
 */
public record Deletion(Request lock, Optional<Long> ifVersion) {
  private static final int MOST_GRANTS = 3;

  public CompletableFuture<AggregatedHttpResponse> run(
      Function<Request, CompletableFuture<Response>> leader) {
    return attempt(leader, MOST_GRANTS)
        .thenApply(it -> EntityResponses.render(lock, it, DeliveryReport.getDefaultInstance()));
  }

  private CompletableFuture<Response> attempt(
      Function<Request, CompletableFuture<Response>> leader, int grantsLeft) {
    if (grantsLeft == 0) {
      return CompletableFuture.completedFuture(
          refusal(Code.BUSY, "The entity's leader keeps changing."));
    }
    return leader
        .apply(lock)
        .thenCompose(
            it ->
                it.hasGranted()
                    ? use(it.getGranted(), leader)
                    : CompletableFuture.completedFuture(it))
        .thenCompose(
            it ->
                it.getFailure().getCode() == Code.FENCED
                    ? attempt(leader, grantsLeft - 1)
                    : CompletableFuture.completedFuture(it));
  }

  private CompletableFuture<Response> use(
      Granted grant, Function<Request, CompletableFuture<Response>> leader) {
    Optional<Response> withoutWriting = answerWithoutWriting(grant.getRecord());
    Request release =
        lock.toBuilder().setRelease(Release.newBuilder().setToken(grant.getToken())).build();
    if (withoutWriting.isPresent()) {
      return leader.apply(release).thenApply(released -> withoutWriting.get());
    }
    Request.Builder commit = lock.toBuilder();
    Update.Builder update =
        commit.getCommitBuilder().setToken(grant.getToken()).addUpdatesBuilder();
    grant
        .getRecord()
        .getPartsList()
        .forEach(it -> update.addPartsBuilder().setDatabase(it.getDatabase()));
    return leader
        .apply(commit.build())
        .thenCompose(
            it ->
                it.hasSaved() || it.getFailure().getCode() == Code.OUTCOME_UNKNOWN
                    ? CompletableFuture.completedFuture(it)
                    : leader.apply(release).thenApply(released -> it));
  }

  private Optional<Response> answerWithoutWriting(EntityRecord record) {
    long version = record.getVersion();
    if (record.getUnknownPartsCount() > record.getHiddenPartsCount()) {
      return Optional.of(refusal(Code.BUSY, "A database that is importing may have a part."));
    } else if (ifVersion.filter(it -> it != version).isPresent()) {
      return Optional.of(
          refusal(Code.PRECONDITION_FAILED, "The entity's version was " + version + "."));
    } else if (version == 0) {
      return Optional.of(Response.newBuilder().setRecord(record).build());
    } else if (record.getHiddenPartsCount() > 0) {
      return Optional.of(
          refusal(
              Code.FORBIDDEN,
              "Your certificate may not read every part, and so cannot delete them all."));
    }
    return Optional.of(
            Response.newBuilder().setSaved(Saved.newBuilder().setVersion(version)).build())
        .filter(unchanged -> record.getPartsCount() == 0);
  }

  private static Response refusal(Code code, String detail) {
    return Response.newBuilder()
        .setFailure(Failures.ofThisCopy(code, detail + " Nothing was deleted."))
        .build();
  }
}
