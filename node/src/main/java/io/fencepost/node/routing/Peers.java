package io.fencepost.node.routing;

import com.google.common.base.Throwables;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.ClientFactoryBuilder;
import com.linecorp.armeria.client.ClientRequestContextCaptor;
import com.linecorp.armeria.client.Clients;
import com.linecorp.armeria.client.SessionProtocolNegotiationCache;
import com.linecorp.armeria.client.SessionProtocolNegotiationException;
import com.linecorp.armeria.client.UnprocessedRequestException;
import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.common.logging.RequestLog;
import com.linecorp.armeria.common.logging.RequestLogAccess;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.TlsEngineType;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.GrpcMessages;
import io.fencepost.targets.AllowedHosts;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Single calls to the API ports of other nodes. Nothing here retries. */
public final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int THREADS = 2;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDENTIFY_TIMEOUT = Duration.ofSeconds(2);

  /** However many other calls are answered meanwhile, which may be on another connection. */
  private static final Duration LONGEST_PROBE = Duration.ofSeconds(5);

  private final Map<String, Channel> channels = new ConcurrentHashMap<>();
  private final Map<String, Long> answeredNanos = new ConcurrentHashMap<>();
  private final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(THREADS, "peers", true);
  private final ClientFactory sharedPool;

  /** Of the addresses that were {@linkplain #startAfresh started afresh}. */
  private final Map<String, ClientFactory> ownPools = new HashMap<>();

  private final Set<String> refusingTheirName = ConcurrentHashMap.newKeySet();
  private final Set<String> failingTls = ConcurrentHashMap.newKeySet();
  private final AllowedHosts hosts;
  private final Optional<Tls> tls;
  private volatile Map<String, Addressee> addressees = Map.of();

  public Peers(AllowedHosts hosts) {
    this(hosts, Optional.empty());
  }

  public Peers(AllowedHosts hosts, Optional<Tls> tls) {
    this.hosts = hosts;
    this.tls = tls;
    sharedPool = newPool();
  }

  /** From now on, a call to a member's address is for that member alone. */
  void expect(Charter charter) {
    Map<String, Addressee> members = new HashMap<>();
    for (Member member : charter.getMembersList()) {
      members.put(
          member.getAddress(), new Addressee(Addressee.clusterOf(charter), member.getName()));
    }
    addressees = members;
  }

  /** Cancelling the future cancels the call. */
  public <Q, A> CompletableFuture<A> call(
      String address, MethodDescriptor<Q, A> method, Q question, Duration timeout) {
    if (!hosts.admitsPeer(address)) {
      return unreachable(address, AllowedHosts.refusal(address));
    }
    Channel channel;
    try {
      channel = channels.computeIfAbsent(address, at -> open(at, sharedPool));
    } catch (IllegalArgumentException unusable) {
      return unreachable(address, address + " is not an address.");
    }
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    ClientCall<Q, A> call =
        addressees
            .getOrDefault(address, Addressee.ANYONE)
            .namedOn(channel)
            .newCall(GrpcMessages.guardAnswers(method), options);
    CompletableFuture<A> answer = new CompletableFuture<>();
    ClientCalls.asyncUnaryCall(call, question, completing(answer));
    answer.whenComplete(
        (unused, failure) -> {
          if (failure == null) {
            answeredNanos.put(address, System.nanoTime());
          } else if (answer.isCancelled()) {
            call.cancel("The answer is no longer wanted", null);
          }
        });
    return answer;
  }

  private static <A> CompletableFuture<A> unreachable(String address, String why) {
    return CompletableFuture.failedFuture(
        Status.UNAVAILABLE
            .withDescription(why)
            .withCause(UnprocessedRequestException.of(new ConnectException(address)))
            .asRuntimeException());
  }

  /**
   * Like {@link #call}, but if it times out, its connection is closed, and all calls on that fail.
   * After a partition TCP may leave an old connection silent for minutes. Pings would not notice,
   * since none is sent on a connection that is being written to.
   *
   * @param silence for which no call at all was answered, since a probe waits behind the others
   */
  <Q, A> CompletableFuture<A> probe(
      String address, MethodDescriptor<Q, A> method, Q question, Duration silence) {
    try (ClientRequestContextCaptor captor = Clients.newContextCaptor()) {
      CompletableFuture<A> answer = call(address, method, question, LONGEST_PROBE);
      if (captor.isEmpty()) {
        return answer;
      }
      failOnSilence(answer, address, silence, System.nanoTime(), captor.get().eventLoop());
      RequestLogAccess log = captor.get().log();
      return answer.whenComplete(
          (unused, failure) -> {
            if (failure != null
                && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
              Optional.ofNullable(log.getIfAvailable(RequestLogProperty.SESSION))
                  .map(RequestLog::channel)
                  .ifPresent(connection -> connection.close());
            }
          });
    }
  }

  private void failOnSilence(
      CompletableFuture<?> probe,
      String address,
      Duration silence,
      long sinceNanos,
      ScheduledExecutorService loop) {
    Runnable look =
        () -> {
          long lastNanos = answeredNanos.getOrDefault(address, sinceNanos);
          if (!probe.isDone() && lastNanos - sinceNanos > 0) {
            failOnSilence(probe, address, silence, lastNanos, loop);
          } else if (!probe.isDone()) {
            probe.completeExceptionally(Status.DEADLINE_EXCEEDED.asRuntimeException());
          }
        };
    loop.schedule(look, sinceNanos + silence.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /**
   * Later calls to that address share nothing with earlier ones: no channel, no pool, no connection
   * that is open or opening, and no memory of a failed one. So whatever was stuck is left behind.
   */
  synchronized void startAfresh(String address) {
    if (!loops.isShuttingDown() && channels.containsKey(address)) {
      ClientFactory pool = newPool();
      SessionProtocolNegotiationCache.clear();
      channels.put(address, open(address, pool));
      Optional.ofNullable(ownPools.put(address, pool)).ifPresent(ClientFactory::closeAsync);
    }
  }

  /** Waits briefly for all these nodes, and returns what those that answered said. */
  public List<Identity> identify(List<String> addresses) {
    return identify(addresses, IDENTIFY_TIMEOUT);
  }

  /** The same, with that patience for a node that takes the connection. */
  public List<Identity> identify(List<String> addresses, Duration patience) {
    return List.copyOf(identifyEach(addresses, patience).join().values());
  }

  /** Completes shortly, with what those that answered said, by address. */
  public CompletableFuture<Map<String, Identity>> identifyEach(List<String> addresses) {
    return identifyEach(addresses, IDENTIFY_TIMEOUT);
  }

  private CompletableFuture<Map<String, Identity>> identifyEach(
      List<String> addresses, Duration patience) {
    Map<String, Identity> answers = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            addresses.stream()
                .map(
                    at ->
                        identify(at, patience)
                            .thenAccept(said -> said.ifPresent(it -> answers.put(at, it))))
                .toArray(CompletableFuture[]::new))
        .thenApply(all -> answers);
  }

  private CompletableFuture<Optional<Identity>> identify(String address, Duration patience) {
    return call(
            address, AdminGrpc.getIdentifyMethod(), IdentifyRequest.getDefaultInstance(), patience)
        .whenComplete((identity, failure) -> warnIfNameRefused(address, failure))
        .whenComplete((identity, failure) -> warnIfTlsFailed(address, failure))
        .handle((identity, failure) -> Optional.ofNullable(identity));
  }

  /** Such a peer would pass for one that is down. */
  private void warnIfNameRefused(String address, @Nullable Throwable failure) {
    if (failure != null
        && Status.fromThrowable(failure).getCode() == Status.Code.PERMISSION_DENIED
        && refusingTheirName.add(address)) {
      LOG.warn(
          "The peer at {} does not answer to that host name. List it by its own address, or add the name to host_names in its file.",
          address);
    }
  }

  private void warnIfTlsFailed(String address, @Nullable Throwable failure) {
    if (failure != null
        && Throwables.getCausalChain(failure).stream().anyMatch(SSLException.class::isInstance)
        && failingTls.add(address)) {
      LOG.warn(
          "TLS with the peer at {} failed: {}",
          address,
          Throwables.getRootCause(failure).getMessage());
    }
  }

  /** Whether a failed call is certain not to have reached the other node's service. */
  static boolean wasNeverSent(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(UnprocessedRequestException.class::isInstance);
  }

  private ClientFactory newPool() {
    ClientFactoryBuilder pool = ClientFactory.builder();
    tls.ifPresent(
        own ->
            pool.tlsEngineType(TlsEngineType.JDK)
                .tlsCustomizer(
                    it -> it.keyManager(own.keyManager()).trustManager(own.trustManager())));
    return pool.workerGroup(loops, /* shutdownOnClose= */ false)
        .addressResolverGroupFactory(unused -> new JvmNames())
        .connectTimeout(CONNECT_TIMEOUT)
        .channelOption(ChannelOption.SO_LINGER, 0)
        .build();
  }

  private Channel open(String address, ClientFactory pool) {
    return GrpcClients.builder((tls.isPresent() ? "gproto+h2://" : "gproto+h2c://") + address)
        .factory(pool)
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
        if (Throwables.getCausalChain(failure).stream()
            .anyMatch(SessionProtocolNegotiationException.class::isInstance)) {
          // After one odd first answer, Armeria would never connect to that address again.
          SessionProtocolNegotiationCache.clear();
        }
        answer.completeExceptionally(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }

  @Override
  public synchronized void close() {
    ownPools.values().forEach(ClientFactory::closeAsync);
    sharedPool.closeAsync();
    loops.shutdownGracefully();
  }
}
