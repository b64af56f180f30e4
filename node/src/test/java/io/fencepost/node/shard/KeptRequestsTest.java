package io.fencepost.node.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.core.request.Caller;
import io.fencepost.node.Stalls;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptRequestsTest {
  private static final int HOLD_MILLIS = 30_000;
  private static final Request PATCH = Counters.write("patient/1", 1);
  private static final Request CANCEL =
      Request.newBuilder().setCancel(Cancel.getDefaultInstance()).build();

  private final KeptRequests kept = new KeptRequests(100L * KeptRequests.costOf(PATCH));
  private final Caller caller = new Counters.Answer(new CompletableFuture<>());

  @Test
  void aRequestCountsUntilItIsAnsweredAndLeavesRoomForCommits() {
    List<Caller> taken = new ArrayList<>();
    for (int n = 0; n < 75; n++) {
      taken.add(requireNonNull(kept.tryKeep(PATCH, caller)));
    }

    assertThat(kept.tryKeep(PATCH, caller)).as("room beyond the bound").isNull();
    taken.add(requireNonNull(kept.tryKeep(commitOf(1), caller)));
    taken.forEach(it -> it.answer(Response.getDefaultInstance()));
    assertThat(kept.keptBytes()).isZero();
  }

  @Test
  void aCancelCostsNothingAndFindsItsCaller() {
    Caller ofCancel = kept.tryKeep(CANCEL, caller);

    assertThat(kept.keptBytes()).isZero();
    assertThat(ofCancel)
        .isEqualTo(kept.tryKeep(PATCH, caller))
        .isNotEqualTo(kept.tryKeep(PATCH, new Counters.Answer(new CompletableFuture<>())));
  }

  @Test
  void emptyUpdatesCostWhatTheyTakeToHold() {
    assertThat(KeptRequests.overheadOf(commitOf(1_000))).isGreaterThan(50_000);
  }

  @Test
  void aNodeCountsAWaitingPatchUntilItsReignEnds(@TempDir Path root) throws IOException {
    Stalls.outlast();
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      String leader =
          await()
              .atMost(LocalShards.PATIENCE)
              .until(() -> nodeThatGrantsTheLock(cluster), Optional::isPresent)
              .orElseThrow();
      Shards shards = cluster.on(leader).orElseThrow();
      Request.Builder patient = PATCH.toBuilder();
      patient.getPatchBuilder().setWaitMs(HOLD_MILLIS);

      shards.submit(patient.build(), caller);

      assertThat(shards.keptBytes())
          .as("bytes of a waiting patch")
          .isEqualTo(KeptRequests.costOf(patient.build()));
      cluster.stop(leader);
      assertThat(shards.keptBytes()).isZero();
    }
  }

  private static Optional<String> nodeThatGrantsTheLock(LocalShards cluster) {
    Request lock = PATCH.toBuilder().setLock(Lock.newBuilder().setLeaseMs(HOLD_MILLIS)).build();
    for (String node : cluster.running()) {
      CompletableFuture<Response> answer = new CompletableFuture<>();
      cluster.on(node).orElseThrow().submit(lock, new Counters.Answer(answer));
      if (answer.join().hasGranted()) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  private static Request commitOf(int updates) {
    List<Update> empty = Collections.nCopies(updates, Update.getDefaultInstance());
    return Request.newBuilder().setCommit(Commit.newBuilder().addAllUpdates(empty)).build();
  }
}
