package io.fencepost.node.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.Caller;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeptRequestsTest {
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

  private static Request commitOf(int updates) {
    List<Update> empty = Collections.nCopies(updates, Update.getDefaultInstance());
    return Request.newBuilder().setCommit(Commit.newBuilder().addAllUpdates(empty)).build();
  }
}
