package io.fencepost.node.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.protocol.wire.GrpcMessages;
import io.fencepost.protocol.wire.Messages;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Counts what operators and peers ask of a node until the work is done. Cancelling a call ends its
 * {@link Ticket}, but leaves its work, and its request, in the queue of some thread or database.
 */
final class AdminCallLimits implements ServerInterceptor {
  /** For each method, so that one that is held up keeps no other from being served. */
  static final int MOST_OF_A_KIND = 1_024;

  /** A replica that was closed answers nothing, and must not keep a call's place for ever. */
  static final long LONGEST_SECONDS = 60;

  /** An element of a list may take two bytes to send, and be several objects. */
  private static final int ELEMENT_BYTES = 256;

  private static final Status BUSY = Status.UNAVAILABLE.withDescription(Admission.BUSY.getDetail());

  private final Admission admission;
  private final Map<String, Semaphore> placesByMethod = new ConcurrentHashMap<>();

  AdminCallLimits(Admission admission) {
    this.admission = admission;
  }

  ServerServiceDefinition count(BindableService service) {
    return GrpcMessages.guardRequests(ServerInterceptors.intercept(service, this));
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    Ticket ticket = Ticket.of(ServiceRequestContext.current());
    CompletableFuture<Void> done = new CompletableFuture<>();
    ServerCall<Q, A> watched =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            done.complete(null);
            super.close(status, trailers);
          }
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(watched, headers)) {
      private long bytes;

      @Override
      public void onMessage(Q request) {
        long listBytes = ELEMENT_BYTES * Messages.elementsOf((Message) request);
        // Even if it is refused, so that a caller who floods the node with lists is dropped.
        ticket.add(listBytes, /* mayWait= */ false);
        bytes = listBytes + ((Message) request).getSerializedSize();
        super.onMessage(request);
      }

      @Override
      public void onHalfClose() {
        if (!tryBegin(call.getMethodDescriptor().getFullMethodName(), bytes, done)) {
          throw BUSY.asRuntimeException();
        }
        try {
          super.onHalfClose();
        } catch (RuntimeException refusal) {
          done.complete(null);
          throw refusal;
        }
      }
    };
  }

  /** A small one needs only a place, so that a node that is full still answers its peers. */
  private boolean tryBegin(String method, long bytes, CompletableFuture<Void> done) {
    Semaphore places = placesByMethod.computeIfAbsent(method, any -> new Semaphore(MOST_OF_A_KIND));
    if (!places.tryAcquire()) {
      return false;
    }
    done.thenRun(places::release);
    if (bytes > Admission.CALL_OVERHEAD_BYTES) {
      if (!admission.tryTake(bytes, /* mayWait= */ false)) {
        done.complete(null);
        return false;
      }
      done.thenRun(() -> admission.giveBack(bytes));
    }
    done.completeOnTimeout(null, LONGEST_SECONDS, TimeUnit.SECONDS);
    return true;
  }
}
