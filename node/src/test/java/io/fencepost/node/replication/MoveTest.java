package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.awaitAt;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import io.fencepost.node.Stalls;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaReport.Role;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves that placement would ask for. The shard begins on a, b and c, and a leads. */
class MoveTest {
  @TempDir Path folder;

  @Test
  void everyReplicaMovesUnderWritesAndNoneIsLost() throws Exception {
    try (Sites sites = new Sites(folder, 3, 6)) {
      sites.found();
      AtomicBoolean moved = new AtomicBoolean();
      CompletableFuture<List<String>> written =
          CompletableFuture.supplyAsync(() -> writeUntil(moved, sites));
      try {
        for (String voters : List.of("dbc", "dec", "def")) {
          sites.moveTo(voters);
        }
      } finally {
        moved.set(true);
      }
      awaitAt(sites.named("def"), written.get().toArray(String[]::new));
      assertThat(sites.leader().report().getVotersList()).containsExactly("d", "e", "f");
      for (Site left : sites.named("abc")) {
        await().until(() -> left.state().removed);
        assertThat(left.hasTombstoneOnly()).isTrue();
      }
    }
  }

  @Test
  void aMoveIsAbandonedAndItsLearnerDeletesItself() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site d = sites.get(3);
      sites.addLearnerFor("abd");
      awaitAt(List.of(d), "first");
      assertThat(sites.leader().report().getLearnersList()).containsExactly("d");
      assertThat(sites.leader().log().votersForSplit()).isEmpty();

      sites.moveTo("abc");
      await().until(() -> d.state().removed);
      sites.write("second");

      // Its tombstone gives way to a new replica, which must then survive a start.
      sites.moveTo("abd");
      d.stop();
      d.boot();
      assertThat(d.hasReplica()).isTrue();
      awaitAt(sites.named("abd"), "first", "second");
    }
  }

  @Test
  void aMoveGoesOnWhenEveryNodeStopsAfterEachStep() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site d = sites.get(3);
      stepUntil(sites, "abd", () -> sites.leader().report().getLearnersCount() == 1);
      restartAllAndWrite(sites, "added");
      await().until(() -> d.values().contains("added"));
      restartAllAndWrite(sites, "filled");

      Site leader = sites.leader();
      String name = leader.member.getName();
      String voters = name + (name.equals("b") ? "c" : "b") + "d";
      sites.holdUpChangesOf(leader);
      stepUntil(sites, voters, () -> leader.report().getVotersCount() == 4);
      restartAllAndWrite(sites, "joint");

      stepUntil(
          sites,
          voters,
          () -> d.report().getVotersCount() == 3 && d.report().getLearnersCount() == 0);
      restartAllAndWrite(sites, "changed");
      sites.moveTo(voters);
      restartAllAndWrite(sites, "settled");
      awaitAt(sites.named(voters), "first", "added", "filled", "joint", "changed", "settled");
    }
  }

  @Test
  void aLeaderMovesAwayWhenEveryNodeStopsAtItsHandOverAndInMidChange() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      await().until(() -> sites.stepTowards("dbc").getWaiting().endsWith("take over as leader"));
      restartAllAndWrite(sites, "handed over");

      // Only a is asked, since its heir would begin the change before that can be held up.
      await()
          .until(
              () -> {
                a.log().moveTowards(List.of("d", "b", "c")).join();
                return sites.leader() != a;
              });
      Site leader = sites.leader();
      sites.holdUpChangesOf(leader);
      stepUntil(sites, "dbc", () -> leader.report().getVotersCount() == 4);
      restartAllAndWrite(sites, "joint");

      sites.moveTo("dbc");
      restartAllAndWrite(sites, "settled");
      awaitAt(sites.named("dbc"), "first", "handed over", "joint", "settled");
      await().until(a::hasTombstoneOnly);
    }
  }

  @Test
  void aSilentVoterIsNotDroppedWhileTheShardNeedsIt() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      sites.get(1).stop();
      // c still takes entries, but answers no question in time, as with a slow disk.
      a.cutTo(sites.get(2), ReplicaCall.class);

      await().during(Duration.ofSeconds(7)).until(() -> !sites.stepTowards("abd").getDone());

      sites.write("second");
      awaitAt(sites.named("ac"), "first", "second");
    }
  }

  @Test
  void aVoterThatWasDroppedWhileCutOffConfirmsNothingAndDeletesItself() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      long term = a.state().term;
      a.stopClock();
      sites.cutOff(a);
      a.state().term = 0; // So that the test asks the real leader for steps.
      stepUntil(sites, "dbc", () -> sites.leader().report().getVotersCount() == 2);
      sites.write("second");

      sites.heal();
      AtomicBoolean confirmed = new AtomicBoolean();
      a.log().confirm(term, () -> confirmed.set(true));
      sites.moveTo("dbc");

      await().until(() -> a.state().removed);
      assertThat(confirmed).isFalse();
      awaitAt(sites.named("dbc"), "first", "second");
    }
  }

  @Test
  void aDeadVoterIsReplacedAndRestartsNoLongerWaitForIt() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      sites.get(2).stop();
      sites.moveTo("abd");
      sites.named("abd").forEach(Site::stop);
      sites.named("abd").forEach(Site::boot);
      sites.write("second");
      awaitAt(sites.named("abd"), "first", "second");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "b"})
  void aSoleVoterIsJoinedOrReplaced(String voters) throws IOException {
    try (Sites sites = new Sites(folder, 1, 3)) {
      sites.found();
      sites.moveTo(voters);
      sites.get(0).stop();
      sites.write("second");
      awaitAt(sites.named(voters.replace("a", "")), "first", "second");
    }
  }

  @Test
  void aNodeThatStartedAsALearnerIsElectedWhenOnlyItsLogCanWin() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      Site d = sites.get(3);
      sites.addLearnerFor("abd");
      awaitAt(List.of(d), "first");
      await().until(() -> d.report().getLearnersList().contains("d"));
      d.stop();
      d.boot();
      // b never hears that d votes, so to b it is a stranger.
      a.cutTo(sites.get(1), AppendEntriesRequest.class);
      a.cutTo(sites.get(1), InstallSnapshotRequest.class);
      Stalls.outlast();
      stepUntil(sites, "abd", () -> d.report().getVotersList().equals(List.of("a", "b", "d")));
      sites.write("x");
      // The log then no longer reaches back to b, so a tries to send it a snapshot.
      Sites.snapshot(a);
      sites.write("y");
      Sites.snapshot(a);
      forAWhile(() -> !sites.get(1).values().contains("x"));
      a.stop();
      await().until(d::leads);
      awaitAt(sites.named("bd"), "first", "x", "y");
    }
  }

  @Test
  void aLearnerCopiesASnapshotAndLeadsIfTheCharterSaysSo() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site d = sites.get(3);
      Sites.snapshot(sites.leader());
      sites.write("second");
      Sites.snapshot(sites.leader());
      Charter.Builder charter = sites.charter.toBuilder().setVersion(1);
      charter.getShardsBuilder(0).addLearners("d");
      d.stop();
      d.start(charter.build(), false);
      forAWhile(() -> d.hasReplica() && d.report().getRole() == Role.WAITING);

      sites.moveTo("dab");
      assertThat(d.state().loads).hasValue(1);
      charter
          .setVersion(2)
          .getShardsBuilder(0)
          .clearLearners()
          .setReplicas(2, "a")
          .setReplicas(0, "d");
      sites.all.forEach(site -> site.replication().adopt(charter.build()));
      await().until(d::leads);
      awaitAt(sites.named("dab"), "first", "second");
    }
  }

  @Test
  void theReplicaThatShouldLeadTakesOverBeforeALearnerIsAdded() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site b = sites.get(1);
      await().until(() -> b.report().getRole() == Role.FOLLOWER);
      Charter.Builder charter = sites.charter.toBuilder().setVersion(1);
      charter.getShardsBuilder(0).setReplicas(0, "b").setReplicas(1, "a");
      sites.all.forEach(site -> site.replication().adopt(charter.build()));

      sites.addLearnerFor("bad");

      assertThat(b.leads()).isTrue();
    }
  }

  @Test
  void aReplicaThatIsDeletedLeavesNoThreadsOfItsOwn() throws IOException {
    try (Sites sites = new Sites(folder, 2, 3)) {
      sites.found();
      Set<Thread> before = threadsOfReplicas();
      sites.moveTo("abc");
      assertThat(before.containsAll(threadsOfReplicas())).isFalse();
      sites.moveTo("ab");
      await().untilAsserted(() -> assertThat(threadsOfReplicas()).isSubsetOf(before));
    }
  }

  private static Set<Thread> threadsOfReplicas() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("Disruptor"))
        .collect(Collectors.toSet());
  }

  @Test
  void aNodeThatIsDownIsNotMadeALearner() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      sites.get(3).stop();
      assertThat(sites.stepTowards("abd").getWaiting()).isEqualTo("[d] to answer");
    }
  }

  @Test
  void aSplitRecordHoldsOnlyWhereItsVotersAreTheOnlyMembers() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      List<Member> voters = sites.get(0).log().votersForSplit().orElseThrow();
      assertThat(voters).isEqualTo(sites.charter.getMembersList().subList(0, 3));
      assertThat(sites.get(1).log().votersForSplit()).isEmpty();
      Site b = sites.get(1);
      Map<String, Boolean> verdicts = new ConcurrentHashMap<>();
      b.state().onValue =
          (index, value) ->
              verdicts.put(
                  value,
                  b.log().hasMembersAt(index, Split.newBuilder().addAllVoters(voters).build()));

      sites.write("before");
      sites.addLearnerFor("abd");
      sites.write("learner");
      sites.moveTo("abd");
      sites.write("moved");

      await().until(() -> verdicts.containsKey("moved"));
      assertThat(verdicts).isEqualTo(Map.of("before", true, "learner", false, "moved", false));
    }
  }

  private static void stepUntil(Sites sites, String voters, BooleanSupplier reached) {
    await()
        .until(
            () -> {
              sites.stepTowards(voters);
              return reached.getAsBoolean();
            });
  }

  private static void restartAllAndWrite(Sites sites, String value) {
    sites.all.forEach(Site::stop);
    sites.heal();
    sites.all.forEach(Site::boot);
    sites.write(value);
  }

  private static List<String> writeUntil(AtomicBoolean stop, Sites sites) {
    List<String> written = new ArrayList<>(List.of("first"));
    while (!stop.get()) {
      String value = "value " + written.size();
      sites.write(value + "\n" + "x".repeat(20_000));
      written.add(value);
    }
    return written;
  }
}
