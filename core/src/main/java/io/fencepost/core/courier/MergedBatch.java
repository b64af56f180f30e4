package io.fencepost.core.courier;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Collection;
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
  private static final int FULL_BYTES = 12 << 20;
  private static final int MAX_FURTHER = 16;
  private static final int HELD_ENTITIES_NAMED = 3;

  /** Of two with the same time, one that has an update in hand goes first. */
  private static final Comparator<Borrowing> OLDEST_FIRST =
      Comparator.comparingLong(Borrowing::nextMicros)
          .thenComparing(it -> it.writes.isEmpty())
          .thenComparingLong(it -> it.from);

  final List<Write> writes = new ArrayList<>();

  /** Whose each write is. */
  private final List<Borrowing> lenders = new ArrayList<>();

  private final int mostWrites;
  private int mostBytes = FULL_BYTES;
  private long bytes;
  private long reachedMicros;

  MergedBatch(int mostWrites) {
    this.mostWrites = mostWrites;
  }

  boolean isFull() {
    return writes.size() >= mostWrites || bytes >= mostBytes;
  }

  long bytes() {
    return bytes;
  }

  /** It takes no more than an unordered batch would. */
  void keepSmall() {
    mostBytes = Batch.FULL_BYTES;
  }

  /** All shards' updates up to this time are in it, or were in an earlier one. */
  long reachedMicros() {
    return reachedMicros;
  }

  /** Takes what it may from the loans. Returns the one that would have to give the next update. */
  Borrowing takeFrom(Collection<Borrowing> loans) {
    PriorityQueue<Borrowing> next = new PriorityQueue<>(OLDEST_FIRST);
    next.addAll(loans);
    while (!isFull() && !next.element().writes.isEmpty()) {
      Borrowing oldest = next.remove();
      Write write = oldest.take();
      writes.add(write);
      lenders.add(oldest);
      bytes += write.getSerializedSize();
      next.add(oldest);
    }
    reachedMicros = next.element().nextMicros();
    return next.element();
  }

  /** Sorts the writes, or their answers, by whose they are. */
  <T> ListMultimap<Borrowing, T> byLender(List<T> oneForEachWrite) {
    ListMultimap<Borrowing, T> sorted = ArrayListMultimap.create();
    for (int i = 0; i < oneForEachWrite.size(); i++) {
      sorted.put(lenders.get(i), oneForEachWrite.get(i));
    }
    return sorted;
  }

  /**
   * The oldest updates of a few other entities, from beyond its end. They may only be rehearsed.
   */
  List<Write> further(Collection<Borrowing> loans) {
    Set<String> met = new HashSet<>(Lists.transform(writes, Write::getEntity));
    return loans.stream()
        .flatMap(lent -> Stream.concat(lent.writes.stream(), lent.further.stream()))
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
}
