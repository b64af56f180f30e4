package io.fencepost.node.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.node.shard.Counters;
import io.fencepost.node.shard.LocalShards;
import io.fencepost.node.shard.Shards;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
  private static final long GIB = 1L << 30;

  private final AtomicLong freeBytes = new AtomicLong(11 * GIB);
  private final DiskRoom room = new DiskRoom(20 * GIB, freeBytes::get);

  @Test
  void itIsShortBelowTheReserveAndUntilAQuarterMoreIsFree() {
    assertThat(room.measure().isShort()).isFalse();

    freeBytes.set(GIB - 1);
    assertThat(room.measure().isShort()).isTrue();
    freeBytes.set(GIB + GIB / 5);
    assertThat(room.measure().isShort()).isTrue();
    freeBytes.set(GIB + GIB / 4);
    assertThat(room.measure().isShort()).isFalse();
  }

  @Test
  void aShardRefusesWritesOnlyWhileAMajorityIsShort(@TempDir Path root) throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE).sharingHealth()) {
      awaitAnswer(cluster, Response::hasSaved);

      cluster.freeBytes.put("a", 0L);
      cluster.awaitSickness("a", "nearly full");
      awaitAnswer(cluster, Response::hasSaved);
      assertThat(write(cluster, "a").getFailure().getCode()).isEqualTo(Code.NOT_LEADER);

      cluster.freeBytes.put("b", 0L);
      awaitAnswer(cluster, answer -> isRefusedFor("a and b", answer));
      cluster.freeBytes.put("c", 0L);
      awaitAnswer(cluster, answer -> isRefusedFor("a and b and c", answer));

      cluster.freeBytes.clear();
      awaitAnswer(cluster, Response::hasSaved);
      cluster.awaitWhole("a", 0);
    }
  }

  @Test
  void theBudgetOfBacklogsFollowsTheRoomOfAMajority(@TempDir Path root) throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE).sharingHealth()) {
      awaitBudgetInGib(cluster, 39);

      cluster.freeBytes.putAll(Map.of("a", 5 * GIB, "b", 13 * GIB));
      awaitBudgetInGib(cluster, 4);

      cluster.freeBytes.remove("b");
      awaitBudgetInGib(cluster, 39);
    }
  }

  @Test
  void aCopyLeavesTheReserveAloneAndIsMadeOnceThereIsRoom(@TempDir Path root) throws IOException {
    try (LocalShards cluster =
        new LocalShards(root, /* snapshotBytes= */ 1 << 20).sharingHealth()) {
      awaitAnswer(cluster, Response::hasSaved);
      // With less, a new replica would get the log, or a copy too small to matter.
      while (snapshotBytes(cluster) < 8 << 20) {
        LocalShards.FOUNDERS.forEach(node -> submit(cluster, node, largeWrite()));
      }
      cluster.freeBytes.put("d", 3 * GIB);
      cluster.start("d");
      CompletableFuture<Void> moved =
          CompletableFuture.runAsync(() -> cluster.move(0, "a", "b", "d"));

      cluster.awaitSickness("d", "no room to copy a replica");
      awaitAnswer(cluster, Response::hasSaved);
      assertThat(moved).isNotDone();

      cluster.freeBytes.clear();
      moved.join();
    }
  }

  @Test
  void backlogsGetNoneOfTheReserve() {
    assertThat(DiskRoom.bytesForBacklogs(room.measure(), 0)).isEqualTo(4 * GIB);

    freeBytes.set(GIB / 2);
    assertThat(DiskRoom.bytesForBacklogs(room.measure(), 0)).isZero();
  }

  private static void awaitBudgetInGib(LocalShards cluster, long gib) {
    await("a budget of " + gib + " GiB")
        .atMost(LocalShards.PATIENCE)
        .until(
            () ->
                LocalShards.FOUNDERS.stream()
                    .flatMap(node -> cluster.replica(node, 0).stream())
                    .flatMap(replica -> replica.getLeading().getQueuesList().stream())
                    .anyMatch(queue -> queue.getBudgetBytes() / GIB == gib));
  }

  private static boolean isRefusedFor(String node, Response answer) {
    return answer.getFailure().getCode() == Code.BUSY
        && answer.getFailure().getDetail().matches("The disk of " + node + " is nearly full.*");
  }

  private static long snapshotBytes(LocalShards cluster) {
    return LocalShards.FOUNDERS.stream()
        .flatMap(node -> cluster.replica(node, 0).stream())
        .mapToLong(ReplicaReport::getSnapshotBytes)
        .sum();
  }

  private static Request largeWrite() {
    Request.Builder write = Counters.write("patient/" + UUID.randomUUID(), 1).toBuilder();
    String patch = "[{\"op\":\"add\",\"path\":\"\",\"value\":\"%s\"}]";
    write
        .getPatchBuilder()
        .clearReturnParts()
        .getPartsBuilder(0)
        .setValue(ByteString.copyFromUtf8(patch.formatted("x".repeat(100_000))));
    return write.build();
  }

  private static void awaitAnswer(LocalShards cluster, Predicate<Response> wanted) {
    await()
        .atMost(LocalShards.PATIENCE)
        .until(
            () -> LocalShards.FOUNDERS.stream().map(node -> write(cluster, node)).anyMatch(wanted));
  }

  private static Response write(LocalShards cluster, String node) {
    return submit(cluster, node, Counters.write("patient/" + UUID.randomUUID(), 1));
  }

  private static Response submit(LocalShards cluster, String node, Request request) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    Shards shards = cluster.on(node).orElseThrow();
    shards.submit(request, new Counters.Answer(answer));
    return answer.join();
  }
}
