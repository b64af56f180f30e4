package io.fencepost.targets.store;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitterTest {
  private StoreFiles files;
  private Committer committer;

  @BeforeEach
  void open(@TempDir Path data) throws IOException {
    files = StoreFiles.open(data, HistoryMode.FULL);
    committer = new Committer(files);
  }

  @AfterEach
  void close() {
    committer.close();
    files.close();
  }

  @Test
  void aProbePassesTheBatchesThatWait() {
    CompletableFuture<AnswerBatch> delivery =
        committer.betweenGroups(
            () -> {
              var waiting = offer(/* isGone= */ false, write("a", 1, 0));
              assertThat(offer(/* isGone= */ false)).succeedsWithin(1, TimeUnit.MINUTES);
              assertThat(waiting).isNotDone();
              return waiting;
            });

    assertThat(delivery.join().getAnswersList()).hasSize(1);
  }

  @Test
  void aBatchWhoseCallerHasGivenUpIsDropped() {
    var abandoned = offer(/* isGone= */ true, write("a", 1, 0));
    offer(/* isGone= */ false, write("b", 2, 0)).join();

    assertThat(files.applied()).isOne();
    assertThat(abandoned).isNotDone();
  }

  private CompletableFuture<AnswerBatch> offer(boolean isGone, Write... writes) {
    CompletableFuture<AnswerBatch> answer = new CompletableFuture<>();
    WriteBatch batch = WriteBatch.newBuilder().addAllWrites(List.of(writes)).build();
    assertThat(committer.offer(batch, () -> isGone, answer::complete, () -> answer.cancel(false)))
        .isTrue();
    return answer;
  }
}
