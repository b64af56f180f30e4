package io.fencepost.node.storage.records;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Wins back the room of superseded rows, by copying what is live out of the emptiest segments. */
final class Cleaner {
  /** At this many times its slack it makes no pauses for the sake of the intent log. */
  private static final double URGENT_SLACKS = 1.5;

  /** While it sheds what it inherited on a roomy disk, the files must also have grown this much. */
  private static final double URGENT_GROWTH = 1.2;

  /** How fast inherited files shrink (journal/moving.md). */
  private static final long SHED_BYTES_PER_SECOND = 4 << 20;

  private static final long SLACK_BYTES = 2L * Segment.FULL_BYTES;

  /** What even the smallest file counts for, so that small ones are merged too. */
  private static final int LEAST_FILE_BYTES = Segment.FULL_BYTES / 8;

  private record Move(Fingerprint key, int depth, long from, long to) {}

  private record Candidate(Segment segment, int liveBytes, int costBytes) {}

  private final Segments segments;
  private final Index index;
  private final SegmentFiles files;
  private final Room room;
  private final Consumer<List<Segment>> retire;

  /** The files' size at a split or a load, until the cleaner has caught up. Otherwise 0. */
  private final AtomicLong inheritedBytes = new AtomicLong();

  private volatile long inheritedNanos;

  /** Then haste would only fill a tight disk: a file stays until both halves have let go of it. */
  private volatile boolean sharesFiles;

  /**
   * @param retire is given segments that nothing points to any more
   */
  Cleaner(
      Segments segments,
      Index index,
      SegmentFiles files,
      Room room,
      Consumer<List<Segment>> retire) {
    this.segments = segments;
    this.index = index;
    this.files = files;
    this.room = room;
    this.retire = retire;
  }

  /** The files as they are now may be half another shard's. That is no reason to hurry. */
  void inherit(boolean shared) {
    sharesFiles = shared;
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
    room.measure(costBytes(candidates));
    if (!room.allowsCopying()) {
      return false;
    }
    double slack = room.slack();
    List<Segment> sources = choose(candidates, slack);
    if (sources.isEmpty()) {
      inheritedBytes.compareAndSet(inherited, 0);
      return false;
    }
    if ((sharesFiles || !room.isTight()) && costBytes(candidates) < inherited - dueToBeShed()) {
      return false;
    }
    Segment copy = segments.create();
    List<Move> moves = new ArrayList<>();
    for (Segment source : sources) {
      copyLiveRows(source, copy, moves);
    }
    if (copy.bytes() > 0) {
      boolean urgent =
          exceed(candidates, slack * URGENT_SLACKS)
              && (room.isTight() || costBytes(candidates) > inheritedBytes.get() * URGENT_GROWTH);
      copy.writeOut(files, () -> urgent);
    }
    replace(sources, copy, moves);
    room.cleanedAway(sources.stream().mapToLong(Segment::bytes).sum());
    retire.accept(sources);
    return true;
  }

  private long dueToBeShed() {
    return SHED_BYTES_PER_SECOND * NANOSECONDS.toMillis(System.nanoTime() - inheritedNanos) / 1000;
  }

  private synchronized void replace(List<Segment> sources, Segment copy, List<Move> moves) {
    for (Move move : moves) {
      index.move(move.key(), move.depth(), move.from(), move.to());
    }
    segments.replace(sources, copy);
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
        .filter(Segment::isOnDisk)
        .map(it -> new Candidate(it, it.liveBytes.get(), costBytes(it)))
        .sorted(Comparator.comparingDouble(it -> (double) it.liveBytes() / it.costBytes()))
        .toList();
  }

  private static long liveBytes(List<Candidate> candidates) {
    return candidates.stream().mapToLong(Candidate::liveBytes).sum();
  }

  private static boolean exceed(List<Candidate> candidates, double slack) {
    return costBytes(candidates) > liveBytes(candidates) * (1 + slack) + SLACK_BYTES;
  }

  private static List<Segment> choose(List<Candidate> candidates, double slack) {
    List<Segment> sources = new ArrayList<>();
    if (exceed(candidates, slack)) {
      long copyBytes = 0;
      for (Candidate candidate : candidates) {
        copyBytes += candidate.liveBytes();
        boolean worthIt = candidate.liveBytes() * (1 + slack) < candidate.costBytes();
        if (!worthIt || copyBytes > Segment.FULL_BYTES) {
          break;
        }
        sources.add(candidate.segment());
      }
    }
    return sources;
  }

  private void copyLiveRows(Segment source, Segment copy, List<Move> moves) throws IOException {
    byte[] rows = Files.readAllBytes(source.file);
    source.checkLength();
    Rows.forEach(
        rows,
        (offset, length) -> {
          Fingerprint key = Rows.fingerprint(rows, offset);
          long place = Place.of(source.handle, offset, length);
          if (Longs.contains(index.get(key).places, place)) {
            int depth = Rows.depth(rows, offset);
            moves.add(new Move(key, depth, place, copy.appendCopy(rows, offset, length)));
          }
        });
  }
}
