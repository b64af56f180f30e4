package io.fencepost.node.shard;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backlog takes only room that is free, and gives it back although nothing more is written. */
class BacklogRoomTest {
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 2_048 * MIB;
  private static final int UPDATES = 100;
  private static final int UPDATE_BYTES = 100_000;

  @TempDir Path root;

  @Test
  void theRoomOfRecordsAndLogIsNotOfferedToBacklogs() throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE).sharingHealth()) {
      fill(cluster, 0);

      leaveFree(cluster, RESERVE + 250 * MIB);

      awaitQueue(cluster, queue -> queue.getBudgetBytes() == 100 * MIB);
    }
  }

  @Test
  void theBudgetsOfAllShardsTogetherFitIntoWhatIsFree() throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE).sharingHealth()) {
      cluster.split(0, 1, 1 << 20);

      leaveFree(cluster, RESERVE + 250 * MIB);

      awaitQueue(cluster, queue -> queue.getBudgetBytes() == 50 * MIB);
    }
  }

  @Test
  void aBacklogThatIsDeliveredWhileWritesAreRefusedLeavesEveryDisk() throws IOException {
    try (LocalShards cluster = new LocalShards(root, /* snapshotBytes= */ MIB).sharingHealth()) {
      setPaused(cluster, true);
      // Only a later snapshot takes a backlog to its files.
      for (int first = 0; tableBytes() < 30 * MIB; first += UPDATES) {
        fill(cluster, first);
      }
      leaveFree(cluster, RESERVE + MIB);
      awaitQueue(cluster, queue -> queue.getBudgetBytes() == 64 * MIB);
      leaveFree(cluster, RESERVE - MIB);

      setPaused(cluster, false);

      await("the backlog's files to go")
          .atMost(LocalShards.PATIENCE)
          .until(() -> tableBytes() < 7 * MIB);
    }
  }

  /** Of all three nodes. A file that a snapshot shares with the tables counts twice. */
  private long tableBytes() {
    return Streams.stream(Files.fileTraverser().breadthFirst(root.toFile()))
        .filter(file -> file.getPath().matches(".*/shard-0/.*\\.sst"))
        .mapToLong(File::length)
        .sum();
  }

  private static void leaveFree(LocalShards cluster, long bytes) {
    LocalShards.FOUNDERS.forEach(node -> cluster.freeBytes.put(node, bytes));
  }

  private static void fill(LocalShards cluster, int first) {
    String patch = "[{\"op\":\"add\",\"path\":\"\",\"value\":\"%s\"}]";
    for (int patient = first; patient < first + UPDATES; patient++) {
      Request.Builder write = Counters.write("patient/" + patient, 1).toBuilder();
      write
          .getPatchBuilder()
          .clearReturnParts()
          .getPartsBuilder(0)
          .setValue(ByteString.copyFromUtf8(patch.formatted("x".repeat(UPDATE_BYTES))));
      untilOneNode(
          cluster,
          shards -> {
            CompletableFuture<Response> answer = new CompletableFuture<>();
            shards.submit(write.build(), new Counters.Answer(answer));
            return answer.join().hasSaved();
          });
    }
  }

  private static void setPaused(LocalShards cluster, boolean paused) {
    QueueControl control =
        QueueControl.newBuilder().setDatabase(LocalShards.DATABASE).setPaused(paused).build();
    untilOneNode(cluster, shards -> shards.control(0, control).join().isEmpty());
  }

  private static void awaitQueue(LocalShards cluster, Predicate<QueueReport> wanted) {
    untilOneNode(
        cluster,
        shards ->
            shards.report().join().stream()
                .flatMap(replica -> replica.getLeading().getQueuesList().stream())
                .anyMatch(wanted));
  }

  private static void untilOneNode(LocalShards cluster, Predicate<Shards> succeeds) {
    await()
        .atMost(LocalShards.PATIENCE)
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                LocalShards.FOUNDERS.stream()
                    .anyMatch(node -> succeeds.test(cluster.on(node).orElseThrow())));
  }
}
