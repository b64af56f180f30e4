package io.fencepost.node.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fencepost.core.state.Formats;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeHealth;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.targets.AllowedHosts;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final List<Long> knownVersions = new CopyOnWriteArrayList<>();
  private final AtomicReference<SocketAddress> firstCaller = new AtomicReference<>();
  private volatile boolean failsFirstConnection;
  private volatile long questionsWaitMillis;
  private volatile int peersFormat = Formats.NEWEST;
  private volatile ClusterMap peersMap = ClusterMap.getDefaultInstance();

  @Test
  void aPeerIsReachedAgainThoughAPartitionLeftItsConnectionDead() throws IOException {
    try (Server server = startPeer();
        DeadeningProxy proxy = new DeadeningProxy(server.activeLocalPort());
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory =
            new Directory(charter(proxy.port()), Member.getDefaultInstance(), List::of, peers)) {
      directory.start();
      await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("b"));
      int before = proxy.connections();

      proxy.deadenConnections();
      await()
          .atMost(PATIENCE)
          .until(() -> proxy.connections() > before && directory.view().reachable().contains("b"));
    }
  }

  @Test
  void aPeerThatAnswersOtherCallsIsNotSilentThoughEachQuestionWaitsBehindThem() {
    questionsWaitMillis = 2_000;
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      String address = directory.charter().getMembers(0).getAddress();
      directory.start();

      await("the busy peer to count as reachable")
          .atMost(PATIENCE)
          .until(
              () -> {
                var unused =
                    peers.call(
                        address,
                        CoordinatorGrpc.getCallMethod(),
                        Request.getDefaultInstance(),
                        PATIENCE);
                return directory.view().reachable().contains("b");
              });
    }
  }

  /** Such a connection never times out, so nothing else would close it. */
  @Test
  void aPeerIsReachedThoughEveryCallOnItsFirstConnectionFails() {
    failsFirstConnection = true;
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.start();

      await("a new connection")
          .atMost(PATIENCE)
          .until(() -> directory.view().reachable().contains("b"));
    }
  }

  @Test
  void aPeerIsAskedAgainThoughItsAnswerCouldNotBeDealtWith() {
    peersMap =
        ClusterMap.newBuilder().setHealth(NodeHealth.newBuilder().setShortOfDisk(true)).build();
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.whenHealthChanges(nodes -> checkState(nodes.isEmpty(), "The listener fails"));
      directory.start();

      await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("b"));
    }
  }

  /** Nothing, HTTP/1, and HTTP/2's GOAWAY, where HTTP/2's settings belong. */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "HTTP/1.1 400 Bad Request\r\n\r\n", "\0\0\b\7\0\0\0\0\0\0\0\0\0\0\0\0\0"})
  void aPeerIsReachedThoughItsPortOnceGaveAnOddAnswer(String answer) throws IOException {
    try (ClaimedPorts ports = new ClaimedPorts();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory =
            new Directory(charter(ports.get(0)), Member.getDefaultInstance(), List::of, peers)) {
      try (ServerSocket odd = new ServerSocket(ports.get(0), 1, InetAddress.getLoopbackAddress())) {
        directory.start();
        try (Socket caller = odd.accept()) {
          caller.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
          caller.shutdownOutput();
          awaitHangUp(caller);
        }
      }

      try (Server unused = startPeer(ports.get(0))) {
        await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("b"));
      }
    }
  }

  private static void awaitHangUp(Socket caller) {
    try {
      caller.getInputStream().readAllBytes();
    } catch (IOException reset) {
      // That is how a node hangs up.
    }
  }

  @Test
  void aQuestionThatThrowsIsAskedAgain() {
    AtomicBoolean thrown = new AtomicBoolean();
    Supplier<List<ShardLeader>> leaders =
        () -> {
          checkState(thrown.getAndSet(true), "The first question fails");
          return List.of();
        };
    Charter charter = charter(1);
    try (Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = new Directory(charter, charter.getMembers(0), leaders, peers)) {
      directory.start();

      await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("b"));
    }
  }

  @Test
  void aNodeOfAnEarlierReleaseIsAsGoodAsSilent() {
    peersFormat = 0;
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.start();
      await().atMost(PATIENCE).until(() -> knownVersions.size() > 1);
      assertThat(directory.view().reachable()).doesNotContain("b");

      peersFormat = Formats.NEWEST;
      await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("b"));
    }
  }

  @Test
  void aPeerCountsAsShortOfDiskOnlyWhileItAnswers() {
    peersMap =
        ClusterMap.newBuilder().setHealth(NodeHealth.newBuilder().setShortOfDisk(true)).build();
    AtomicReference<Map<String, NodeHealth>> told = new AtomicReference<>(Map.of());
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.whenHealthChanges(told::set);
      directory.start();
      NodeHealth isShort = NodeHealth.newBuilder().setShortOfDisk(true).build();
      await().atMost(PATIENCE).until(() -> Map.of("b", isShort).equals(told.get()));

      server.stop().join();

      await().atMost(PATIENCE).until(() -> Map.of().equals(told.get()));
    }
  }

  @Test
  void theCharterIsAskedForOnlyUntilTheNewestHasCome() {
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      List<Long> told = new CopyOnWriteArrayList<>();
      // A first question that times out is asked again, so there may be several before the answer.
      AtomicInteger askedBefore = new AtomicInteger();
      directory.whenNewerCharter(
          charter -> {
            askedBefore.set(knownVersions.size());
            told.add(charter.getVersion());
          });
      Charter newer = directory.charter().toBuilder().setVersion(5).build();
      peersMap = ClusterMap.newBuilder().setCharter(newer).build();
      directory.start();

      await()
          .atMost(PATIENCE)
          .until(() -> told.size() > 1 && knownVersions.size() >= askedBefore.get() + 2);
      assertThat(knownVersions.stream().limit(askedBefore.get())).containsOnly(0L);
      assertThat(knownVersions.stream().skip(askedBefore.get())).containsOnly(5L);
      assertThat(told).containsExactly(0L, 5L);
    }
  }

  @Test
  void aClaimAloneTeachesItAChildAndARemovedNodeIsForgotten() {
    ShardLeader child =
        ShardLeader.newBuilder().setShard(7).setFrom(100).setNode("b").setTerm(1).build();
    peersMap = ClusterMap.newBuilder().addLeaders(child).build();
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.start();
      await().atMost(PATIENCE).until(() -> directory.view().ownerOf(100).equals(child));
      assertThat(directory.view().ownerOf(99).getShard()).isZero();
      ShardLeader parent = ShardLeader.newBuilder().setNode("a").setTerm(9).build();
      assertThat(directory.view().newer(parent, 100)).isEqualTo(child);

      directory.adopt(directory.charter().toBuilder().clearMembers().setVersion(1).build());
      await().atMost(PATIENCE).until(() -> directory.view().reachable().isEmpty());
      assertThat(directory.view().ownerOf(100).getShard()).isEqualTo(7);
    }
  }

  @Test
  void aLeaderThatOnlyAPeerReachesGetsItsCopyThroughThatPeer() {
    peersMap = ClusterMap.newBuilder().setHealth(NodeHealth.newBuilder().addReaches("c")).build();
    Response served = Response.newBuilder().setId(1).build();
    Response.Builder hint = Response.newBuilder();
    hint.getFailureBuilder().setCode(Code.NOT_LEADER).getLeaderBuilder().setNode("c").setTerm(2);
    Relay.Sender sender =
        (node, copy, timeout) ->
            completedFuture(
                node.equals("b") && copy.getPassOnTo().equals("c") ? served : hint.build());
    Request.Builder read = Request.newBuilder().setId(1).setEntity("e");
    read.getReadBuilder();
    Copies copies = new Copies(read.build(), new WriteIds(entity -> 0L, entity -> 0));
    ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    try (Server server = startPeer();
        Peers peers = new Peers(AllowedHosts.ANY);
        Directory directory = directoryOf(server, peers)) {
      directory.adopt(
          directory.charter().toBuilder()
              .setVersion(1)
              .setShards(
                  0,
                  ShardLayout.newBuilder()
                      .addReplicas("b")
                      .setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE)))
              .build());
      directory.start();

      await("the answer through the peer")
          .atMost(PATIENCE)
          .until(
              () ->
                  loop.submit(() -> new Relay(copies, "e", directory, sender, loop).start())
                      .get()
                      .get(),
              served::equals);
      assertThat(directory.firstHopTo("d")).as("the way to a node that nobody reaches").isEmpty();
    } finally {
      loop.shutdownNow();
    }
  }

  private static Directory directoryOf(Server peer, Peers peers) {
    return new Directory(
        charter(peer.activeLocalPort()), Member.getDefaultInstance(), List::of, peers);
  }

  private static Charter charter(int port) {
    return Charter.newBuilder()
        .addMembers(Member.newBuilder().setName("b").setAddress("127.0.0.1:" + port))
        .addShards(ShardLayout.getDefaultInstance())
        .build();
  }

  private Server startPeer() {
    return startPeer(0);
  }

  private Server startPeer(int port) {
    var describing =
        new CoordinatorGrpc.CoordinatorImplBase() {
          @Override
          public void describe(DescribeRequest request, StreamObserver<ClusterMap> answer) {
            SocketAddress caller = ServiceRequestContext.current().remoteAddress();
            firstCaller.compareAndSet(null, caller);
            if (failsFirstConnection && caller.equals(firstCaller.get())) {
              answer.onError(Status.UNAVAILABLE.asRuntimeException());
              return;
            }
            knownVersions.add(request.getKnownVersion());
            ClusterMap map = peersMap.toBuilder().setFormat(peersFormat).build();
            Runnable reply =
                () -> {
                  answer.onNext(map);
                  answer.onCompleted();
                };
            var unused =
                ServiceRequestContext.current()
                    .eventLoop()
                    .schedule(reply, questionsWaitMillis, TimeUnit.MILLISECONDS);
          }

          @Override
          public void call(Request request, StreamObserver<Response> answer) {
            answer.onNext(Response.getDefaultInstance());
            answer.onCompleted();
          }
        };
    Server server =
        Server.builder()
            .http(new InetSocketAddress("127.0.0.1", port))
            .service(GrpcService.builder().addService(describing).build())
            .build();
    server.start().join();
    return server;
  }
}
