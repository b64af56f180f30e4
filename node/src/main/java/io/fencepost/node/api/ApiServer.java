package io.fencepost.node.api;

import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fencepost.node.http.ProblemHandler;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ShardLeader;
import io.grpc.Status;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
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
  private static final int MAX_CONNECTIONS = 32_768;

  /** A peer forwards a whole convoy over one connection, and may cancel it all at once. */
  private static final int MAX_CALLS_PER_CONNECTION = 65_536;

  private final Exchanges exchanges;
  private final Server server;
  private final InetSocketAddress address;

  public ApiServer(Host host, InetSocketAddress address) {
    this.address = address;
    long budgetBytes = Math.max(32 << 20, Runtime.getRuntime().maxMemory() / 8);
    Admission admission = new Admission(budgetBytes);
    exchanges = new Exchanges(host, admission, budgetBytes);
    ServerBuilder builder = transport(address).errorHandler(new ProblemHandler());
    builder.childChannelPipelineCustomizer(pipeline -> pipeline.addFirst(new Sniffer(exchanges)));
    builder
        .route()
        .path("/" + CoordinatorGrpc.getExchangeMethod().getFullMethodName())
        .methods(HttpMethod.POST)
        .requestTimeoutMillis(0)
        .maxRequestLength(0)
        .build((context, request) -> GrpcExchange.serve(exchanges, context, request));
    builder.service(
        GrpcService.builder()
            .addService(new CoordinatorService(host, admission).definition())
            .addService(new AdminService(host))
            .addService(new PlacementService(host))
            .addService(new ImportService(host))
            .addService(new ComparisonService(host))
            .addService(new ParkingService(host))
            .addService(new DatabaseCheckService())
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .maxRequestMessageLength(Limits.MAX_MESSAGE_BYTES)
            .build(),
        calls -> calls.decorate(admission::admitWhileArriving).decorate(ApiServer::serveQuietly));
    EntityService entities = new EntityService(host, admission);
    builder.serviceUnder("/v1/entities", entities).service("/v1/entities", entities);
    new OperatorPages(host, new Metrics(exchanges, admission)).addTo(builder);
    server = builder.build();
  }

  private static ServerBuilder transport(InetSocketAddress address) {
    // Few busy loops cost less than many idle ones, which must be woken for each request.
    int byCores = Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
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

  private static boolean isBug(Throwable cause) {
    Status.Code code = Status.fromThrowable(cause).getCode();
    return (code == Status.Code.UNKNOWN || code == Status.Code.INTERNAL)
        && !(cause instanceof ClosedStreamException || cause instanceof CancellationException);
  }

  public void start() {
    server.start().join();
  }

  /** Runs the code between a socket and a shard for a second or two. It changes nothing. */
  public void drill() {
    Drill.run(address);
  }

  /** Tells every stream. It does not block. */
  public void announce(ShardLeader leader) {
    exchanges.announce(leader);
  }

  /** Tells clients that the members have changed, so that they connect before a leader moves. */
  public void announceMembers(ClusterMap news) {
    exchanges.announce(news);
  }

  static String callerName(ServiceRequestContext context) {
    return callerName(context.remoteAddress());
  }

  static String callerName(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  @Override
  public void close() {
    server.close();
  }
}
