package io.fencepost.targets;

import static io.fencepost.targets.KeepingMarks.mark;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarkGathererTest {
  private record Sent(
      int changes, boolean beforeDelivery, CompletableFuture<List<ShardMark>> end) {}

  private final List<Sent> sent = new ArrayList<>();
  private final List<Runnable> later = new ArrayList<>();
  private final MarkGatherer gatherer =
      new MarkGatherer(
          (changes, beforeDelivery) -> {
            sent.add(new Sent(changes.size(), beforeDelivery, new CompletableFuture<>()));
            return sent.get(sent.size() - 1).end();
          },
          Runnable::run,
          later::add);

  @Test
  void oneTransactionCarriesTheMarksOfAllShards() {
    List<CompletableFuture<List<ShardMark>>> calls =
        IntStream.range(0, 30).mapToObj(shard -> add(shard, false)).toList();
    later.forEach(Runnable::run);

    assertThat(sent).map(Sent::changes).containsExactly(30);
    sent.get(0).end().complete(List.of(mark(0, 1)));
    assertThat(calls).allMatch(call -> call.getNow(List.of()).size() == 1);
  }

  @Test
  void aBatchWaitsOnlyForTheTransactionUnderWayEvenIfThatFails() {
    CompletableFuture<List<ShardMark>> first = add(0, true);
    add(1, false);
    CompletableFuture<List<ShardMark>> second = add(2, true);
    assertThat(sent).hasSize(1);

    sent.get(0).end().completeExceptionally(new NotStamped());

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isNotDone();
    assertThat(sent).map(Sent::changes).containsExactly(1, 2);
    assertThat(sent).allMatch(Sent::beforeDelivery);
  }

  private CompletableFuture<List<ShardMark>> add(int shard, boolean beforeDelivery) {
    return gatherer.add(MarkChange.newBuilder().setNext(mark(shard, 1)).build(), beforeDelivery);
  }
}
