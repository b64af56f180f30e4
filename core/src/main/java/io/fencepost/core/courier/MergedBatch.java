package io.fencepost.core.courier;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Several shards' loans as one batch, in the order of commits. Each loan keeps its own order,
 * whatever the clocks say. The batch ends before any update that one outside it might precede.
 */
final class MergedBatch {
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
