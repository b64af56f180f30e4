package io.fencepost.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusSummaryTest {
  private static final Charter TWO_SHARDS =
      Charters.draft(
          "c",
          Stream.of("a", "b", "c")
              .map(
                  it ->
                      Member.newBuilder()
                          .setName(it)
                          .setAddress(it + ":1")
                          .setReplicationAddress(it + ":2")
                          .build())
              .toList(),
          2,
          Map.of("records", "db:1"));

  @Test
  void sumsADatabaseOverTheShards() {
    ClusterStatus status =
        summary(
            node(
                "a", leading(0, 1, queue(100).setOldestMs(5).setPeakPending(300).setDrainRate(30))),
            node(
                "b",
                leading(1, 1, queue(100).setOldestMs(9).setPeakPending(500).setArrivalRate(10))));

    ClusterStatus.Database records = status.databases().get(0);
    assertThat(status.complete()).isTrue();
    assertThat(records.pending()).isEqualTo(200);
    assertThat(records.oldestMs()).isEqualTo(9);
    assertThat(records.secondsToGo()).isEqualTo(10);
    assertThat(records.progress()).isEqualTo(0.75);
    assertThat(status.warnings()).singleElement().asString().startsWith("c did not answer");
    assertThat(status.unanswered()).containsExactly("c");
    assertThat(ClusterStatus.fromJson(status.toJson())).isEqualTo(status);
  }

  @Test
  void doesNotTakeADeposedLeadersLagForTheWholeTruth() {
    ReplicaReport laterTerm = ReplicaReport.newBuilder().setShard(0).setTerm(2).build();
    ClusterStatus status =
        summary(node("a", leading(0, 1, queue(0))), node("b", laterTerm, leading(1, 1, queue(0))));

    assertThat(status.shards().get(0).leader()).isNull();
    assertThat(status.complete()).isFalse();
    assertThat(status.databases().get(0).state()).isEqualTo("unknown");
    assertThat(status.alarms()).singleElement().asString().contains("may be higher");
  }

  @Test
  void warnsByTheFullestShardAndRaisesAnAlarmForADatabaseThatWentBack() {
    ParkedChain behind =
        ParkedChain.newBuilder().setReason(ParkedChain.Reason.DATABASE_BEHIND).build();
    ClusterStatus status =
        summary(
            node("a", leading(0, 1, queue(1).setBudgetBytes(100).setPendingBytes(60))),
            node("b", leading(1, 1, queue(1).setBudgetBytes(100).addParkedChains(behind))),
            node("c"));

    assertThat(status.warnings()).singleElement().asString().contains("60% of its disk budget");
    assertThat(status.alarms()).singleElement().asString().contains("went back in time");
  }

  @Test
  void countsABacklogOnceWhileAParentsReportIsFromBeforeItsSplit() {
    ClusterStatus status =
        summary(
            node("a", owning(0, 0, 2, 100), owning(2, 1, 2, 40)), node("b", owning(1, 2, 4, 5)));

    assertThat(status.databases().get(0).pending()).isEqualTo(105);
    assertThat(status.complete()).isFalse();
  }

  @Test
  void isCompleteAfterASplitOnlyWithTheChildThoughTheCharterLacksIt() {
    NodeReport other = node("b", owning(1, 2, 4, 5));
    assertThat(summary(node("a", owning(0, 0, 1, 60)), other).complete()).isFalse();

    ClusterStatus status = summary(node("a", owning(0, 0, 1, 60), owning(2, 1, 2, 40)), other);
    assertThat(status.complete()).isTrue();
    assertThat(status.databases().get(0).pending()).isEqualTo(105);
    assertThat(status.shards()).extracting(ClusterStatus.Shard::id).containsExactly(0, 2, 1);
  }

  private static ReplicaReport owning(int shard, int fromQuarter, int untilQuarter, long pending) {
    long quarter = KeyHash.SPACE / 4;
    return leading(shard, 1, queue(pending)).toBuilder()
        .setRange(
            HashRange.newBuilder().setFrom(fromQuarter * quarter).setUntil(untilQuarter * quarter))
        .build();
  }

  private static ClusterStatus summary(NodeReport... reports) {
    return StatusSummary.of(
        PlacementSummary.viewOf(TWO_SHARDS).toBuilder().setLeader("a").build(), List.of(reports));
  }

  private static NodeReport node(String name, ReplicaReport... replicas) {
    return NodeReport.newBuilder().setName(name).addAllReplicas(List.of(replicas)).build();
  }

  private static ReplicaReport leading(int shard, long term, QueueReport.Builder queue) {
    return ReplicaReport.newBuilder()
        .setShard(shard)
        .setTerm(term)
        .setLeading(LeaderReport.newBuilder().addQueues(queue))
        .build();
  }

  private static QueueReport.Builder queue(long pending) {
    return QueueReport.newBuilder()
        .setDatabase("records")
        .setState(QueueReport.State.UP)
        .setPending(pending);
  }
}
