package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.util.Endpoint;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.node.routing.Peers;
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
import java.util.concurrent.ConcurrentLinkedQueue;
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

  private boolean connect(Endpoint peer) {
    client.connect(peer);
    return client.checkConnection(peer);
  }
}
