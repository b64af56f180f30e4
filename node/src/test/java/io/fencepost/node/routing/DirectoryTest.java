package io.fencepost.node.routing;

import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Member;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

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

  private static Charter charter(int port) {
    return Charter.newBuilder()
        .addMembers(Member.newBuilder().setName("b").setAddress("127.0.0.1:" + port))
        .build();
  }

  private static Server startPeer() {
    var describing =
        new CoordinatorGrpc.CoordinatorImplBase() {
          @Override
          public void describe(DescribeRequest request, StreamObserver<ClusterMap> answer) {
            answer.onNext(ClusterMap.getDefaultInstance());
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
