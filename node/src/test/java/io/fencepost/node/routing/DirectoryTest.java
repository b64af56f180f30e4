package io.fencepost.node.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final List<Long> knownVersions = new CopyOnWriteArrayList<>();
  private volatile ClusterMap peersMap = ClusterMap.getDefaultInstance();

  @Test
  void aPeerIsReachedAgainThoughAPartitionLeftItsConnectionDead() throws IOException {
    try (Server server = startPeer();
        DeadeningProxy proxy = new DeadeningProxy(server.activeLocalPort());
        Peers peers = new Peers();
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
  void theCharterIsAskedForOnlyUntilTheNewestHasCome() {
    try (Server server = startPeer();
        Peers peers = new Peers();
        Directory directory = directoryOf(server, peers)) {
      List<Long> told = new CopyOnWriteArrayList<>();
      directory.whenNewerCharter(charter -> told.add(charter.getVersion()));
      Charter newer = directory.charter().toBuilder().setVersion(5).build();
      peersMap = ClusterMap.newBuilder().setCharter(newer).build();
      directory.start();

      await().atMost(PATIENCE).until(() -> knownVersions.size() >= 3);
      assertThat(knownVersions).startsWith(0L, 5L, 5L);
      assertThat(told).containsExactly(0L, 5L);
    }
  }

  @Test
  void aClaimAloneTeachesItAChildAndARemovedNodeIsForgotten() {
    ShardLeader child =
        ShardLeader.newBuilder().setShard(7).setFrom(100).setNode("b").setTerm(1).build();
    peersMap = ClusterMap.newBuilder().addLeaders(child).build();
    try (Server server = startPeer();
        Peers peers = new Peers();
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
    var describing =
        new CoordinatorGrpc.CoordinatorImplBase() {
          @Override
          public void describe(DescribeRequest request, StreamObserver<ClusterMap> answer) {
            knownVersions.add(request.getKnownVersion());
            answer.onNext(peersMap);
            answer.onCompleted();
          }
        };
    Server server =
        Server.builder()
            .http(new InetSocketAddress("127.0.0.1", 0))
            .service(GrpcService.builder().addService(describing).build())
            .build();
    server.start().join();
    return server;
  }
}
