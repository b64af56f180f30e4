package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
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
    assertThat(room.isShort()).isFalse();
    freeBytes.set(GIB - 1);
    await().until(room::isShort);

    freeBytes.set(GIB + GIB / 5);
    await().during(Duration.ofMillis(300)).until(room::isShort);
    freeBytes.set(GIB + GIB / 4);
    await().until(() -> !room.isShort());
  }

  @Test
  void aShardRefusesWritesWhileOneOfItsVotersIsShort(@TempDir Path root) throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      cluster.fullDisks.addAll(LocalShards.FOUNDERS);
      awaitAnswer(cluster, answer -> isRefusedFor("[abc]", answer));
      cluster.fullDisks.clear();
      awaitAnswer(cluster, Response::hasSaved);

      tellOfPeers(cluster, "c", "d");
      awaitAnswer(cluster, answer -> isRefusedFor("c", answer));
      tellOfPeers(cluster, "d");
      awaitAnswer(cluster, Response::hasSaved);
    }
  }

  @Test
  void backlogsGetNoneOfTheReserve() {
    assertThat(room.bytesForBacklogs(0)).isEqualTo(4 * GIB);
    freeBytes.set(GIB / 2);
    assertThat(room.bytesForBacklogs(0)).isZero();
  }

  private static boolean isRefusedFor(String node, Response answer) {
    return answer.getFailure().getCode() == Code.BUSY
        && answer.getFailure().getDetail().matches("The disk of " + node + " is nearly full.*");
  }

  private static void tellOfPeers(LocalShards cluster, String... shortOfDisk) {
    for (String node : LocalShards.FOUNDERS) {
      cluster.on(node).orElseThrow().setPeersShortOfDisk(Set.of(shortOfDisk));
    }
  }

  private static void awaitAnswer(LocalShards cluster, Predicate<Response> wanted) {
    await()
        .atMost(LocalShards.PATIENCE)
        .until(
            () -> LocalShards.FOUNDERS.stream().map(node -> write(cluster, node)).anyMatch(wanted));
  }

  private static Response write(LocalShards cluster, String node) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    Shards shards = cluster.on(node).orElseThrow();
    shards.submit(Counters.write("patient/" + UUID.randomUUID(), 1), new Counters.Answer(answer));
    return answer.join();
  }
}
