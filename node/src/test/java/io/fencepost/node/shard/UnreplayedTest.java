package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnreplayedTest {
  private final AtomicLong ofNode = new AtomicLong();
  private final Unreplayed replica = new Unreplayed(ofNode);

  @Test
  void aLogWaitsUntilItsReplicaHasReplayedEnough() {
    replica.add(Unreplayed.MOST_OF_A_REPLICA - 1);
    assertThat(replica.room()).isDone();
    replica.add(1);
    CompletableFuture<Void> room = replica.room();
    assertThat(room).isNotDone();
    replica.remove(Unreplayed.MOST_OF_A_REPLICA - 1);
    assertThat(room).isDone();
  }

  @Test
  void othersGoOneEntryAtATimeWhileTheNodeIsFull() {
    Unreplayed stuck = new Unreplayed(ofNode);
    stuck.add(Unreplayed.MOST_OF_A_NODE);
    replica.add(1);
    assertThat(replica.room()).isNotDone();
    replica.remove(1);
    assertThat(replica.room()).isDone();

    stuck.abandon();
    assertThat(stuck.room()).isDone();
    assertThat(ofNode).hasValue(0);
  }
}
