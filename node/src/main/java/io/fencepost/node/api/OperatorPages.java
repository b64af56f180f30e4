package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.core.state.Restored;
import io.fencepost.node.http.Problem;
import io.fencepost.node.routing.Router;
import io.fencepost.node.status.Reporting;
import io.fencepost.node.status.StatusGatherer;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Status, metrics and health, and all else that the console asks for. */
final class OperatorPages {
  private static final MediaType PROMETHEUS_TEXT =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  /** Each may hold some 256 KB meanwhile. */
  private static final int MOST_GATHERINGS = 32;

  /**
   * A budget of their own, because an operator needs them most when callers have used up theirs.
   */
  private final Semaphore gatherings = new Semaphore(MOST_GATHERINGS);

  private final Host host;
  private final Metrics metrics;

  OperatorPages(Host host, Metrics metrics) {
    this.host = host;
    this.metrics = metrics;
  }

  void addTo(ServerBuilder server) {
    server
        .service("/healthz", page(context -> HttpResponse.of("ok\n")))
        .service("/readyz", page(this::readiness))
        .service("/v1/status", page(this::status))
        .service("/v1/versions", page(this::versions))
        .service("/v1/databases/{database}/retry", this::retry)
        .service("/metrics", page(this::metrics));
  }

  private static HttpService page(Function<ServiceRequestContext, HttpResponse> page) {
    return readOnly((context, request) -> page.apply(context));
  }

  static HttpService readOnly(HttpService page) {
    return (context, request) -> {
      if (request.method() != HttpMethod.GET && request.method() != HttpMethod.HEAD) {
        throw Problem.wrongMethod("GET, HEAD");
      }
      return page.serve(context, request);
    };
  }

  /** A shard that has no leader anywhere is no reason to drop this node, and so every node. */
  static void requireReady(Host host, ServiceRequestContext context) {
    Optional<String> sickness = host.sickness();
    if (sickness.isPresent()) {
      throw Problem.of(Code.NO_QUORUM, "This node is sick: %s.".formatted(sickness.get()));
    }
    if (host.identity().getCharter().getDatabasesList().stream()
        .anyMatch(it -> it.getRestoreStage() == Database.RestoreStage.WAITING)) {
      throw Problem.of(Restored.WAITING);
    }
    Router router = routerOf(host);
    List<Integer> leaderless = router.leaderlessShards();
    if (!leaderless.isEmpty()
        && ("all".equals(context.queryParam("shards"))
            || leaderless.size() == router.owners().size()
            || router.shards().health().reachesFewerThanAPeer())) {
      throw Problem.of(
          Code.NO_QUORUM,
          "This node reaches no leader for shards %s. See `fencepost status`."
              .formatted(leaderless));
    }
  }

  private HttpResponse readiness(ServiceRequestContext context) {
    requireReady(host, context);
    return HttpResponse.of("ready\n");
  }

  private HttpResponse status(ServiceRequestContext context) {
    return gather(
        context,
        () ->
            new StatusGatherer(router(), context.eventLoop().withoutContext())
                .gather()
                .thenApplyAsync(
                    status -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, status.toJson()),
                    Reporting.THREAD));
  }

  private HttpResponse versions(ServiceRequestContext context) {
    return gather(context, () -> DeliveryPages.versions(router(), context));
  }

  private HttpResponse retry(ServiceRequestContext context, HttpRequest request) {
    if (request.method() != HttpMethod.POST) {
      throw Problem.wrongMethod("POST");
    }
    return gather(context, () -> DeliveryPages.retry(router(), context));
  }

  private HttpResponse metrics(ServiceRequestContext context) {
    return gather(
        context,
        () ->
            host.report()
                .thenApplyAsync(
                    report ->
                        HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, metrics.scrape(report)),
                    context.blockingTaskExecutor()));
  }

  /** It keeps its place until its answer has left, and its work is done even if nobody waits. */
  private HttpResponse gather(
      ServiceRequestContext context, Supplier<CompletableFuture<HttpResponse>> work) {
    if (!gatherings.tryAcquire()) {
      throw Problem.of(Admission.BUSY);
    }
    CompletableFuture<HttpResponse> page =
        CompletableFuture.completedFuture(work).thenCompose(Supplier::get);
    CompletableFuture.allOf(
            Ticket.of(context).whenOver(),
            page.copy().orTimeout(AdminCallLimits.LONGEST_SECONDS, TimeUnit.SECONDS))
        .whenComplete((over, failure) -> gatherings.release());
    // Armeria cancels the future that it is given.
    return HttpResponse.of(page.copy());
  }

  private Router router() {
    return routerOf(host);
  }

  private static Router routerOf(Host host) {
    return host.router().orElseThrow(() -> Problem.of(Code.NO_QUORUM, whyNoRouter(host)));
  }

  private static String whyNoRouter(Host host) {
    return host.identity().hasCharter()
        ? "This node is starting. Try again, or ask another node."
        : Host.NOT_A_MEMBER;
  }
}
