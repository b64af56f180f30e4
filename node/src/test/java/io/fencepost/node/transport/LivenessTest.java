package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.DeadeningProxy;
import io.fencepost.protocol.Charter;
import io.fencepost.raft.Message.Check;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LivenessTest extends Stations {
  @Test
  void aDeathIsNoticedWithoutWaitingForSilenceAndSoIsTheReturn() {
    outlastStalls();
    Station a = start(0);
    Station b = start(1);
    awaitLines(a, b);
    int changes = a.changes.get();

    b.close();

    until(() -> !a.hears(b) && a.changes.get() > changes);
    pass(a, start(1), 0, new Check(1, 1));
  }

  @Test
  void connectionsThatAPartitionLeftDeadAreNoticedAtBothEndsAndReplaced() throws IOException {
    try (DeadeningProxy toB = new DeadeningProxy(ports.get(1))) {
      Charter charter = charter(ports.get(0), toB.port());
      Station b = start(charter, 1);
      Station a = start(charter, 0);
      awaitLines(a, b);
      a.transport.adopt(charter(ports.get(0), ports.get(2)));

      toB.deadenConnections();

      until(() -> !a.hears(b) && !b.hears(a));
      a.transport.adopt(charter);
      awaitLines(a, b);
      pass(a, b, 0, append(1, Routes.CATCHING_UP_BYTES, 1));
    }
  }

  @Test
  void aLoopThatStandsStillIsSilentForItsOwnGroupsAlone() {
    Station a = start(0);
    Station b = start(1);
    awaitLines(a, b);
    CompletableFuture<Void> unstuck = new CompletableFuture<>();

    b.loops.of(0).execute(unstuck::join);

    try {
      until(() -> !a.transport.isAlive(b.id, 0) && a.transport.isAlive(b.id, 1));
    } finally {
      unstuck.complete(null);
    }
    until(() -> a.transport.isAlive(b.id, 0));
  }

  @Test
  void nodesThatShareNoGroupAreConnectedOnlyWhileOneAsksForTheOther() {
    outlastStalls();
    Charter apart = pair().toBuilder().clearShards().build();
    Station a = start(apart, 0);
    Station b = start(apart, 1);

    pass(a, b, 0, new Check(1, 1));
    until(() -> a.hears(b) && b.transport.hasRoomToCatchUp(a.id));

    until(() -> !a.transport.hasRoomToCatchUp(b.id) && !b.transport.hasRoomToCatchUp(a.id));
    pass(b, a, 0, new Check(1, 2));
  }

  @Test
  void aPeerIsSoughtAnewUnderItsName() {
    Station a = start(0);
    Station b = start(pair(), 1, ports.get(2), 2, new KeptEchoes());
    Charter.Builder moved = pair().toBuilder().setVersion(1);
    moved.getMembersBuilder(1).setReplicationAddress("localhost:" + ports.get(2));

    a.transport.adopt(moved.build());
    a.transport.adopt(pair());

    pass(a, b, 0, new Check(1, 1));
  }

  @Test
  void nodesThatHaveMissedEachOthersOverridesCountAsDead() {
    outlastStalls();
    Station a = start(pair().toBuilder().addOverrides(5).build(), 0);
    Station b = start(1);
    awaitLines(a, b);

    b.transport.adopt(pair().toBuilder().addOverrides(6).build());

    until(() -> !a.hears(b) && !b.hears(a));
  }

  @Test
  void aMachineThatWasSetBackIsToldSoBeforeAnyMessagePasses() {
    KeptEchoes memory = new KeptEchoes();
    Station a = start(pair(), 0, ports.get(0), 2, memory);
    Station b = start(1);
    awaitLines(a, b);
    long[] earlier = memory.echoes();
    until(() -> memory.echoes()[1] > earlier[1] + 1);
    a.close();
    Station restarted = start(pair(), 0, ports.get(0), 2, memory);
    awaitLines(restarted, b);
    restarted.close();
    assertThat(memory.vouches).as("after a plain restart").isTrue();

    memory.keepEchoes(earlier);
    Station reverted = start(pair(), 0, ports.get(0), 2, memory);

    until(
        () -> {
          assertThat(reverted.send(b, 0, new Check(1, 1))).as("it speaks").isFalse();
          b.send(reverted, 0, new Check(1, 1));
          return !memory.vouches;
        });
    assertThat(reverted.latch.isTripped()).isTrue();
    assertThat(reverted.letters).isEmpty();
    assertThat(b.latch.isTripped()).isFalse();
  }
}
