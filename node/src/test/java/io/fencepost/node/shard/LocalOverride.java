package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.history.Conductor;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.BeginHistoryResponse;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.SealRequest;
import io.fencepost.protocol.SealResponse;
import io.fencepost.protocol.ShardLayout;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * Runs the real conductor on {@link LocalShards}, whose nodes have no admin service. The placement
 * group is on a node that only answers the conductor, if most others do, and only those who answer
 * an override hear of it.
 */
final class LocalOverride {
  private final LocalShards cluster;
  private Charter charter;
  private ThrowingCallable onceSealed = () -> {};

  LocalOverride(LocalShards cluster) {
    this.cluster = cluster;
    Charter.Builder whole = cluster.charter.toBuilder().setVersion(1).setFormat(Formats.NEWEST);
    whole.addMembersBuilder().setName("p").setReplicationAddress("127.0.0.1:1");
    for (int i = 0; i < whole.getMembersCount(); i++) {
      whole.getMembersBuilder(i).setAddress("127.0.0.1:" + (2 + i));
    }
    whole.getPlacementBuilder().setId(Charters.PLACEMENT_GROUP).addReplicas("p");
    charter = whole.build();
  }

  Charter charter() {
    return charter;
  }

  /** As placement would have recorded them. */
  void list(ShardLayout... shards) {
    charter =
        charter.toBuilder()
            .setVersion(charter.getVersion() + 1)
            .clearShards()
            .addAllShards(List.of(shards))
            .build();
  }

  BeginHistoryResponse run(List<String> answering) {
    return run(answering, () -> {});
  }

  /**
   * @param meanwhile runs when the copies are made, and before any node has the new charter. A node
   *     that it stops goes on answering the conductor, as if only its replication port were cut.
   */
  BeginHistoryResponse run(List<String> answering, ThrowingCallable meanwhile) {
    onceSealed = meanwhile;
    BeginHistoryRequest.Builder request =
        BeginHistoryRequest.newBuilder().addAllAnswering(answering);
    if (answering.size() > 1) {
      request.addAnswering("p");
    }
    return new Conductor(this::call, request.build()).run();
  }

  /** The conductor dies when the copies are made. */
  void cutShort(List<String> answering) {
    assertThatThrownBy(() -> run(answering, () -> fail("cut short")))
        .hasMessageContaining("cut short");
  }

  @SuppressWarnings("unchecked") // Each question has the answer of its method.
  private <Q, A> CompletableFuture<A> call(
      String node, MethodDescriptor<Q, A> unusedMethod, Q question, Duration unusedTimeout) {
    return CompletableFuture.completedFuture((A) answer(node, question));
  }

  private Object answer(String node, Object question) {
    if (node.equals("p") && question instanceof SealRequest) {
      return SealResponse.newBuilder().setReady(true).build();
    } else if (node.equals("p") && question instanceof ReportRequest) {
      NodeReport.Builder report = NodeReport.newBuilder().setName(node);
      report
          .getPlacementBuilder()
          .setShard(Charters.PLACEMENT_GROUP)
          .setHistory(Histories.of(charter, Charters.PLACEMENT_GROUP))
          .setRole(ReplicaReport.Role.LEADER);
      return report.build();
    } else if (question instanceof SealRequest seal) {
      return cluster.on(node).orElseThrow().replication().seal(seal);
    } else if (question instanceof ReportRequest) {
      NodeReport.Builder report = NodeReport.newBuilder().setName(node);
      cluster.on(node).ifPresent(shards -> report.addAllReplicas(shards.report().join()));
      return report.build();
    } else if (question instanceof Charter shared) {
      if (!shared.equals(charter)) {
        assertThatCode(onceSealed).doesNotThrowAnyException();
        charter = shared;
      }
      cluster.on(node).ifPresent(shards -> shards.adopt(shared));
    }
    return Identity.newBuilder().setCharter(charter).build();
  }
}
