package io.fencepost.raft;

import static io.fencepost.raft.Stage.HISTORY;
import static io.fencepost.raft.Stage.bringing;
import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.Rejected;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest extends Scene {
  @Test
  void fullLinksHoldBackOnlyWhatIsCommittedAlready() {
    stage.isolate(c);
    a.linksAreFull = true;
    stage.commit(a, "x", "y");
    stage.heal();
    assertThat(c.replayed).isEmpty();

    a.linksAreFull = false;
    stage.pass(200);

    assertThat(c.replayed).containsExactly("x", "y");
  }

  @Test
  void aLeaderThatIsShortOfMemoryReadsBackWhatASlowFollowerNeeds() {
    stage.hold(Stage.to(c));
    for (int i = 0; i < 100; i++) {
      stage.commit(a, "update " + i);
    }
    assertThat(a.replica.cachedBytes()).isPositive();

    a.replica.limitCache(0);
    stage.settle();
    assertThat(a.replica.cachedBytes()).isZero();

    stage.heal();
    assertThat(c.replayed).isEqualTo(a.replayed);
    long end = a.status().last().index();
    assertThat(a.replica.followers()).containsEntry(c.id, new Acknowledged(end, end));
  }

  /** Only files that were converted from another history can bring that about. */
  @Test
  void aSnapshotDoesNotPassForEntriesOfALaterTerm() {
    Position common = b.status().last();
    stage.commit(a, "x", "y");
    stage.pass(200);
    b.takeSnapshot();
    stage.settle();
    Entry other = new Entry(new Position(9, common.index() + 1), ByteString.EMPTY, null);

    assertThatThrownBy(() -> sendToB(c, new Append(9, 0, common, List.of(other), 0)))
        .hasMessageContaining("contradicts a committed one");
  }

  /** An entry is stored, replaced and stored again, while the first sync is still under way. */
  @Test
  void aSyncDoesNotVouchForAnEntryThatWasReplacedAndCameBack() {
    begin(
        5,
        new RaftSettings(
            1L << 50, 1L << 50, 50_000_000, 200_000_000, 1, 1_000, /* cacheBytes= */ 0));
    stage.pass(100);
    stage.isolate(b);
    stage.sent.clear();
    b.diskStalls = true;
    b.reads = 0;
    Position common = b.status().last();
    Entry x = new Entry(new Position(2, 3), ByteString.copyFromUtf8("x"), null);
    Entry rival = new Entry(new Position(3, 3), ByteString.copyFromUtf8("rival"), null);
    Entry first = new Entry(new Position(4, 4), ByteString.EMPTY, null);

    sendToB(a, new Append(2, 0, common, List.of(x), 2));
    int firstSync = b.recordsStored();
    sendToB(c, new Append(3, 0, common, List.of(rival), 2));
    int secondSync = b.recordsStored();
    sendToB(d, new Append(4, 0, common, List.of(x, first), 2));
    for (int sync : List.of(firstSync, secondSync)) {
      b.syncThrough(sync);
      stage.settle();
    }
    assertThat(stage.sent(of(Accepted.class))).extracting(Envelope::to).containsExactly(a.id, c.id);

    // The disk holds the rival, so B can replay x only if it has kept it in memory.
    sendToB(d, new Append(4, 0, first.position(), List.of(), 4));
    assertThat(b.replayed).containsExactly("x");
    assertThat(b.reads).isZero();
  }

  @Test
  void followersCommitWithoutTheLeadersDiskButNotWithOneOfTheirOwn() {
    a.diskStalls = true;
    stage.commit(a, "x");

    b.diskStalls = true;
    a.propose("y");
    stage.pass(200);
    assertThat(a.replayed).containsExactly("x");

    a.diskStalls = false;
    stage.settle();
    assertThat(a.replayed).containsExactly("x", "y");
  }

  /** Figure 8 of the paper on Raft. */
  @Test
  void anEarlierTermsEntryOnAMajorityIsNotYetCommitted() {
    stage.lose(of(Append.class));
    a.propose("x");
    stage.settle();
    stage.elect(c);
    long rivalsTerm = c.status().term();
    stage.isolate(c);
    stage.lose(bringing(entry -> entry.term() > rivalsTerm));
    stage.elect(a);
    stage.pass(200);
    assertThat(b.status().last().index()).isEqualTo(c.status().last().index());
    assertThat(a.replayed).isEmpty();

    stage.isolate(a);
    stage.lose(envelope -> false);
    stage.join(c, b);
    stage.stand(c);
    stage.elect(c);
    stage.commit(c, "y");
    stage.heal();
    assertThat(a.replayed).containsExactly("y");
  }

  @Test
  void aLongTailOfAnOldTermIsFoundInOneAttempt() {
    stage.lose(of(Append.class));
    IntStream.range(0, 20).forEach(number -> a.propose("lost"));
    stage.settle();
    stage.isolate(a);
    stage.lose(envelope -> false);
    stage.elect(b);
    IntStream.range(0, 10).forEach(number -> stage.commit(b, "kept"));
    stage.elect(c);
    stage.sent.clear();

    stage.heal();

    assertThat(a.replayed).hasSize(10).containsOnly("kept");
    assertThat(stage.sent(from(a).and(of(Rejected.class))))
        .extracting(sent -> ((Rejected) sent.message()).attempt())
        .containsOnly(0L);
  }

  @Test
  void lateAndRepeatedMessagesCutNothingOffAndSendNothingAgain() {
    stage.lose(to(b));
    stage.commit(a, "x");
    stage.heal();
    stage.commit(a, "y", "z");
    stage.pass(100);
    List<Envelope> old = List.copyOf(stage.sent);
    Position last = b.status().last();
    stage.sent.clear();

    old.forEach(stage::deliver);
    stage.pass(200);

    assertThat(b.status().last()).isEqualTo(last);
    assertThat(b.replayed).containsExactly("x", "y", "z");
    assertThat(stage.sent(bringing(entry -> true))).isEmpty();
  }

  @Test
  void aFollowerThatDoesNotAnswerIsSentOneWindowAtMost() {
    stage.lose(from(c));
    for (int i = 0; i < 50; i++) {
      stage.commit(a, "x".repeat(68));
      stage.pass(20);
    }
    assertThat(stage.sent(to(c).and(bringing(entry -> entry.bytes() == 100)))).hasSize(10);

    stage.heal();
    assertThat(c.replayed).hasSize(50);
  }

  @Test
  void aFullWindowThatWasLostOpensAgain() {
    stage.lose(to(c));
    IntStream.range(0, 50).forEach(number -> stage.commit(a, "x"));

    stage.heal();

    assertThat(c.replayed).hasSize(50);
  }

  @Test
  void theLastCommitReachesFollowersThoughItsNewsWasLost() {
    stage.commit(a, "x");
    stage.lose(from(a));
    stage.pass(200);
    assertThat(b.replayed).isEmpty();

    stage.heal();

    assertThat(b.replayed).containsExactly("x");
  }

  @Test
  void theDigestBringsTheLastCommitToAFollowerThatHeardOnlyALateMessageSinceItsStart() {
    stage.commit(a, "x");
    Envelope late = stage.sent(to(b).and(of(Append.class))).get(0);
    stage.pass(100);
    stage.lose(of(Append.class));
    b.restart();
    stage.settle();
    stage.deliver(late);
    stage.heal();
    assertThat(b.replayed).isEmpty();

    b.replica.peerLeads(a.id, a.replica.leadOf(b.id));
    stage.settle();

    assertThat(b.replayed).containsExactly("x");
  }

  @Test
  void aFollowerBehindTheLogFetchesASnapshotAndThenTheNextIfThatIsOutdated() {
    stage.isolate(c);
    stage.commit(a, "x");
    a.takeSnapshot();
    c.fetchesStall = true;
    stage.heal();
    assertThat(c.fetches).hasSize(1);
    for (String command : List.of("y", "z")) {
      stage.commit(a, command);
      a.takeSnapshot();
    }

    c.fetchesStall = false;
    stage.commit(a, "last");
    stage.pass(200);

    assertThat(c.replayed).containsExactly("x", "y", "z", "last");
  }

  @Test
  void aSnapshotThatArrivesAfterTheEntriesDoesNotReplaceThem() {
    stage.isolate(c);
    stage.commit(a, "x");
    a.takeSnapshot();
    c.fetchesStall = true;
    stage.heal();
    stage.elect(b);
    stage.isolate(a);
    stage.commit(b, "y");

    c.fetchesStall = false;
    stage.settle();

    assertThat(c.status().last()).isEqualTo(b.status().last());
  }

  @Test
  void aSnapshotSparesTheEntriesThatASlowFollowerNeeds() {
    stage.lose(to(c));
    stage.commit(a, "x");
    a.takeSnapshot();

    stage.heal();

    assertThat(c.replayed).containsExactly("x");
    assertThat(stage.sent(of(Offer.class))).isEmpty();
  }

  @Test
  void aSoleVoterCommitsOnceItHasSynced() {
    begin(1);
    a.diskStalls = true;
    a.propose("x");
    BooleanSupplier confirmed = a.confirm();
    stage.settle();
    assertThat(a.replayed).isEmpty();
    assertThat(confirmed.getAsBoolean()).isTrue();

    a.diskStalls = false;
    stage.settle();
    assertThat(a.replayed).containsExactly("x");
  }

  @Test
  void anIdleShardSendsNothingAndSetsNoTimerEvenWithADeadFollower() {
    begin(3, RaftSettings.DEFAULTS);
    stage.isolate(c);
    stage.commit(a, "x");
    stage.pass(100);
    stage.sent.clear();

    stage.pass(5_000);

    assertThat(stage.sent(from(a).or(from(b)))).isEmpty();
    assertThat(List.of(a.nanosToNextTick, b.nanosToNextTick)).containsOnly(Long.MAX_VALUE);
  }

  private void sendToB(Actor leader, Append append) {
    stage.deliver(new Envelope(leader.id, b.id, HISTORY, Restarts.NONE, append));
    stage.settle();
  }
}
