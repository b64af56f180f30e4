package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponseWriter;
import io.fencepost.core.Caller;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * One client's stream. Its event loop reads requests and hands them to the shards. The shards'
 * threads queue answers, and all that are queued when the loop gets to them leave in one write.
 */
final class ExchangeStream implements Caller, Subscriber<HttpObject> {
  /** A client that leaves this much unread is not read from, and flow control holds it back. */
  private static final long PAUSE_BYTES = 1 << 20;

  private final ExchangeService service;
  private final String name;
  private final Executor loop;
  private final HttpResponseWriter out;
  private final Outbox outbox;
  private final Runnable writer = this::write;
  private volatile boolean gone;

  // Only the event loop touches the rest.
  private final Frames frames = new Frames();
  private final Unanswered unanswered;
  private @Nullable Subscription in;
  private boolean paused;
  private boolean lastRequestRead;

  ExchangeStream(
      ExchangeService service,
      String name,
      Executor loop,
      HttpResponseWriter out,
      Outbox outbox,
      Unanswered unanswered) {
    this.service = service;
    this.name = name;
    this.loop = loop;
    this.out = out;
    this.outbox = outbox;
    this.unanswered = unanswered;
  }

  @Override
  public void answer(Response response) {
    if (outbox.add(response)) {
      loop.execute(writer);
    }
    service.enforceBudget();
  }

  @Override
  public boolean isGone() {
    return gone;
  }

  @Override
  public String name() {
    return name;
  }

  long heldBytes() {
    return outbox.heldBytes();
  }

  /** Lets go of all that the stream holds, without a word to the client. Any thread may call. */
  void drop() {
    gone = true;
    outbox.close();
    loop.execute(
        () -> {
          unanswered.clear();
          out.abort();
          if (in != null) {
            in.cancel();
          }
        });
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    in = subscription;
    readMore();
  }

  @Override
  public void onNext(HttpObject object) {
    if (gone) {
      return;
    }
    if (object instanceof HttpData data) {
      int heldBefore = frames.heldBytes();
      try {
        frames.read(data.array(), this::received);
      } catch (StatusException malformed) {
        end(malformed.getStatus());
        return;
      }
      outbox.hold(frames.heldBytes() - heldBefore);
      service.enforceBudget();
    }
    readMore();
  }

  @Override
  public void onError(Throwable broken) {
    if (!gone) {
      drop();
    }
  }

  @Override
  public void onComplete() {
    lastRequestRead = true;
    endIfFinished();
  }

  private void received(Request request) {
    if (request.hasCancel()) {
      if (unanswered.contains(request.getId())) {
        service.submit(request, this);
      }
    } else if (unanswered.tryAdd(request)) {
      service.submit(request, this);
    } else {
      answer(Response.newBuilder().setId(request.getId()).setFailure(Admission.BUSY).build());
    }
  }

  private void readMore() {
    paused = outbox.heldBytes() - frames.heldBytes() > PAUSE_BYTES;
    if (!paused && in != null) {
      in.request(1);
    }
  }

  private void write() {
    List<Response> batch = outbox.take();
    for (Response response : batch) {
      if (!response.hasLeaderChanged()) {
        unanswered.remove(response.getId());
      }
    }
    if (batch.isEmpty()) {
      endIfFinished();
    } else if (out.tryWrite(HttpData.wrap(Frames.write(batch)))) {
      out.whenConsumed().thenRun(writer);
    }
    if (paused) {
      readMore();
    }
  }

  private void endIfFinished() {
    if (lastRequestRead && unanswered.isEmpty() && outbox.isIdle() && !gone) {
      end(
          frames.heldBytes() == 0
              ? Status.OK
              : Status.INVALID_ARGUMENT.withDescription("The stream ended within a message."));
    }
  }

  private void end(Status status) {
    gone = true;
    outbox.close();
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
