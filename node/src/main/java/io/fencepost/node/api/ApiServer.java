package io.fencepost.node.api;

import static io.fencepost.protocol.wire.GrpcMessages.guardRequests;

import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fencepost.node.http.CrossSite;
import io.fencepost.node.http.ProblemHandler;
import io.fencepost.node.routing.Addressee;
import io.fencepost.node.shard.KeptRequests;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.tls.Bearer;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.ConnectionPolicy;
import io.grpc.Status;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plain frames, gRPC and HTTP/JSON on one port. */
public final class ApiServer implements AutoCloseable {
  /** How long a client may take to send a single request, and again to read its answer. */
  static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** A connection that leaves a ping unanswered for as long again is closed. */
  static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  static final int MAX_CONNECTIONS = ConnectionLimit.ofThisProcess();

  /** A peer forwards a whole convoy over one connection, and may cancel it all at once. */
  private static final int MAX_CALLS_PER_CONNECTION = 65_536;

  private final Exchanges exchanges;
  private final Detours detours;
  private final Guests guests;
  private final CoordinatorService calls;
  private final Server server;
  private final InetSocketAddress address;
  private final Optional<Tls> tls;

  /**
   * @param hostNames by which callers may know this node
   * @param cores how many its sockets may keep busy
   */
  public ApiServer(
      Host host,
      ConnectionPolicy policy,
      InetSocketAddress address,
      List<String> hostNames,
      int cores) {
    this.address = address;
    this.tls = policy.tls();
    long budgetBytes = KeptRequests.bytesForWaitingCallers();
    Admission admission = new Admission(budgetBytes);
    guests = new Guests(() -> host.identity().getCharter().getAccess(), host.accessLog());
    detours = new Detours(() -> host.identity().getCharter(), policy, admission);
    exchanges = new Exchanges(host, admission, budgetBytes);
    calls = new CoordinatorService(host);
    AdminCallLimits errands = new AdminCallLimits(admission);
    ServerBuilder builder = transport(address, cores).errorHandler(new ProblemHandler());
    builder
        .decorator(new CrossSite(hostNames))
        .setHeader(HttpHeaderNames.CACHE_CONTROL, "no-store");
    builder.childChannelPipelineCustomizer(
        pipeline -> pipeline.addFirst(new Sniffer(exchanges, detours, guests), new ExpectHeader()));
    builder
        .route()
        .path("/" + CoordinatorGrpc.getExchangeMethod().getFullMethodName())
        .methods(HttpMethod.POST)
        .requestTimeoutMillis(0)
        .maxRequestLength(0)
        .build((context, request) -> GrpcExchange.serve(exchanges, context, request));
    builder.service(
        GrpcService.builder()
            .addService(guardRequests(calls.definition()))
            .addService(errands.count(new AdminService(host)))
            .addService(errands.count(new PlacementService(host, guests)))
            .addService(errands.count(new ImportService(host)))
            .addService(errands.count(new ComparisonService(host)))
            .addService(errands.count(new ParkingService(host)))
            .addService(errands.count(new TrailService(host)))
            .addService(errands.count(new ErasureService(host)))
            .addService(errands.count(new ListingService(host)))
            .addService(errands.count(new MergeService(host)))
            .addService(errands.count(new KeptService(host)))
            .addService(errands.count(new BackupService(host)))
            .addService(errands.count(new DatabaseCheckService(host, policy)))
            .intercept(Addressee.check(host::identity))
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .maxRequestMessageLength(Limits.MAX_MESSAGE_BYTES)
            .build(),
        service -> service.decorate(ApiServer::serveQuietly).decorate(ArrivingCalls::new));
    EntityService entities = new EntityService(host);
    builder.serviceUnder("/v1/entities", entities);
    builder.service(
        "/v1/entities",
        OperatorPages.readOnly((context, request) -> EntityList.serve(host, context)));
    new OperatorPages(host, new Metrics(exchanges, admission, host)).addTo(builder);
    ConsoleFiles.addTo(builder);
    builder.service(OpenApiPage.PATH, OperatorPages.readOnly(new OpenApiPage()));
    tls.ifPresent(own -> TlsGate.addTo(builder, own, guests));
    builder.decorator(HttpConnection::serve);
    builder.childChannelPipelineCustomizer(pipeline -> HttpConnection.addTo(pipeline, admission));
    server = builder.build();
  }

  private static ServerBuilder transport(InetSocketAddress address, int cores) {
    // Few busy loops cost less than many idle ones, which must be woken for each request.
    int byCores = Math.max(2, Math.min(4, cores));
    int loops = Integer.getInteger("fencepost.api.threads", byCores);
    return Server.builder()
        .http(address)
        .workerGroup(EventLoopGroups.newEventLoopGroup(loops, "api", true), true)
        .meterRegistry(new CompositeMeterRegistry())
        .maxNumConnections(MAX_CONNECTIONS)
        .http2MaxStreamsPerConnection(MAX_CALLS_PER_CONNECTION)
        .http2MaxResetFramesPerWindow(MAX_CALLS_PER_CONNECTION, 1)
        .idleTimeout(IDLE_TIMEOUT)
        .pingInterval(PING_INTERVAL)
        .requestTimeout(TRANSFER_TIMEOUT)
        .maxRequestLength(Limits.MAX_MESSAGE_BYTES)
        .disableServerHeader();
  }

  /** A call that its caller gave up is ordinary, and deserves no stack trace in the log. */
  private static HttpResponse serveQuietly(
      HttpService service, ServiceRequestContext context, HttpRequest request) throws Exception {
    context.setShouldReportUnloggedExceptions(false);
    context
        .log()
        .whenComplete()
        .thenAccept(
            log -> {
              Throwable cause = log.responseCause();
              if (cause != null && isBug(cause)) {
                LOG.warn("A call of {} failed", context.path(), cause);
              }
            });
    return service.serve(context, request);
  }

  static boolean isBug(Throwable cause) {
    Status.Code code = Status.fromThrowable(cause).getCode();
    return (code == Status.Code.UNKNOWN || code == Status.Code.INTERNAL)
        && !(cause instanceof ClosedStreamException || cause instanceof CancellationException)
        && !Exceptions.isExpected(cause);
  }

  /** The path of everything that it serves, for the check of the OpenAPI document. */
  List<String> paths() {
    return server.serviceConfigs().stream().map(it -> it.route().patternString()).toList();
  }

  int port() {
    return server.activeLocalPort();
  }

  public void start() {
    server.start().join();
  }

  /** Runs the code between a socket and a shard for a second or two. It changes nothing. */
  public void drill() {
    Drill.run(address, tls);
  }

  /** Tells every stream. It does not block. */
  public void announce(ShardLeader leader) {
    exchanges.announce(leader);
  }

  /** Tells clients that the members have changed, so that they connect before a leader moves. */
  public void announceMembers(ClusterMap news) {
    exchanges.announce(news);
  }

  /** Hangs up on the certificates that the node's charter denies. It does not block. */
  public void dropDenied() {
    guests.dropDenied();
  }

  /** Hangs up on all who wait for an answer, so that they turn away as from a dead node. */
  public void dropCallers() {
    exchanges.dropAll();
    calls.dropAll();
  }

  static String callerName(ServiceRequestContext context) {
    return callerName(context.remoteAddress(), TlsGate.callerOf(context));
  }

  static String callerName(InetSocketAddress address, Optional<Bearer> caller) {
    return caller.map(it -> it.name() + "@").orElse("")
        + address.getHostString()
        + ":"
        + address.getPort();
  }

  static String addressIn(String callerName) {
    return callerName.replaceAll("^.*@|:\\d+$", "");
  }

  /** By a member's name: how many clients reach it through this node. */
  public Map<String, Integer> detours() {
    return detours.counts();
  }

  @Override
  public void close() {
    server.close();
  }
}
