package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.Problem;
import io.fencepost.node.routing.Router;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.node.status.EntityVersions;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.ComparisonGrpc;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.InspectRequest;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ShardLeader;
import io.grpc.Status;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * How far one entity's updates have got, and another try for parked ones. A key goes in the query,
 * which unlike a path can carry any.
 */
final class DeliveryPages {
  private static final String ENTITY = "entity";
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private DeliveryPages() {}

  static CompletableFuture<HttpResponse> versions(Router router, ServiceRequestContext context) {
    String entity =
        entityIn(context)
            .orElseThrow(
                () -> Problem.of(Code.INVALID, "Name the entity, as in ?entity=patient%2F42."));
    ShardLeader owner = router.ownerOf(KeyHash.of(entity));
    InspectRequest request = InspectRequest.newBuilder().setEntity(entity).build();
    return router
        .call(owner.getNode(), ComparisonGrpc.getInspectMethod(), request, TIMEOUT)
        .handle(
            (inspection, failure) -> {
              if (failure != null) {
                throw Status.fromThrowable(failure).getCode() == Status.Code.RESOURCE_EXHAUSTED
                    ? Problem.of(Code.BUSY, "Other look-ups are under way. Try again.")
                    : Problem.of(
                        Code.NO_QUORUM,
                        "No leader answered for shard %d, which has this entity. Try again."
                            .formatted(owner.getShard()));
              }
              return json(ClusterStatus.toJson(EntityVersions.of(entity, owner, inspection)));
            });
  }

  /** The shards that have a leader take it up even if others fail. To repeat it is harmless. */
  static CompletableFuture<HttpResponse> retry(Router router, ServiceRequestContext context) {
    String database = context.pathParams().getOrDefault("database", "");
    if (router.charter().getDatabasesList().stream()
        .noneMatch(it -> it.getName().equals(database))) {
      throw Problem.of(Code.UNKNOWN_DATABASE, "There is no such database. See /v1/status.");
    }
    Optional<String> entity = entityIn(context);
    QueueControl.Builder wish = QueueControl.newBuilder().setDatabase(database);
    entity.ifPresentOrElse(wish::setRetryEntity, () -> wish.setRetryParked(true));
    List<ShardLeader> owners =
        entity.map(it -> List.of(router.ownerOf(KeyHash.of(it)))).orElseGet(router::owners);
    CompletableFuture<?>[] answers =
        owners.stream()
            .map(owner -> tell(router, owner, wish.build()))
            .toArray(CompletableFuture[]::new);
    return CompletableFuture.allOf(answers)
        .handle(
            (all, failure) -> {
              if (failure != null) {
                throw Problem.of(
                    Code.OUTCOME_UNKNOWN,
                    "A shard's leader did not answer, so some updates may not have been offered again. Try again.");
              }
              return json("{}\n");
            });
  }

  private static CompletableFuture<?> tell(Router router, ShardLeader owner, QueueControl wish) {
    ControlRequest request =
        ControlRequest.newBuilder().setShard(owner.getShard()).setControl(wish).build();
    return router.call(owner.getNode(), AdminGrpc.getControlMethod(), request, TIMEOUT);
  }

  /** A misspelt name must not turn the retry of one entity into that of all. */
  private static Optional<String> entityIn(ServiceRequestContext context) {
    List<String> keys = context.queryParams(ENTITY);
    if (keys.size() > 1 || !Set.of(ENTITY).containsAll(context.queryParams().names())) {
      throw Problem.of(Code.INVALID, "The only parameter here is one entity.");
    }
    Optional<String> key = keys.stream().findFirst();
    int bytes = key.map(it -> it.getBytes(StandardCharsets.UTF_8).length).orElse(1);
    if (bytes == 0 || bytes > Limits.MAX_KEY_BYTES) {
      throw Problem.of(Code.INVALID, "A key has 1 to %d bytes.".formatted(Limits.MAX_KEY_BYTES));
    }
    return key;
  }

  private static HttpResponse json(String document) {
    return HttpResponse.of(HttpStatus.OK, MediaType.JSON, document);
  }
}
