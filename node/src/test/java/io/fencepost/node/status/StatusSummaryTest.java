package io.fencepost.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.CertificateReport;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.targets.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
    assertThat(status.warnings())
        .satisfiesExactly(
            it -> assertThat(it).startsWith("c did not answer"),
            it -> assertThat(it).startsWith("The shards have no replica to spare"));
    assertThat(status.unanswered()).containsExactly("c");
    assertThat(ClusterStatus.fromJson(status.toJson())).isEqualTo(status);
  }

  @Test
  void tellsOfCertificatesThatEndSoon() {
    Function<CertificateReport.Builder, ClusterStatus> with =
        report ->
            summary(
                node("a", leading(0, 1, queue(0))).toBuilder().setCertificates(report).build(),
                node("b", leading(1, 1, queue(0))),
                node("c"));
    long day = 86_400;
    CertificateReport.Builder report = CertificateReport.newBuilder().setOwnSeconds(31 * day);

    assertThat(with.apply(report).warnings()).noneMatch(it -> it.contains("certificate"));
    assertThat(with.apply(report).alarms()).isEmpty();
    assertThat(with.apply(report.setOwnSeconds(20 * day - 1)).warnings())
        .anyMatch(it -> it.startsWith("The certificate of a or of its CA expires within 20 days"));
    assertThat(with.apply(report.setCaller("ward-7").setCallerSeconds(-1)).alarms())
        .singleElement()
        .asString()
        .startsWith("The certificate of the caller ward-7 has expired");
  }

  @Test
  void warnsOfRecordsThatOutgrowTheDiskWhileMuchOfItIsStillFree() {
    long gib = 1L << 30;
    ReplicaReport.Builder records =
        leading(0, 1, queue(0)).toBuilder().setRecordBytes(50 * gib).setRecordFileBytes(50 * gib);
    NodeReport.Builder a = node("a", records.build()).toBuilder().setDiskReserveBytes(2 * gib);
    NodeReport b = node("b", leading(1, 1, queue(0)));

    assertThat(summary(a.setDiskFreeBytes(60 * gib).build(), b, node("c")).warnings()).isEmpty();
    assertThat(summary(a.setDiskFreeBytes(42 * gib).build(), b, node("c")).warnings())
        .singleElement()
        .asString()
        .contains("records of a take 51200 MiB", "can hold 61440 MiB", "add space");
  }

  @Test
  void namesAnEntityThatKeepsFailing() {
    ParkedChain.Builder failing =
        ParkedChain.newBuilder().setEntity("patient/7").setReason(ParkedChain.Reason.FAILING);
    ClusterStatus status =
        summary(
            node("a", leading(0, 1, queue(1).addParkedChains(failing))),
            node("b", leading(1, 1, queue(0))),
            node("c"));

    assertThat(status.warnings()).singleElement().asString().contains("keeps failing", "patient/7");
  }

  @Test
  void aLeaderThatNoMajorityBacksVouchesForNothing() {
    QueueReport.Builder unused = queue(0).setDatabaseId(TWO_SHARDS.getDatabases(0).getId());
    NodeReport leader = node("a", leading(0, 1, unused), leading(1, 1, unused));

    assertThat(summary(leader, node("b")).complete()).isTrue();
    assertThat(summary(leader).complete()).isFalse();
    assertThat(summary(leader).databases().get(0).complete()).isFalse();
    assertThat(usage(leader)).isEqualTo(Usage.UNKNOWN);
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
  void blamesTheDisksAndNotADatabaseThatIsUpForAFullBudget() {
    ClusterStatus status =
        summary(
            node("a", leading(0, 1, queue(1).setBudgetBytes(100).setPendingBytes(100))),
            node("b", leading(1, 1, queue(1))),
            node("c"));

    assertThat(status.alarms())
        .singleElement()
        .asString()
        .contains("is up", "add space")
        .doesNotContain("Bring it back");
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

  @Test
  void namesTheNodesThatKeepAnUpgradeUnfinished() {
    PlacementView old = PlacementSummary.viewOf(TWO_SHARDS.toBuilder().clearFormat().build());

    ClusterStatus status =
        StatusSummary.of(old, List.of(node("a"), node("b").toBuilder().clearFormat().build()));

    assertThat(status.format()).isZero();
    assertThat(status.nodes())
        .extracting(ClusterStatus.Node::format)
        .containsExactly(Formats.NEWEST, 0, 0);
    assertThat(status.warnings()).anyMatch(it -> it.contains("Upgrade and start b and c,"));
  }

  @Test
  void aDatabaseIsNewOnlyIfEveryShardSaysThatItNeverUsedIt() {
    int id = TWO_SHARDS.getDatabases(0).getId();
    NodeReport unused = node("a", leading(0, 1, queue(5).setDatabaseId(id)));

    assertThat(usage(unused, node("b", leading(1, 1, queue(0).setDatabaseId(id)))))
        .isEqualTo(Usage.NEW);
    assertThat(usage(node("b", leading(1, 1, queue(0).setDatabaseId(id).setUsed(true)))))
        .isEqualTo(Usage.USED);
    assertThat(usage(unused)).as("While a shard is silent").isEqualTo(Usage.UNKNOWN);
    assertThat(usage(unused, node("b", leading(1, 1, queue(0)))))
        .as("While a node of an older version leads")
        .isEqualTo(Usage.UNKNOWN);
  }

  @Test
  void rowsThatWereOnlyImportedAndOlderLeadersCountAsNoOffer() {
    Database database = TWO_SHARDS.getDatabases(0);
    NodeReport older = node("a", leading(0, 1, queue(0)));
    QueueReport.Builder imported = queue(0).setDatabaseId(database.getId()).setUsed(true);
    Function<NodeReport, Usage> beside =
        other -> FenceOwners.judgeByUpdates(database, TWO_SHARDS, withFollowers(older, other));

    assertThat(beside.apply(node("b", leading(1, 1, imported)))).isEqualTo(Usage.NEW);
    assertThat(beside.apply(node("b", leading(1, 1, imported.setOffered(true)))))
        .isEqualTo(Usage.USED);
    assertThat(beside.apply(node("b"))).isEqualTo(Usage.UNKNOWN);
  }

  @Test
  void aPauseIsOverOnlyAtTheWordOfALeaderThatAMajorityKnowsNoSuccessorTo() {
    ReplicaReport.Builder leader = leading(0, 1, queue(0)).toBuilder();
    Function<NodeReport, Usage> beside =
        other ->
            FenceOwners.judgePause(
                TWO_SHARDS.getDatabases(0), TWO_SHARDS, List.of(node("a", leader.build()), other));
    ReplicaReport.Builder voter = ReplicaReport.newBuilder().setShard(0);

    assertThat(beside.apply(node("b", voter.setTerm(1).build()))).isEqualTo(Usage.USED);
    assertThat(beside.apply(node("b", voter.setTerm(2).build()))).isEqualTo(Usage.UNKNOWN);
    assertThat(beside.apply(node("b"))).as("While it is cut off").isEqualTo(Usage.UNKNOWN);
    leader.getLeadingBuilder().getQueuesBuilder(0).setState(QueueReport.State.PAUSED);
    assertThat(beside.apply(node("b", voter.setTerm(1).build()))).isNotEqualTo(Usage.USED);
  }

  @Test
  void aNodeIsUpOnlyIfItsLeadersHaveItsAcknowledgements() {
    ReplicaReport.Builder leader = leading(0, 1, queue(0)).toBuilder().addSilentVoters("c");
    NodeReport b = node("b", leading(1, 1, queue(0)));

    ClusterStatus status = summary(node("a", leader.build()), b, node("c"));

    assertThat(status.nodes())
        .extracting(ClusterStatus.Node::state)
        .containsExactly("up", "up", "catching_up");
    assertThat(status.warnings()).singleElement().asString().contains("no acknowledgements");
  }

  @Test
  void lossesInAnyShardAreWarnedOf() {
    NodeReport b = node("b", leading(1, 1, queue(0).setHasLosses(true)));

    assertThat(summary(node("a", leading(0, 1, queue(0))), b, node("c")).warnings())
        .singleElement()
        .asString()
        .contains("`fencepost database lost records`");
  }

  @Test
  void aShardOfThreeHasNoneToSpareWhileANodeIsSuspendedThoughThatHasReturned() {
    ReplicaReport.Builder leader = leading(0, 1, queue(0)).toBuilder().addSuspended("c");
    leader.clearVoters().addAllVoters(List.of("a", "b"));
    NodeReport b = node("b", leading(1, 1, queue(0)));

    assertThat(summary(node("a", leader.build()), b, node("c")).warnings())
        .anyMatch(it -> it.startsWith("Shards [0] have no replica to spare"));
  }

  private static Usage usage(NodeReport... reports) {
    return FenceOwners.judge(TWO_SHARDS.getDatabases(0), TWO_SHARDS, withFollowers(reports));
  }

  /** Each node follows in those of the reported shards of which it says nothing else. */
  private static List<NodeReport> withFollowers(NodeReport... reports) {
    List<Integer> shards =
        Stream.of(reports)
            .flatMap(it -> it.getReplicasList().stream())
            .map(ReplicaReport::getShard)
            .distinct()
            .toList();
    List<NodeReport> all = new ArrayList<>();
    for (NodeReport report : reports) {
      NodeReport.Builder node = report.toBuilder();
      for (int shard : shards) {
        if (report.getReplicasList().stream().noneMatch(it -> it.getShard() == shard)) {
          node.addReplicasBuilder().setShard(shard).setRole(ReplicaReport.Role.FOLLOWER);
        }
      }
      all.add(node.build());
    }
    return all;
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
        PlacementSummary.viewOf(TWO_SHARDS).toBuilder().setLeader("a").build(),
        withFollowers(reports));
  }

  private static NodeReport node(String name, ReplicaReport... replicas) {
    return NodeReport.newBuilder()
        .setName(name)
        .setFormat(Formats.NEWEST)
        .addAllReplicas(List.of(replicas))
        .build();
  }

  private static ReplicaReport leading(int shard, long term, QueueReport.Builder queue) {
    return ReplicaReport.newBuilder()
        .setShard(shard)
        .setTerm(term)
        .setRole(ReplicaReport.Role.LEADER)
        .addAllVoters(List.of("a", "b", "c"))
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
