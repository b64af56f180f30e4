package io.fencepost.node.api;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.common.util.TimeoutMode;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.EntityCall;
import io.fencepost.node.http.EntityRequests;
import io.fencepost.node.http.EntityResponses;
import io.fencepost.node.http.Problem;
import io.fencepost.node.routing.AnswerRoom;
import io.fencepost.node.routing.Router;
import io.fencepost.node.shard.KeptRequests;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.RequestForms;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Everything under {@code /v1/entities}, for any entity of the cluster. */
final class EntityService implements HttpService {
  private final Host host;

  EntityService(Host host) {
    this.host = host;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest http) {
    Ticket ticket = Ticket.of(context);
    admit(context, 0);
    return HttpResponse.of(
        ticket
            .asItArrives(bytes -> admit(context, bytes))
            .aggregate(context.eventLoop())
            .thenApply(
                whole ->
                    EntityRequests.parse(
                        context.rawPath(), whole.headers(), whole.content().array()))
            .thenCompose(call -> relay(context, call))
            .thenApply(AggregatedHttpResponse::toHttpResponse));
  }

  private CompletableFuture<AggregatedHttpResponse> relay(
      ServiceRequestContext context, EntityCall call) {
    Request request = call.request();
    admit(context, KeptRequests.costOf(request));
    Ticket ticket = Ticket.of(context);
    if (!ticket.tryWaitFor(RequestForms.waitedForBy(request))) {
      throw Problem.of(WaitingRoom.FULL);
    }
    Router router = host.router().orElseThrow(() -> Problem.of(Code.NO_QUORUM, Host.NOT_A_MEMBER));
    // The relay bounds its own wait, and only it knows the outcome if that runs out.
    context.clearRequestTimeout();
    Optional<DeliveryWait> wait = call.onceSaved().map(it -> new DeliveryWait(request, it));
    return send(context, router, request, ticket)
        .thenCompose(
            response -> {
              CompletableFuture<DeliveryReport> deliveries =
                  wait.isPresent() && response.hasSaved()
                      ? wait.get()
                          .after(
                              response.getSaved(),
                              ticket.tryWaitFor(request.getThenWaitsForList()),
                              await -> send(context, router, await, AnswerRoom.ENDLESS))
                      : CompletableFuture.completedFuture(response.getDeliveries());
              return deliveries.thenApply(
                  report -> {
                    context.setRequestTimeout(TimeoutMode.SET_FROM_NOW, ApiServer.TRANSFER_TIMEOUT);
                    return EntityResponses.render(request, response, report);
                  });
            });
  }

  private static CompletableFuture<Response> send(
      ServiceRequestContext context, Router router, Request request, AnswerRoom room) {
    CompletableFuture<Response> answer =
        router.relay(
            Senders.stamp(request, Senders.of(context)),
            ApiServer.callerName(context),
            room,
            context.eventLoop().withoutContext());
    whenOver(context, () -> answer.cancel(false));
    return answer;
  }

  /**
   * Armeria ends the exchanges of a closed HTTP/1 connection only a second later. In that second
   * the oldest waiter, who is the first to give up and the next in line, would be granted the lock.
   */
  private static void whenOver(ServiceRequestContext context, Runnable action) {
    Ticket.of(context).whenOver().thenRun(action);
    Channel connection = context.log().ensureAvailable(RequestLogProperty.SESSION).channel();
    if (connection != null && !context.sessionProtocol().isMultiplex()) {
      ChannelFutureListener onClose = closed -> action.run();
      connection.closeFuture().addListener(onClose);
      Ticket.of(context).whenOver().thenRun(() -> connection.closeFuture().removeListener(onClose));
    }
  }

  private static void admit(ServiceRequestContext context, int bytes) {
    boolean finishesAGrant =
        context.path().endsWith("/commit")
            || context.path().endsWith("/renew")
            || context.path().endsWith("/release");
    if (!Ticket.of(context).tryAdd(bytes, !finishesAGrant)) {
      throw Problem.of(Admission.BUSY);
    }
  }
}
