package io.fencepost.node.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.core.base.Failures;
import io.fencepost.node.routing.Router;
import io.fencepost.node.shard.KeptRequests;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.RequestForms;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The Coordinator service's single calls. Its stream is {@link GrpcExchange}. */
final class CoordinatorService {
  private final Host host;
  private final Set<CompletableFuture<Response>> unanswered = ConcurrentHashMap.newKeySet();

  CoordinatorService(Host host) {
    this.host = host;
  }

  ServerServiceDefinition definition() {
    return ServerServiceDefinition.builder(CoordinatorGrpc.SERVICE_NAME)
        .addMethod(CoordinatorGrpc.getCallMethod(), ServerCalls.asyncUnaryCall(this::call))
        .addMethod(CoordinatorGrpc.getDescribeMethod(), ServerCalls.asyncUnaryCall(this::describe))
        .build();
  }

  static Response notAMember(Request request) {
    return failure(request, Code.NOT_LEADER, Host.NOT_A_MEMBER);
  }

  /** Each caller is told no more than if the connection had broken. */
  void dropAll() {
    Status dropped = Status.UNAVAILABLE.withDescription("This node is sick. Try another.");
    unanswered.forEach(answer -> answer.completeExceptionally(dropped.asException()));
  }

  private void call(Request sent, StreamObserver<Response> observer) {
    ServiceRequestContext context = ServiceRequestContext.current();
    Request request = Senders.stampUnlessPassedOn(RequestForms.received(sent), Senders.of(context));
    // Callers hang up on a waiting lock as a matter of course.
    context.setShouldReportUnloggedExceptions(false);
    Ticket ticket = Ticket.of(context);
    // Even if it is refused, so that a caller who floods the node with lists is dropped.
    ticket.add(KeptRequests.overheadOf(request), Admission.mayWait(request));
    CompletableFuture<Response> answer = submit(request, ticket, ApiServer.callerName(context));
    ((ServerCallStreamObserver<Response>) observer).setOnCancelHandler(() -> answer.cancel(false));
    unanswered.add(answer);
    answer.whenCompleteAsync(
        (response, failure) -> {
          unanswered.remove(answer);
          if (failure != null) {
            if (!answer.isCancelled()) {
              observer.onError(failure);
            }
            return;
          }
          observer.onNext(response);
          observer.onCompleted();
        },
        context.eventLoop());
  }

  private CompletableFuture<Response> submit(Request request, Ticket ticket, String callerName) {
    Optional<Router> router = host.router();
    if (router.isEmpty()) {
      return CompletableFuture.completedFuture(notAMember(request));
    }
    if (request.hasCancel() && request.getPassedOnFor().isEmpty()) {
      return CompletableFuture.completedFuture(
          failure(request, Code.INVALID, "Cancel is for streams. Cancel the call itself instead."));
    }
    if (!ticket.tryAdd(request.getSerializedSize(), Admission.mayWait(request))) {
      return CompletableFuture.completedFuture(failure(request, Admission.BUSY));
    }
    ticket.giveBackRoomToInflate();
    if (!ticket.tryWaitFor(RequestForms.waitedForBy(request))) {
      return CompletableFuture.completedFuture(failure(request, WaitingRoom.FULL));
    }
    return router.get().submitOrPassOn(request, callerName, ticket);
  }

  private void describe(DescribeRequest request, StreamObserver<ClusterMap> observer) {
    Optional<Router> router = host.router();
    if (router.isEmpty()) {
      observer.onError(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER).asException());
      return;
    }
    observer.onNext(router.get().describe(request));
    observer.onCompleted();
  }

  private static Response failure(Request request, Failure failure) {
    return Response.newBuilder().setId(request.getId()).setFailure(failure).build();
  }

  private static Response failure(Request request, Code code, String detail) {
    return failure(request, Failures.ofThisCopy(code, detail));
  }
}
