package io.fencepost.node.storage.records;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.node.storage.memory.Cache;
import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * One new segment, while the cleaner fills it with what is live in old ones. It is filled to the
 * brim, even if that leaves a source half done: a file that is written over one of its own size
 * neither frees blocks nor needs new ones.
 */
final class Copy {
  private record Move(Fingerprint key, int depth, long from, long to, int parts) {}

  final Segment segment;

  /** All that it has read. Those that are emptied come first. */
  final List<Segment> sources = new ArrayList<>();

  private final List<Move> moves = new ArrayList<>();
  private final Buffer shorter = new Buffer();
  private final Appender out;
  private final Segments segments;
  private final Index index;
  private final Pruning pruning;
  private int firstLeftBehind = -1;
  private boolean hasPruned;

  Copy(Appender out, Segments segments, Index index, Pruning pruning) {
    this.segments = segments;
    this.index = index;
    this.pruning = pruning;
    this.out = out;
    segment = out.segment;
  }

  /** Then some of the last source's live rows did not fit. */
  boolean isFull() {
    return firstLeftBehind >= 0;
  }

  /** Whether pruning has shortened any row, even one that is superseded. */
  boolean hasPruned() {
    return hasPruned;
  }

  List<Segment> emptied() {
    return sources.subList(0, sources.size() - (isFull() ? 1 : 0));
  }

  void takeFrom(Segment source) throws IOException {
    sources.add(source);
    boolean prunes = pruning.take(source);
    source.readFile(
        (rows, offset, length, offsetInFile) -> {
          hasPruned |= prunes && pruning.pruned(Rows.read(rows, offset)).length() < length;
          if (!isFull()
              && offsetInFile >= source.cleanedUntil
              && !take(rows, offset, Place.of(source.handle, offsetInFile, length), prunes)) {
            firstLeftBehind = offsetInFile;
          }
        });
    if (isFull() && prunes) {
      pruning.putBack(source);
    }
  }

  void writeOut(boolean urgent) throws IOException {
    out.finish(urgent);
  }

  /** Once the segment is written out. */
  void moveIndex() {
    for (Move move : moves) {
      index.move(move.key(), move.depth(), move.from(), move.to(), move.parts());
      if (hasPruned) {
        index.setTicket(move.key(), Cache.NO_TICKET);
      }
    }
    if (isFull()) {
      sources.get(sources.size() - 1).cleanedUntil = firstLeftBehind;
    }
  }

  /** False if the row is live, and there is no room for it. */
  private boolean take(byte[] rows, int offset, long place, boolean prunes) throws IOException {
    Fingerprint key = Rows.fingerprint(rows, offset);
    Chain chain = index.get(key);
    int depth = Longs.indexOf(chain.places, place);
    if (depth < 0) {
      return true;
    }
    if (!out.hasRoomFor(Place.length(place))) {
      return false;
    }
    int length =
        chain.replacedBytes(depth) > 0
            ? dropReplacedValues(rows, offset, chain, depth)
            : Place.length(place);
    long to =
        prunes
            ? out.append(pruning.pruned(Rows.read(rows, offset)))
            : out.appendCopy(rows, offset, length);
    moves.add(new Move(key, depth, place, to, chain.unreplacedParts(depth)));
    return true;
  }

  /**
   * The row keeps its depth and versions, so the files need no new format. The later rows stay
   * where they are meanwhile, since only this thread retires segments. And any snapshot that has
   * the copy has them too, since the writer seals what it has indexed before it lists the files.
   */
  private int dropReplacedValues(byte[] rows, int offset, Chain chain, int depth) {
    int laterBits = chain.partsAfter(depth);
    IntPredicate replaced =
        index.sharedBits.includeAny(laterBits)
            ? readLaterDatabases(Rows.read(rows, offset), chain)::contains
            : database -> (Parts.bit(database) & laterBits) != 0;
    return Rows.shorten(rows, offset, Rows.parts(rows, offset).withoutValuesOf(replaced, shorter));
  }

  private Set<Integer> readLaterDatabases(Row row, Chain chain) {
    byte[] later = requireNonNull(segments.read(chain, row.depth() + 1));
    return Parts.of(Rows.joinValues(later, row.key(), row.version(), chain.version)).databases();
  }
}
