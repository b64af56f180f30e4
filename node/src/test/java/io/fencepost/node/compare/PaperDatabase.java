package io.fencepost.node.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import io.fencepost.targets.StampedTarget;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A database in memory. A call and its answer each take as long as the executor likes. */
final class PaperDatabase implements Target {
  final TreeMap<String, HeldRow> rows = new TreeMap<>();
  int restores;

  /** The writes that took effect, in order. */
  final List<Write> history = new ArrayList<>();

  Predicate<Write> rejects = write -> false;

  /** For couriers only, so that comparisons meet a backlog. */
  boolean refusesUpdates;

  /** The rest of a batch gets no verdict, as when time runs short. */
  int mostAnswers = Integer.MAX_VALUE;

  /** A read of values waits for this. */
  CompletableFuture<Boolean> valuesAreRead = CompletableFuture.completedFuture(true);

  /** It runs before each write of a repair. */
  Runnable beforeRestore = () -> {};

  /** What a write with a part makes of a row. */
  BiFunction<Write, ByteString, ByteString> writing = (write, row) -> write.getValue();

  /** By the token of each update with events, the row that those found. */
  final ListMultimap<Long, ByteString> foundByEvents = ArrayListMultimap.create();

  private final Executor later;

  PaperDatabase(Executor later) {
    this.later = later;
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return call(
        () ->
            IntStream.range(0, writes.size())
                .mapToObj(i -> i < mostAnswers ? apply(writes.get(i)) : Answer.getDefaultInstance())
                .toList());
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    if (withValues && !valuesAreRead.isDone()) {
      return valuesAreRead.thenCompose(now -> read(entities, true));
    }
    return call(() -> entities.stream().map(this::row).toList());
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return call(() -> rows.tailMap(after, false).values().stream().limit(mostRows).toList());
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    return call(List::of);
  }

  @Override
  public void close() {}

  HeldRow row(String entity) {
    return rows.getOrDefault(
        entity, HeldRow.newBuilder().setEntity(entity).setValue(ByteString.EMPTY).build());
  }

  private Answer apply(Write write) {
    boolean isRepair = !StampedTarget.hasUpdates(List.of(write));
    if (isRepair) {
      assertThat(write.getEventsList()).as("The events of a repair").isEmpty();
      beforeRestore.run();
    }
    if (refusesUpdates && !isRepair) {
      throw new IllegalStateException("It is down");
    }
    HeldRow row = row(write.getEntity());
    Answer answer = FenceRule.judge(write, row.getToken(), row.getValue());
    if (answer.getVerdict() == Answer.Verdict.APPLIED && rejects.test(write)) {
      return answer.toBuilder()
          .setVerdict(Answer.Verdict.REJECTED)
          .setToken(row.getToken())
          .build();
    }
    if (answer.getVerdict() == Answer.Verdict.APPLIED) {
      history.add(write);
      rows.put(
          write.getEntity(),
          row.toBuilder()
              .setToken(write.getToken())
              .setValue(
                  write.getKind() == Write.Kind.TOKEN_ONLY
                      ? row.getValue()
                      : writing.apply(write, row.getValue()))
              .build());
      restores += isRepair ? 1 : 0;
      if (write.getEventsCount() > 0) {
        foundByEvents.put(write.getToken(), row(write.getEntity()).getValue());
      }
    }
    return answer;
  }

  private <T> CompletableFuture<T> call(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, later)
        .whenCompleteAsync((value, failure) -> {}, later);
  }
}
