package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes come and go, and the one shard gives its upper half to a child. */
class GrowthTest extends ScriptedCluster {
  private static final long MIDDLE = KeyHash.SPACE / 2;
  private static final String KEPT = keyInUpperHalf(false);
  private static final String PASSED = keyInUpperHalf(true);
  private static final Duration FETCH_WITHIN = Duration.ofNanos(Members.FETCH_WITHIN_NANOS);
  private static final Patch VISIT = Patch.create().increment("billing", "/visits", 1);
  private static final Charter GROWN = charter(2, "first", "second", "third", "newcomer");

  @Test
  void leaderOnAnUnknownNodeIsReachedWithoutAPause() {
    var read = client.getAsync(PATIENT);
    Request copy = first.expect(READ);
    first.adopt(GROWN);
    first.redirect(copy, newcomer.leading(2));
    newcomer.read(newcomer.expect(READ));
    assertThat(read).isCompleted();
  }

  @Test
  void unknownLeaderIsFoundThoughTheNodeThatNamedItHasAnOldCharter() {
    client.getAsync(PATIENT);
    first.redirect(first.expect(READ), newcomer.leading(2));
    second.adopt(GROWN);
    loop.advance(LONGEST_BACKOFF.multipliedBy(3));
    second.redirect(second.expect(READ), newcomer.leading(2));
    newcomer.expect(READ);
  }

  @Test
  void newsOfMembersFromEveryNodeCostsOneCharterAndIdlenessNone() {
    loop.runDueTasks();
    int before = chartersSent();
    for (ScriptedNode node : nodes) {
      node.adopt(GROWN);
      node.announceMembers();
    }
    loop.advance(FETCH_WITHIN);
    assertThat(newcomer.isConnected()).isTrue();

    loop.advance(Duration.ofMinutes(1));
    assertThat(chartersSent()).isEqualTo(before + 1);
  }

  @Test
  void clientOutlivesAllTheNodesThatItFirstKnew() {
    loop.runDueTasks();
    first.adopt(charter(9, "newcomer"));
    first.announceMembers();
    loop.advance(FETCH_WITHIN);
    newcomer.announceLeading(2);

    client.getAsync(PATIENT);
    newcomer.expect(READ);
    assertThat(nodes).noneMatch(ScriptedNode::isConnected);
  }

  @Test
  void childWithoutALeaderDoesNotHoldUpItsParent() {
    client.getAsync(PASSED);
    first.redirect(first.expect(READ), child("", 0));
    client.getAsync(KEPT);
    assertThat(first.expect(READ).getEntity()).isEqualTo(KEPT);

    second.announce(child("second", 1));
    assertThat(second.expect(READ).getEntity()).isEqualTo(PASSED);
  }

  @Test
  void parentsLateRefusalDoesNotCastDoubtOnTheChildsLeader() {
    client.getAsync(PASSED);
    Request copy = first.expect(READ);
    first.announce(child("first", 1));
    first.expectNothing();

    first.failCopy(copy, Code.NOT_LEADER);
    first.expect(READ);
  }

  @Test
  void unknownCommitIsSentToTheChildUnchanged() {
    var update = client.updateAsync(PASSED, ScriptedCluster::noteVersion);
    first.grantNext(10);
    Request commit = first.expect(COMMIT);
    first.failCopy(commit, Code.OUTCOME_UNKNOWN);

    second.announce(child("second", 1));
    Request again = second.expect(COMMIT);
    assertThat(again.getCommit()).isEqualTo(commit.getCommit());
    second.save(again);
    assertSaved(update, 10);
  }

  @Test
  void patchAtAFrozenParentKeepsItsIdentityAndItsDoubtInTheChild() {
    var patch = client.patchAsync(PASSED, VISIT);
    Request stuck = first.expect(PATCH);

    second.announce(child("second", 1));
    Request again = second.expect(PATCH);
    assertThat(again.getPatch()).isEqualTo(stuck.getPatch());
    second.failCopy(again, Code.TOO_OLD);
    assertUnknown(patch);
  }

  @Test
  void childsLogTimeStartsFromItsParentsAndThenGoesItsOwnWay() {
    patchAt(KEPT, 700_000);
    first.announce(child("first", 1));

    assertThat(patchAt(PASSED, 100_000)).isEqualTo(700_000);
    assertThat(patchAt(KEPT, 700_000)).isEqualTo(700_000);
    assertThat(patchAt(PASSED, 100_000)).isEqualTo(100_000);
  }

  @Test
  void callersOfAGrantThatTheSplitEndedRunAgainInTheChild() {
    var one = client.updateAsync(PASSED, ScriptedCluster::noteVersion);
    var other = client.updateAsync(PASSED, ScriptedCluster::noteVersion);
    first.grantNext(10);
    first.redirect(first.expect(COMMIT), child("second", 1));
    second.refuseForGood(second.expect(COMMIT), Code.FENCED);
    second.expect(RELEASE);

    second.grantNext(500);
    second.save(second.expect(COMMIT));
    assertSaved(one, 500);
    assertSaved(other, 501);
  }

  @Test
  void callsThatTheParentsThrottleHeldGoToTheChild() {
    client.lockAsync(KEPT);
    first.refuseAsOverloaded(first.expect(LOCK));
    client.lockAsync(PASSED);
    first.expectNothing();

    first.announce(child("first", 1));
    assertThat(first.takeAll()).extracting(Request::getEntity).isEqualTo(List.of(PASSED));
  }

  /** Returns the patch's date. */
  private long patchAt(String entity, long logTimeMillis) {
    client.patchAsync(entity, VISIT);
    Request patch = first.expect(PATCH);
    first.answer(
        patch,
        Response.newBuilder().setSaved(Saved.getDefaultInstance()).setLogTimeMs(logTimeMillis));
    return patch.getPatch().getWriteId().getBornMs();
  }

  private int chartersSent() {
    return nodes.stream().mapToInt(ScriptedNode::chartersSent).sum() + newcomer.chartersSent();
  }

  private static ShardLeader child(String node, long term) {
    return ShardLeader.newBuilder().setShard(2).setFrom(MIDDLE).setNode(node).setTerm(term).build();
  }

  private static String keyInUpperHalf(boolean upper) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "patient/" + number)
        .filter(key -> (KeyHash.of(key) >= MIDDLE) == upper)
        .findFirst()
        .orElseThrow();
  }
}
