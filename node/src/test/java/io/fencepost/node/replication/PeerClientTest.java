package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.targets.AllowedHosts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerClientTest {
  private final PeerClient client = new PeerClient();

  @AfterEach
  void close() {
    client.shutdown();
  }

  /**
   * A follower sends no entries, so no call tells it that the wire it will need to lead is dead.
   */
  @Test
  void wiresThatAPartitionLeftDeadAreReplacedBeforeTheyAreNeeded() throws IOException {
    try (ClaimedPorts ports = new ClaimedPorts();
        PeerServer unused =
            new PeerServer(
                new Endpoint("127.0.0.1", ports.get(0)),
                "127.0.0.1",
                Optional.empty(),
                call -> Optional.empty(),
                group -> {},
                Beats.EMPTY);
        DeadeningProxy proxy = new DeadeningProxy(ports.get(0))) {
      Endpoint peer = new Endpoint("127.0.0.1", proxy.port());
      await().until(() -> connect(peer) && proxy.connections() >= 2);
      int before = proxy.connections();
      forAWhile(() -> connect(peer));
      assertThat(proxy.connections()).as("idle wires are kept").isEqualTo(before);

      proxy.deadenConnections();
      await().until(() -> connect(peer) && proxy.connections() >= before + 2);
    }
  }

  @Test
  void aFrozenPeerWhoseKernelAcceptsConnectionsDoesNotCountAsReached() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      forAWhile(() -> !connect(new Endpoint("127.0.0.1", frozen.getLocalPort())));
    }
  }

  @Test
  void neitherPortOfAHostThatIsNotAllowedIsTried() throws IOException {
    AllowedHosts others = AllowedHosts.of(List.of("elsewhere"));
    client.connectOnlyTo(others, Optional.empty());
    try (ServerSocketChannel port = ServerSocketChannel.open();
        Peers peers = new Peers(others)) {
      port.bind(new InetSocketAddress("127.0.0.1", 0)).configureBlocking(false);
      Endpoint peer = new Endpoint("127.0.0.1", port.socket().getLocalPort());

      assertThat(peers.identify(List.of(peer.toString()))).isEmpty();
      forAWhile(() -> !connect(peer));
      assertThat(port.accept()).isNull();
    }
  }

  @Test
  void aPeerThatDiesIsReportedWithoutAnotherCallToConnect() {
    Queue<Endpoint> turnedAway = new ConcurrentLinkedQueue<>();
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint peer = new Endpoint("127.0.0.1", ports.get(0));
      try (PeerServer unused =
          new PeerServer(
              peer,
              "127.0.0.1",
              Optional.empty(),
              call -> Optional.empty(),
              group -> {},
              Beats.EMPTY)) {
        await().until(() -> connect(peer));
        client.whenTurnedAway(turnedAway::add);
        assertThat(turnedAway).isEmpty();
      }
      await().until(() -> turnedAway.contains(peer));
    }
  }

  @Test
  void wiresToAPeerThatIsNoLongerWantedAreClosed() {
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint peer = new Endpoint("127.0.0.1", ports.get(0));
      try (PeerServer unused =
          new PeerServer(
              peer,
              "127.0.0.1",
              Optional.empty(),
              call -> Optional.empty(),
              group -> {},
              Beats.EMPTY)) {
        await().until(() -> connect(peer));
        client.closeUnwanted(System.nanoTime() + Duration.ofMinutes(1).toNanos());
        await().until(() -> !client.checkConnection(peer));
      }
    }
  }

  /** This form of the loopback address works on a machine without IPv6 too. */
  @Test
  void aSnapshotAtAnIpv6AddressIsFetchedOverTheLeadersWire() {
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint leader = new Endpoint("[::ffff:7f00:1]", ports.get(0));
      InstallSnapshotRequest request =
          InstallSnapshotRequest.newBuilder()
              .setGroupId("group")
              .setServerId(leader.toString())
              .setPeerId("follower:1")
              .setTerm(1)
              .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(1).setLastIncludedTerm(1))
              .setUri("remote://" + leader + "/7")
              .build();
      DefaultRaftClientService service =
          new DefaultRaftClientService(null) {
            @Override
            public boolean connect(Endpoint source) {
              return client.checkConnection(source);
            }
          };
      try (PeerServer unused =
          new PeerServer(
              leader,
              "127.0.0.1",
              Optional.empty(),
              call -> Optional.empty(),
              group -> {},
              Beats.EMPTY)) {
        await().until(() -> connect(leader));
        SnapshotCopierOptions options = new SnapshotCopierOptions();
        options.setRaftClientService(service);
        String uri = PeerClient.fetchable(request, leader).getUri();

        await().until(() -> connect(leader) && new RemoteFileCopier().init(uri, null, options));
      }
    }
  }

  @Test
  void aWireThatHasLedToAnotherNodeIsGivenUp() {
    Queue<Endpoint> turnedAway = new ConcurrentLinkedQueue<>();
    client.whenTurnedAway(turnedAway::add);
    client.exchange(new NamedBeats(1, 2));
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint peer = new Endpoint("127.0.0.1", ports.get(0));
      try (PeerServer unused = serve(peer, new NamedBeats(3, 1), group -> {})) {
        await().until(() -> connect(peer) || turnedAway.contains(peer));
        assertThat(connect(peer)).isFalse();
      }
    }
  }

  @Test
  void whileEntriesAreStuckTheHeartbeatsWireCarriesLargePacketsToo() throws Exception {
    NamedBeats follower = new NamedBeats(2, 1);
    CompletableFuture<?> stuck = new CompletableFuture<>();
    client.exchange(new NamedBeats(1, 2));
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint peer = new Endpoint("127.0.0.1", ports.get(0));
      try (PeerServer unused = serve(peer, follower, group -> stuck.join())) {
        await().until(() -> connect(peer) && follower.largeOnes.get() >= 2);

        AppendEntriesRequest entries = heartbeat().setData(ByteString.EMPTY).build();
        client.invokeAsync(peer, entries, null, (answer, failure) -> {}, 600_000);

        await().until(() -> connect(peer) && follower.largeOnes.get() >= 6);
      } finally {
        stuck.complete(null);
      }
    }
  }

  @Test
  void theAnswerToAHeartbeatIsAwaitedForAsLongAsItCouldKeepTheLeader() throws Exception {
    CompletableFuture<Long> endedNanos = new CompletableFuture<>();
    try (ClaimedPorts ports = new ClaimedPorts()) {
      Endpoint peer = new Endpoint("127.0.0.1", ports.get(0));
      try (PeerServer unused = serve(peer, Beats.EMPTY, group -> endedNanos.join())) {
        await().until(() -> connect(peer));
        InvokeCallback ended =
            new InvokeCallback() {
              @Override
              public void complete(Object answer, Throwable failure) {
                endedNanos.complete(System.nanoTime());
              }

              @Override
              public Executor executor() {
                return Runnable::run;
              }
            };
        long sentNanos = System.nanoTime();

        client.invokeAsync(peer, heartbeat().build(), null, ended, Engine.ELECTION_TIMEOUT_MS / 2);

        assertThat(Duration.ofNanos(endedNanos.join() - sentNanos))
            .isGreaterThanOrEqualTo(Duration.ofMillis(Engine.STEP_DOWN_MS));
      }
    }
  }

  private static final class NamedBeats implements Beats {
    final AtomicInteger largeOnes = new AtomicInteger();
    private final long self;
    private final long peer;

    NamedBeats(long self, long peer) {
      this.self = self;
      this.peer = peer;
    }

    @Override
    public ReplicaMark own() {
      return ReplicaMark.newBuilder().setSender(self).build();
    }

    @Override
    public boolean accept(ReplicaMark beat) {
      largeOnes.addAndGet(beat.getSerializedSize() >= 9_000 ? 1 : 0);
      return true;
    }

    @Override
    public boolean mayBeFrom(String address, ReplicaMark beat) {
      return beat.getSender() == peer;
    }
  }

  private static PeerServer serve(Endpoint address, Beats beats, Consumer<String> leaderHeard) {
    return new PeerServer(
        address, "127.0.0.1", Optional.empty(), call -> Optional.empty(), leaderHeard, beats);
  }

  private static AppendEntriesRequest.Builder heartbeat() {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("group")
        .setServerId("leader:1")
        .setPeerId("follower:1")
        .setTerm(1)
        .setPrevLogTerm(1)
        .setPrevLogIndex(1)
        .setCommittedIndex(1);
  }

  private boolean connect(Endpoint peer) {
    client.connect(peer);
    return client.checkConnection(peer);
  }
}
