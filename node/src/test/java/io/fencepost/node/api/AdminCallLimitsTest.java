package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.wire.GrpcMessages;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What operators and peers ask of a node is counted until it is done, whoever still waits. */
final class AdminCallLimitsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int MEMBERS = 20_000;

  private final ClaimedPorts ports = new ClaimedPorts();
  private final Peers peers = new Peers(AllowedHosts.ANY);
  private final CompletableFuture<Void> unstuck = new CompletableFuture<>();
  private final AtomicInteger begun = new AtomicInteger();
  private final String address = "127.0.0.1:" + ports.get(0);
  private final WebClient http =
      WebClient.builder("h2c://" + address).responseTimeout(PATIENCE).build();
  private volatile boolean reportsAreStuck;
  private volatile WeakReference<Charter> shared = new WeakReference<>(null);

  private final ApiServer server =
      new ApiServer(
          new UnfoundedNode() {
            @Override
            public CompletableFuture<NodeReport> report() {
              return reportsAreStuck ? later(NodeReport.getDefaultInstance()) : super.report();
            }

            @Override
            public CompletableFuture<Identity> share(Charter charter) {
              shared = new WeakReference<>(charter);
              return later(identity());
            }
          },
          ConnectionPolicy.DEFAULT,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.get(0)),
          List.of(),
          2);

  @BeforeEach
  void start() {
    server.start();
  }

  @AfterEach
  void stop() {
    unstuck.complete(null);
    peers.close();
    server.close();
    ports.close();
  }

  @Test
  void cancelledReportsKeepTheirPlacesAndNoOtherCalls() {
    reportsAreStuck = true;
    for (int n = 0; n < AdminCallLimits.MOST_OF_A_KIND; n++) {
      CompletableFuture<NodeReport> report = report();
      assertThat(begins(report)).isTrue();
      report.cancel(false);
    }

    assertThat(begins(report())).as("a report beyond the bound begins").isFalse();
    call(AdminGrpc.getIdentifyMethod(), IdentifyRequest.getDefaultInstance()).join();
    unstuck.complete(null);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> report().join() != null);
  }

  @Test
  void soDoCancelledScrapes() {
    reportsAreStuck = true;
    int scrapes = 0;
    for (boolean began = true; began && scrapes < 100; scrapes++) {
      HttpResponse scrape = http.get("/metrics");
      began = begins(scrape.aggregate());
      scrape.abort();
    }

    assertThat(scrapes).isLessThan(100);
    unstuck.complete(null);
    await().atMost(PATIENCE).until(() -> scrape().status().equals(HttpStatus.OK));
  }

  @Test
  void aLongListIsChargedWhileItsCallLastsAndWhileItsWorkDoes() {
    Charter charter =
        Charter.newBuilder()
            .addAllMembers(Collections.nCopies(MEMBERS, Member.getDefaultInstance()))
            .build();
    CompletableFuture<Identity> share = call(AdminGrpc.getShareMethod(), charter);
    assertThat(begins(share)).isTrue();
    double whileCalled = chargedBytes();

    share.cancel(false);

    await().atMost(PATIENCE).until(() -> chargedBytes() < whileCalled - 100 * MEMBERS);
    assertThat(chargedBytes()).as("bytes for the work").isGreaterThan(100 * MEMBERS);
    unstuck.complete(null);
    await().atMost(PATIENCE).until(() -> chargedBytes() < MEMBERS);
  }

  @Test
  void aCallThatIsRefusedAtOnceGivesItsPlaceBack() {
    for (int n = 0; n <= AdminCallLimits.MOST_OF_A_KIND; n++) {
      assertThat(call(AdminGrpc.getControlMethod(), ControlRequest.getDefaultInstance()))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining(Host.NOT_A_MEMBER);
    }
  }

  @Test
  void aCallDoesNotKeepItsParsedRequest() {
    Charter charter = Charter.newBuilder().addMembers(Member.getDefaultInstance()).build();
    assertThat(begins(call(AdminGrpc.getShareMethod(), charter))).isTrue();

    awaitCollected();
  }

  @Test
  void norDoesOneThatIsRefused() {
    ServerCall.Listener<Charter> refuser =
        new ServerCall.Listener<>() {
          @Override
          public void onHalfClose() {
            throw new IllegalStateException("Busy");
          }
        };
    ServerServiceDefinition service =
        ServerServiceDefinition.builder(AdminGrpc.SERVICE_NAME)
            .addMethod(AdminGrpc.getShareMethod(), (call, headers) -> keeping(refuser))
            .build();
    ServerCall.Listener<?> listener =
        receive(GrpcMessages.guardRequests(service).getMethods().iterator().next());
    assertThat(shared.get()).isNotNull();

    assertThatIllegalStateException().isThrownBy(listener::onHalfClose);

    awaitCollected();
    Reference.reachabilityFence(listener);
  }

  /** As gRPC's own listener keeps a request. */
  private ServerCall.Listener<Charter> keeping(ServerCall.Listener<Charter> next) {
    List<Charter> kept = new ArrayList<>();
    return new SimpleForwardingServerCallListener<>(next) {
      @Override
      public void onMessage(Charter request) {
        kept.add(request);
        shared = new WeakReference<>(kept.get(0));
      }
    };
  }

  private static <Q, A> ServerCall.Listener<Q> receive(ServerMethodDefinition<Q, A> method) {
    ServerCall.Listener<Q> listener = method.getServerCallHandler().startCall(null, new Metadata());
    listener.onMessage(method.getMethodDescriptor().parseRequest(InputStream.nullInputStream()));
    return listener;
  }

  /** Well before a call's own time is up. */
  private void awaitCollected() {
    await("the parsed request is let go")
        .atMost(ApiServer.TRANSFER_TIMEOUT.dividedBy(2))
        .until(
            () -> {
              System.gc();
              return shared.get() == null;
            });
  }

  private <T> CompletableFuture<T> later(T answer) {
    begun.incrementAndGet();
    return unstuck.thenApply(now -> answer);
  }

  /** False if it is answered instead. */
  private boolean begins(CompletableFuture<?> answer) {
    while (begun.get() == 0 && !answer.isDone()) {
      LockSupport.parkNanos(100_000);
    }
    return begun.getAndSet(0) > 0;
  }

  private double chargedBytes() {
    Matcher line =
        Pattern.compile("(?m)^fencepost_unanswered_bytes (.*)").matcher(scrape().contentUtf8());
    assertThat(line.find()).isTrue();
    return Double.parseDouble(line.group(1));
  }

  private AggregatedHttpResponse scrape() {
    return http.get("/metrics").aggregate().join();
  }

  private CompletableFuture<NodeReport> report() {
    return call(AdminGrpc.getReportMethod(), ReportRequest.getDefaultInstance());
  }

  private <Q, A> CompletableFuture<A> call(MethodDescriptor<Q, A> method, Q question) {
    return peers.call(address, method, question, PATIENCE);
  }
}
