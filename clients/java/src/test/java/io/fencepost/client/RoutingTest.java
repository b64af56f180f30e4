package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.CANCEL;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoutingTest extends ScriptedCluster {
  @Test
  void hintFromALaterTermIsFollowedAtOnce() {
    var read = client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    second.read(second.expect(READ));
    assertThat(read).isCompleted();
  }

  @Test
  void staleHintsDoNotLoop() {
    client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    second.redirect(second.expect(READ), first.leading(1));
    nodes.forEach(ScriptedNode::expectNothing);
  }

  @Test
  void announcementFromAnEarlierTermIsIgnored() {
    loop.runDueTasks();
    third.announceLeading(3);
    second.announceLeading(2);
    client.getAsync(PATIENT);
    third.expect(READ);
  }

  @Test
  void leaderThatWasNotYetServingGetsTheCallsWhenItAnnouncesItself() {
    client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    second.redirect(second.expect(READ), second.leading(2));
    second.announceLeading(2);
    second.expect(READ);
  }

  @Test
  void lockAtAFrozenLeaderMovesToTheNewOneAndItsLateGrantIsReleased() {
    var lock = client.lockAsync(PATIENT);
    Request stuck = first.expect(LOCK);
    second.announceLeading(2);
    second.grantNext(20);
    assertThat(lock.join().token()).isEqualTo(20);

    assertThat(first.expect(CANCEL).getId()).isEqualTo(stuck.getId());
    first.grant(stuck, 10, 1);
    assertThat(first.expect(RELEASE).getRelease().getToken()).isEqualTo(10);
  }

  @Test
  void silenceMakesTheClientAskTheOtherNodes() {
    client.getAsync(PATIENT);
    first.expect(READ);
    first.freeze();
    third.believes(second.leading(2));

    loop.advance(Duration.ofSeconds(1));
    second.expect(READ);
  }

  @Test
  void lostLeaderCostsAFewProbesHoweverManyCallsWait() {
    for (int i = 0; i < 1_000; i++) {
      client.updateAsync("patient/" + i, ScriptedCluster::noteVersion);
    }
    first.takeAll().forEach(lock -> first.failCopy(lock, Code.NOT_LEADER));

    int probes = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      loop.advance(Duration.ofMillis(1));
      for (ScriptedNode node : nodes) {
        for (Request probe : node.takeAll()) {
          node.failCopy(probe, Code.NO_QUORUM);
          probes++;
        }
      }
    }
    assertThat(probes).isBetween(25, 55);

    loop.advance(LONGEST_BACKOFF.multipliedBy(3));
    third.read(third.expect(READ));
    assertThat(third.takeAll()).hasSize(1_000).allMatch(Request::hasLock);
  }

  @Test
  void brokenStreamIsReopenedAndUsedAgain() {
    client.getAsync(PATIENT);
    first.expect(READ);
    first.breakStream();
    loop.advance(Duration.ofMillis(20));
    first.expect(READ);
  }

  @Test
  void nodeOfAnotherClusterIsNeverUsed() {
    second.belongsTo("elsewhere");
    var read = client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    loop.advance(TIMEOUT);

    second.expectNothing();
    assertRefused(read, Code.NO_QUORUM);
    assertThat(failureOf(read))
        .hasMessageContaining("second:7400: it belongs to cluster elsewhere");
  }

  @Test
  void foundingsWithoutAnIdDifferByTheOnesThatTheirUpgradesDrew() {
    first.drewLateId(5);
    loop.advance(Duration.ofNanos(Members.FETCH_WITHIN_NANOS));
    second.drewLateId(7);
    var read = client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    loop.advance(TIMEOUT);

    second.expectNothing();
    assertThat(failureOf(read)).hasMessageContaining("second:7400: it belongs to another cluster");
  }

  @Test
  void nodeOfAnotherClusterWithTheSameIdIsNeverUsed() {
    second.wasFoundedAs(7);
    var read = client.getAsync(PATIENT);
    first.redirect(first.expect(READ), second.leading(2));
    loop.advance(TIMEOUT);

    second.expectNothing();
    assertRefused(read, Code.NO_QUORUM);
    assertThat(failureOf(read)).hasMessageContaining("second:7400: it belongs to another cluster");
  }
}
