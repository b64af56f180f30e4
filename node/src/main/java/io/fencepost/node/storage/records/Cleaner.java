package io.fencepost.node.storage.records;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Wins back the room of superseded rows and replaced values, by copying what is live out of the
 * emptiest segments. It leaves the same {@link RecordFiles#SLACK} however full the disk is.
 */
final class Cleaner {
  /** At this much slack it makes no pauses for the sake of the intent log. */
  private static final double URGENT_SLACK = RecordFiles.SLACK + 0.1;

  /** While it sheds what it inherited, the files must also have grown this much. */
  private static final double URGENT_GROWTH = 1.2;

  /** How fast inherited files shrink (journal/moving.md). */
  private static final long SHED_BYTES_PER_SECOND = 4 << 20;

  /** What even the smallest file counts for, so that small ones are merged too. */
  private static final int LEAST_FILE_BYTES = Segment.FULL_BYTES / 8;

  private record Candidate(Segment segment, int liveBytes, int costBytes) {}

  final Pruning pruning = new Pruning();

  private final Segments segments;
  private final Index index;
  private final RecordCommons commons;
  private final Room room;
  private final Consumer<List<Segment>> retire;

  /** The files' size at a split or a load, until the cleaner has caught up. Otherwise 0. */
  private final AtomicLong inheritedBytes = new AtomicLong();

  private volatile long inheritedNanos;

  /**
   * Then the last snapshot holds what was pruned, and a quiet shard might not take another soon.
   */
  private boolean hasPruned;

  /** The last copy had no room for all its rows. It goes first, or a large one might never fit. */
  private @Nullable Segment unfinished;

  /**
   * @param retire is given segments that nothing points to any more
   */
  Cleaner(
      Segments segments,
      Index index,
      RecordCommons commons,
      Room room,
      Consumer<List<Segment>> retire) {
    this.segments = segments;
    this.index = index;
    this.commons = commons;
    this.room = room;
    this.retire = retire;
  }

  /** The files as they are now may be half another shard's. That is no reason to hurry. */
  void inherit() {
    inheritedNanos = System.nanoTime();
    inheritedBytes.set(segments.sealed().stream().mapToLong(Cleaner::costBytes).sum());
  }

  boolean isShedding() {
    return inheritedBytes.get() > 0;
  }

  /** Meanwhile the index and the list of sealed segments fit together. */
  synchronized <T> T betweenMoves(Supplier<T> work) {
    return work.get();
  }

  /** Makes one new segment out of some old ones. False if there was no need, or no room. */
  boolean cleanSome() throws IOException {
    long inherited = inheritedBytes.get();
    List<Candidate> candidates = countedAndEmptiestFirst();
    room.measure();
    if (!room.allowsCopying()) {
      return false;
    }
    Set<Candidate> due = new LinkedHashSet<>(worthCleaning(candidates));
    candidates.stream().filter(it -> it.segment().isCondemned).forEach(due::add);
    List<Candidate> worthIt = List.copyOf(due);
    List<Segment> sources = new ArrayList<>(Lists.transform(worthIt, Candidate::segment));
    if (sources.isEmpty()) {
      inheritedBytes.compareAndSet(inherited, 0);
      return pruneOne();
    }
    if (costBytes(candidates) < inherited - dueToBeShed()) {
      return false;
    }
    if (sources.remove(unfinished)) {
      sources.add(0, unfinished);
    }
    boolean urgent =
        exceed(candidates, URGENT_SLACK)
            && costBytes(candidates) > inheritedBytes.get() * URGENT_GROWTH;
    Copy copy = newCopy(liveBytes(worthIt));
    for (int next = 0; next < sources.size() && !copy.isFull(); next++) {
      copy.takeFrom(sources.get(next));
    }
    unfinished = copy.isFull() ? Iterables.getLast(copy.sources) : null;
    finish(copy, urgent);
    return true;
  }

  /** False if none is due. A file with nothing to prune is only read. */
  private boolean pruneOne() throws IOException {
    Segment source = pruning.next(segments).orElse(null);
    if (source == null) {
      if (hasPruned && !pruning.isUnderWay()) {
        hasPruned = false;
        room.askForSnapshot();
      }
      return false;
    }
    if (pruning.wouldShorten(source)) {
      Copy copy = newCopy(source.liveBytes.get());
      copy.takeFrom(source);
      finish(copy, /* urgent= */ false);
    }
    return true;
  }

  private Copy newCopy(long expectedBytes) {
    Appender out = commons.appender(segments.create(), expectedBytes);
    return new Copy(out, segments, index, pruning);
  }

  private void finish(Copy copy, boolean urgent) throws IOException {
    copy.writeOut(urgent);
    synchronized (this) {
      copy.moveIndex();
      segments.replace(copy.sources, copy.emptied(), copy.segment);
    }
    hasPruned |= copy.hasPruned();
    room.cleanedAway(copy.emptied().stream().mapToLong(Segment::bytes).sum());
    retire.accept(copy.emptied());
  }

  private long dueToBeShed() {
    return SHED_BYTES_PER_SECOND * NANOSECONDS.toMillis(System.nanoTime() - inheritedNanos) / 1000;
  }

  /** After a split every segment looks empty, and all of them would go into one copy. */
  private List<Candidate> countedAndEmptiestFirst() {
    while (true) {
      index.recount();
      synchronized (this) {
        if (index.isCounted()) {
          return emptiestFirst();
        }
      }
    }
  }

  private static int costBytes(Segment segment) {
    return Math.max(segment.bytes(), LEAST_FILE_BYTES);
  }

  private static long costBytes(List<Candidate> candidates) {
    return candidates.stream().mapToLong(Candidate::costBytes).sum();
  }

  private List<Candidate> emptiestFirst() {
    return segments.sealed().stream()
        .map(it -> new Candidate(it, it.liveBytes.get(), costBytes(it)))
        .sorted(Comparator.comparingDouble(it -> (double) it.liveBytes() / it.costBytes()))
        .toList();
  }

  private static long liveBytes(List<Candidate> candidates) {
    return candidates.stream().mapToLong(Candidate::liveBytes).sum();
  }

  private boolean exceed(List<Candidate> candidates, double slack) {
    return costBytes(candidates) > liveBytes(candidates) * (1 + slack) + fixedSlackBytes();
  }

  /** It keeps a small store from being copied again and again. Many stores each get less. */
  private long fixedSlackBytes() {
    long share = 32L * Segment.FULL_BYTES / commons.stores();
    return Longs.constrainToRange(share, 4L * LEAST_FILE_BYTES, 2L * Segment.FULL_BYTES);
  }

  private List<Candidate> worthCleaning(List<Candidate> candidates) {
    if (!exceed(candidates, RecordFiles.SLACK)) {
      return List.of();
    }
    return candidates.stream()
        .takeWhile(it -> it.liveBytes() * (1 + RecordFiles.SLACK) < it.costBytes())
        .toList();
  }
}
