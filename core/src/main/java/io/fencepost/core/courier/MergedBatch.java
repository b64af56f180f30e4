package io.fencepost.core.courier;

import com.google.common.collect.Lists;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Several shards' loans as one batch, in the order of commits. Each loan keeps its own order,
 * whatever the clocks say. The batch ends before any update that one outside it might precede.
 */
final class MergedBatch {
  private static final int MAX_FURTHER = 16;
  private static final int HELD_ENTITIES_NAMED = 3;

  final List<Write> writes = new ArrayList<>();

  /** For each loan, where its writes stand in the batch. */
  private final List<List<Integer>> places = new ArrayList<>();

  private final List<MergeReply> loans;
  private long reachedMicros;

  /**
   * @param horizonMicros all that was acknowledged before this time has been lent, or is among what
   *     a loan has left out
   */
  MergedBatch(List<MergeReply> loans, long horizonMicros) {
    this.loans = loans;
    reachedMicros = horizonMicros;
    PriorityQueue<Integer> next =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(loan -> headOf(loan).getCommittedUs())
                .thenComparing(Comparator.naturalOrder()));
    for (int loan = 0; loan < loans.size(); loan++) {
      places.add(new ArrayList<>());
      lineUp(loan, next);
    }
    while (!next.isEmpty() && headOf(next.element()).getCommittedUs() <= reachedMicros) {
      int loan = next.remove();
      writes.add(headOf(loan));
      places.get(loan).add(writes.size() - 1);
      lineUp(loan, next);
    }
  }

  long reachedMicros() {
    return reachedMicros;
  }

  int offeredOf(int loan) {
    return places.get(loan).size();
  }

  List<Answer> answersOf(int loan, List<Answer> all) {
    return places.get(loan).stream().map(all::get).toList();
  }

  /**
   * The oldest updates of a few other entities, from beyond its end. They may only be rehearsed.
   */
  List<Write> further() {
    Set<String> met = new HashSet<>(Lists.transform(writes, Write::getEntity));
    return loans.stream()
        .flatMap(
            lent -> Stream.concat(lent.getWritesList().stream(), lent.getFurtherList().stream()))
        .filter(write -> met.add(write.getEntity()))
        .limit(MAX_FURTHER)
        .map(write -> write.toBuilder().setOnlyRehearsed(true).build())
        .toList();
  }

  /** The entity and the trouble of the first update that was tried, and got no verdict. */
  Optional<String> firstStuck(List<Answer> answers) {
    return IntStream.range(0, answers.size())
        .filter(i -> !Merger.hasVerdict(answers.get(i)) && !answers.get(i).getMessage().isEmpty())
        .mapToObj(i -> writes.get(i).getEntity() + ": " + answers.get(i).getMessage())
        .findFirst();
  }

  /** The first few entities that wait although none of their own updates is stuck. */
  List<String> heldEntities(List<Answer> answers) {
    Set<String> met = new HashSet<>();
    return IntStream.range(0, answers.size())
        .filter(i -> answers.get(i).getWaits() && met.add(writes.get(i).getEntity()))
        .filter(i -> answers.get(i).getMessage().isEmpty())
        .limit(HELD_ENTITIES_NAMED)
        .mapToObj(i -> writes.get(i).getEntity())
        .toList();
  }

  private void lineUp(int loan, PriorityQueue<Integer> next) {
    MergeReply lent = loans.get(loan);
    if (offeredOf(loan) < lent.getWritesCount()) {
      next.add(loan);
    } else if (lent.hasMoreFromUs()) {
      reachedMicros = Math.min(reachedMicros, lent.getMoreFromUs());
    }
  }

  private Write headOf(int loan) {
    return loans.get(loan).getWrites(offeredOf(loan));
  }
}
