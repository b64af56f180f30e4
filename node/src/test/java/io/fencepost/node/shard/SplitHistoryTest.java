package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator lets a shard go on from a replica that has missed a split. */
class SplitHistoryTest extends HistoryFixture {
  private static final long END = KeyHash.SPACE;

  @Test
  void theParentDoesNotTakeBackTheKeysOfAChildThatLivesElsewhere() throws IOException {
    splitWithoutC();
    move(1, "a", "b", "d");
    countTo(2, HIGH);
    loseOn(List.of("a", "b"), 0);
    assertThat(countOf(HIGH)).isEqualTo(2);

    override.run(LocalShards.NODES, () -> restart("c"));

    countTo(2, LOW);
    cluster.awaitWhole("c", 0);
    assertThat(cluster.replica("c", 0).orElseThrow().getRange())
        .as("the parent's range")
        .isEqualTo(range(0, HALF));
    assertThat(nodesThatServe(HIGH)).doesNotContain("c");
    assertThat(countOf(HIGH)).isEqualTo(2);
  }

  @Test
  void aParentThatMissedTwoSplitsFoundsTheLostChildOfTheFirst() throws IOException {
    splitWithoutC();
    split(0, 2, QUARTER);
    move(2, "a", "b", "d");
    countTo(2, MIDDLE);
    override.list(
        shard(0, 0, QUARTER, "c"), shard(2, QUARTER, HALF, "d"), shard(1, HALF, END, "c"));
    loseOn(List.of("a", "b"), 0, 1);

    override.run(LocalShards.NODES);

    assertThat(List.of(LOW, MIDDLE, HIGH)).map(this::countOf).containsExactly(1, 2, 1);
    List.of(LOW, HIGH).forEach(entity -> countTo(2, entity));
  }

  @Test
  void aLostChildThatHadMovedDoesNotHideTheBorderOfOneThatLives() throws IOException {
    splitWithoutC();
    split(0, 2, QUARTER);
    move(2, "a", "b", "d");
    countTo(2, HIGH);
    override.list(
        shard(0, 0, QUARTER, "c"), shard(2, QUARTER, HALF, "d"), shard(1, HALF, END, "c"));
    stop("a", "b");
    wipe("d");
    start("d");
    loseOn(List.of("a", "b"), 0, 2);

    override.run(LocalShards.NODES);

    assertThat(List.of(LOW, MIDDLE, HIGH)).map(this::countOf).containsExactly(1, 1, 2);
    List.of(LOW, MIDDLE).forEach(entity -> countTo(2, entity));
  }

  /** The only holder of its copy restarts too, and so was never told that it has lost nothing. */
  @Test
  void aLostChildThatHadMovedIsFoundedFromItsParentAndCanMoveBack() throws IOException {
    splitWithoutC();
    move(1, "a", "b", "d");
    wipe("a", "b", "d");
    override.list(shard(0, 0, HALF, "c"), shard(1, HALF, END, "d"));
    start("a", "b", "c", "d");

    override.run(LocalShards.NODES, () -> restart("c"));

    assertThat(override.charter().getShards(1).getReplicasList())
        .as("the voters of the child")
        .contains("c");
    assertThat(List.of(LOW, HIGH)).map(this::countOf).containsExactly(1, 1);
    move(1, "a", "b", "d");
    stop("c");
    List.of(LOW, HIGH).forEach(entity -> countTo(2, entity));
  }

  @Test
  void aShardServesNoKeyThatTheCharterGivesToAnother() {
    override.list(shard(0, 0, HALF, "c"), shard(1, HALF, END, "c"));

    cluster.running().forEach(node -> cluster.on(node).orElseThrow().adopt(override.charter()));

    assertThat(nodesThatServe(HIGH)).as("second owners").isEmpty();
    countTo(2, LOW);
  }

  /** No node that answers the override has heard of the split, so nothing can be refused. */
  @Test
  void aChildOfAForgottenSplitIsSetAsideAndDoesNotPassForTheOneThatIsMadeLater()
      throws IOException {
    List<String> rolledBack = List.of("b", "c");
    stop("b", "c");
    for (String node : rolledBack) {
      cluster.keepOldDisk(node);
      cluster.start(node);
    }
    split(0, 1, HALF);
    LocalShards.FOUNDERS.forEach(node -> cluster.awaitWhole(node, 1));
    stop("a", "b", "c");
    for (String node : rolledBack) {
      cluster.restoreOldDisk(node);
      start(node);
    }
    override.run(rolledBack);
    countTo(2, HIGH);

    cluster.start("a");
    assertThat(cluster.replica("a", 1)).isPresent();
    assertThat(nodesThatServe(HIGH)).as("the owners of the child's keys").doesNotContain("a");
    override.run(LocalShards.FOUNDERS);
    assertThat(countOf(HIGH)).as("what the parent saved before the child turned up").isEqualTo(2);
    eventually().until(() -> cluster.replica("a", 1).isEmpty());
    assertThat(cluster.folder("a").resolve("set-aside")).isDirectoryContaining("glob:**/shard-1.*");

    int child = override.charter().getSkippedShards() + 1;
    split(0, child, HALF);
    cluster.awaitWhole("a", child);
    move(child, "a");
    assertThat(countOf(HIGH)).as("what was saved between the two splits").isEqualTo(2);
    assertThat(nodesThatServe(HIGH)).containsExactly("a");
  }

  @Test
  void aChildThatIsSplitOffAfterAnOverrideDoesNotWaitForTheSilentNode() throws IOException {
    stop("a");
    restart("b");
    override.run(List.of("b", "c"));
    int child = override.charter().getSkippedShards() + 1;

    split(0, child, HALF);

    countTo(2, HIGH);
    assertThat(cluster.replica("b", child).orElseThrow().getWaitingForList()).isEmpty();
  }

  /** Or a crash would leave the node with neither the child nor the record that founds it. */
  @Test
  void noSnapshotOfTheParentPassesASplitBeforeTheChildIsDurable(@TempDir Path draft)
      throws Exception {
    // The founding reads this file, and a pipe keeps it waiting like a busy disk.
    ShardFolder child = ShardFolder.of(cluster.folder("c"), 1);
    Files.createDirectories(child.root());
    assertThat(new ProcessBuilder("mkfifo", child.lineage().toString()).start().waitFor()).isZero();
    Replica parent = cluster.on("c").orElseThrow().replica(0).orElseThrow();
    split(0, 1, HALF);
    eventually().until(() -> parent.range().getUntil() == HALF);

    CompletableFuture<Void> saved = parent.saveSnapshot(draft);

    try {
      assertThat(saved)
          .as("the snapshot while the child is being founded")
          .failsWithin(Duration.ofSeconds(2))
          .withThrowableOfType(TimeoutException.class);
    } finally {
      Files.write(child.lineage(), new byte[0]);
    }
    assertThat(saved).succeedsWithin(LocalShards.PATIENCE);
  }

  @Test
  void aSplitThatAMoveHasOvertakenIsVoid() throws IOException {
    cluster.start("d");
    move(0, "a", "b", "d");
    List<Member> former = cluster.charter.getMembersList().subList(0, 3);
    Split overtaken = Split.newBuilder().setChild(1).setAt(HALF).addAllVoters(former).build();
    eventually()
        .until(
            () ->
                nodesThatServe(LOW).stream()
                    .map(leader -> cluster.on(leader).orElseThrow().replica(0).orElseThrow())
                    .map(parent -> parent.operatorCalls().split(overtaken).join())
                    .map(
                        it ->
                            it.orElseThrow(() -> new AssertionError("the overtaken split is made")))
                    .anyMatch(
                        it -> it.getDetail().contains("members changed before it could split")));

    countTo(2, HIGH);
    stop("c", "d");
    override.list(shard(0, 0, END, "d"));
    restart("a");
    restart("b");
    override.run(List.of("a", "b"));
    assertThat(override.charter().getShardsList()).hasSize(1);
    assertThat(countOf(HIGH)).isEqualTo(2);
  }

  /** As in folders that were converted before an override of the first engine had ended. */
  @Test
  void aLostChildIsFoundedWhileAVoterIsSuspended() throws IOException {
    stop("c");
    eventually()
        .alias("c to be suspended")
        .until(
            () -> {
              cluster.on("a").orElseThrow().replication().handOver();
              return Stream.of("a", "b")
                  .allMatch(it -> cluster.replica(it, 0).orElseThrow().getSuspendedCount() == 1);
            });
    List<Member> voters = cluster.charter.getMembersList().subList(0, 3);
    Split lost = Split.newBuilder().setChild(1).setAt(HALF).addAllVoters(voters).build();
    for (String node : List.of("a", "b")) {
      new Borders(cluster.folder(node)).note(List.of(lost));
      restart(node);
      cluster.awaitWhole(node, 0);
      assertThat(countOf(LOW)).isOne();
    }

    countTo(2, HIGH);
    eventually().until(() -> cluster.replica("a", 1).isPresent());
  }

  private void splitWithoutC() throws IOException {
    cluster.start("d");
    stop("c");
    split(0, 1, HALF);
  }

  /** Afterwards c returns. */
  private void loseOn(List<String> nodes, int... shards) throws IOException {
    nodes.forEach(cluster::crash);
    for (String node : nodes) {
      for (int shard : shards) {
        MoreFiles.deleteRecursively(ShardFolder.of(cluster.folder(node), shard).root());
      }
      start(node);
    }
    start("c");
  }

  private static ShardLayout shard(int id, long from, long until, String third) {
    return ShardLayout.newBuilder()
        .setId(id)
        .setRange(range(from, until))
        .addAllReplicas(List.of("a", "b", third))
        .build();
  }
}
