package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.core.Caller;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLeader;
import io.grpc.Status;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code Coordinator.Exchange} straight on HTTP/2. Armeria's gRPC layer would flush each
 * response by itself, and cannot say how many bytes a client has left unread.
 */
final class ExchangeService implements HttpService {
  private static final Logger LOG = LoggerFactory.getLogger(ExchangeService.class);
  private static final ResponseHeaders HEADERS =
      ResponseHeaders.of(HttpStatus.OK, HttpHeaderNames.CONTENT_TYPE, "application/grpc");
  private static final ResponseHeaders NO_ROOM =
      HEADERS.toBuilder()
          .addInt("grpc-status", Status.Code.RESOURCE_EXHAUSTED.value())
          .add("grpc-message", Admission.BUSY.getDetail())
          .endOfStream(true)
          .build();

  private final Host host;
  private final Admission admission;
  private final long bufferBudgetBytes;
  private final Set<ExchangeStream> streams = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();
  private final LongAdder requests = new LongAdder();

  /** The budget is for unwritten responses and half-read requests, of all streams together. */
  ExchangeService(Host host, Admission admission, long bufferBudgetBytes) {
    this.host = host;
    this.admission = admission;
    this.bufferBudgetBytes = bufferBudgetBytes;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    if (!admission.ticket(context, false).tryAdd(0)) {
      return HttpResponse.of(NO_ROOM);
    }
    HttpResponseWriter out = HttpResponse.streaming();
    out.write(HEADERS);
    ExchangeStream stream =
        new ExchangeStream(
            this,
            ApiServer.callerName(context),
            context.eventLoop().withoutContext(),
            out,
            new Outbox(heldBytes),
            new Unanswered(admission));
    streams.add(stream);
    out.whenComplete()
        .whenComplete(
            (unused, broken) -> {
              streams.remove(stream);
              stream.drop();
            });
    host.router()
        .ifPresent(router -> router.shards().leaders().forEach(it -> stream.answer(notice(it))));
    request.subscribe(stream, context.eventLoop().withoutContext());
    return out;
  }

  void announce(ShardLeader leader) {
    Response notice = notice(leader);
    streams.forEach(stream -> stream.answer(notice));
  }

  void submit(Request request, Caller caller) {
    requests.increment();
    Optional<Router> router = host.router();
    if (router.isPresent()) {
      router.get().shards().submit(request, caller);
    } else if (!request.hasCancel()) {
      caller.answer(CoordinatorService.notAMember(request));
    }
  }

  /** Over the budget, the stream that holds the most goes, so that it harms no other. */
  void enforceBudget() {
    if (heldBytes.get() > bufferBudgetBytes) {
      dropLargest();
    }
  }

  private synchronized void dropLargest() {
    if (heldBytes.get() > bufferBudgetBytes) {
      streams.stream()
          .max(Comparator.comparingLong(ExchangeStream::heldBytes))
          .ifPresent(
              stream -> {
                LOG.warn(
                    "Closing the stream of {}, for which {} bytes are held up",
                    stream.name(),
                    stream.heldBytes());
                stream.drop();
              });
    }
  }

  int streamCount() {
    return streams.size();
  }

  long requestCount() {
    return requests.sum();
  }

  long heldBytes() {
    return heldBytes.get();
  }

  private static Response notice(ShardLeader leader) {
    return Response.newBuilder().setLeaderChanged(leader).build();
  }
}
