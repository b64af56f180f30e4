package io.fencepost.node.routing;

import com.google.common.base.Throwables;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.UnprocessedRequestException;
import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.common.util.EventLoopGroups;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Limits;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Single calls to the API ports of other nodes. Nothing here retries. */
public final class Peers implements AutoCloseable {
  private static final int THREADS = 2;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDENTIFY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PING_INTERVAL = Duration.ofSeconds(2);

  private final Map<String, Channel> channels = new ConcurrentHashMap<>();
  private final ClientFactory connections =
      ClientFactory.builder()
          .workerGroup(EventLoopGroups.newEventLoopGroup(THREADS, "peers", true), true)
          .connectTimeout(CONNECT_TIMEOUT)
          .pingInterval(PING_INTERVAL)
          .build();

  /** Cancelling the future cancels the call. */
  public <Q, A> CompletableFuture<A> call(
      String address, MethodDescriptor<Q, A> method, Q question, Duration timeout) {
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    ClientCall<Q, A> call = channels.computeIfAbsent(address, this::open).newCall(method, options);
    CompletableFuture<A> answer = new CompletableFuture<>();
    ClientCalls.asyncUnaryCall(call, question, completing(answer));
    answer.whenComplete(
        (unused, failure) -> {
          if (answer.isCancelled()) {
            call.cancel("The answer is no longer wanted", null);
          }
        });
    return answer;
  }

  /** Waits briefly for all these nodes, and returns what those that answered said. */
  public List<Identity> identify(List<String> addresses) {
    List<CompletableFuture<Optional<Identity>>> answers =
        addresses.stream().map(this::identify).toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private CompletableFuture<Optional<Identity>> identify(String address) {
    return call(
            address,
            AdminGrpc.getIdentifyMethod(),
            IdentifyRequest.getDefaultInstance(),
            IDENTIFY_TIMEOUT)
        .handle((identity, failure) -> Optional.ofNullable(identity));
  }

  /** Whether a failed call is certain not to have reached the other node's service. */
  static boolean wasNeverSent(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(UnprocessedRequestException.class::isInstance);
  }

  private Channel open(String address) {
    return GrpcClients.builder("gproto+h2c://" + address)
        .factory(connections)
        .writeTimeoutMillis(0)
        .maxResponseLength(0)
        .maxResponseMessageLength(Limits.MAX_MESSAGE_BYTES)
        .build(CoordinatorGrpc.CoordinatorStub.class)
        .getChannel();
  }

  private static <A> StreamObserver<A> completing(CompletableFuture<A> answer) {
    return new StreamObserver<>() {
      @Override
      public void onNext(A value) {
        answer.complete(value);
      }

      @Override
      public void onError(Throwable failure) {
        answer.completeExceptionally(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }

  @Override
  public void close() {
    connections.closeAsync();
  }
}
