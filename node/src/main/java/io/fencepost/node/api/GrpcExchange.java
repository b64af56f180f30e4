package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.CrossSite;
import io.fencepost.node.http.Problem;
import io.fencepost.protocol.Code;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * Carries {@code Coordinator.Exchange} straight on HTTP/2. Armeria's gRPC layer would flush each
 * response by itself, and cannot say how many bytes a client has left unread.
 */
final class GrpcExchange implements Exchange.Carrier, Subscriber<HttpObject> {
  private static final ResponseHeaders HEADERS =
      ResponseHeaders.of(HttpStatus.OK, HttpHeaderNames.CONTENT_TYPE, "application/grpc");
  private static final ResponseHeaders NO_ROOM =
      HEADERS.toBuilder()
          .addInt("grpc-status", Status.Code.RESOURCE_EXHAUSTED.value())
          .add("grpc-message", Admission.BUSY.getDetail())
          .endOfStream(true)
          .build();

  private final HttpResponseWriter out = HttpResponse.streaming();
  private final GrpcFrames frames = new GrpcFrames();
  private final Ticket ticket;
  private final Exchange exchange;
  private @Nullable Subscription in;
  private boolean lastRequestRead;

  private GrpcExchange(Exchanges exchanges, Ticket ticket, String name, EventLoop loop) {
    this.ticket = ticket;
    out.write(HEADERS);
    exchange = new Exchange(exchanges, name, () -> loop, this);
  }

  static HttpResponse serve(
      Exchanges exchanges, ServiceRequestContext context, HttpRequest request) {
    if (!CrossSite.isGrpc(request.headers())) {
      // A browser sends this type to another site only after asking, which it does not for a form.
      throw Problem.of(Code.INVALID, "This path takes only application/grpc.");
    }
    EventLoop loop = context.eventLoop().withoutContext();
    GrpcExchange stream =
        new GrpcExchange(exchanges, Ticket.of(context), ApiServer.callerName(context), loop);
    stream.exchange.identify(Senders.of(context));
    if (!exchanges.tryAdd(stream.exchange)) {
      return HttpResponse.of(NO_ROOM);
    }
    stream.ticket.beginStream();
    stream.out.whenComplete().whenComplete((unused, broken) -> stream.exchange.drop());
    request.subscribe(stream, loop);
    return stream.out;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    in = subscription;
    resume();
  }

  @Override
  public void onNext(HttpObject object) {
    if (exchange.isGone()) {
      return;
    }
    if (object instanceof HttpData data) {
      try {
        frames.read(data.array(), exchange::received);
      } catch (StatusException malformed) {
        end(malformed.getStatus());
        return;
      }
    }
    if (exchange.afterReading(frames.heldBytes())) {
      resume();
    }
  }

  @Override
  public void onError(Throwable broken) {
    if (!exchange.isGone()) {
      exchange.drop();
    }
  }

  @Override
  public void onComplete() {
    lastRequestRead = true;
    drained();
  }

  @Override
  public void write(byte[] bytes, Runnable whenWritten) {
    if (out.tryWrite(HttpData.wrap(bytes))) {
      ticket.writing(bytes.length);
      out.whenConsumed()
          .thenRun(
              () -> {
                ticket.writing(0);
                whenWritten.run();
              });
    }
  }

  @Override
  public void resume() {
    if (in != null) {
      in.request(1);
    }
  }

  @Override
  public void drained() {
    if (lastRequestRead && exchange.owesNothing() && !exchange.isGone()) {
      end(
          frames.heldBytes() == 0
              ? Status.OK
              : Status.INVALID_ARGUMENT.withDescription("The stream ended within a message."));
    }
  }

  @Override
  public void abort() {
    ticket.endStream();
    out.abort();
    if (in != null) {
      in.cancel();
    }
  }

  private void end(Status status) {
    exchange.stop();
    String description = status.getDescription() == null ? "" : status.getDescription();
    HttpHeaders trailers =
        HttpHeaders.builder()
            .addInt("grpc-status", status.getCode().value())
            .add("grpc-message", description)
            .endOfStream(true)
            .build();
    if (out.tryWrite(trailers)) {
      out.close();
    }
  }
}
