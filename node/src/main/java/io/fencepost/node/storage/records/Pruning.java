package io.fencepost.node.storage.records;

import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * The segments whose rows may hold parts that nobody will read again. A pruned row keeps its place
 * in its chain and its versions, so the files need no new format. Any thread may use it.
 */
final class Pruning {
  private final Set<Segment> due = ConcurrentHashMap.newKeySet();
  private volatile UnaryOperator<byte[]> shorten = UnaryOperator.identity();

  /** A copy that the cleaner has under way is either listed here, or takes its sources as due. */
  synchronized void begin(Segments segments, UnaryOperator<byte[]> how) {
    shorten = how;
    due.addAll(segments.all());
  }

  boolean isUnderWay() {
    return !due.isEmpty();
  }

  /** One that is due and sealed. Those that are no longer in use are forgotten. */
  Optional<Segment> next(Segments segments) {
    due.removeIf(segment -> !segments.has(segment));
    return segments.sealed().stream().filter(due::contains).findAny();
  }

  /** Whether it was due. Call it before reading its rows, so that a later pruning is not lost. */
  synchronized boolean take(Segment segment) {
    return due.remove(segment);
  }

  /** For one that was taken, but that still has live rows. */
  void putBack(Segment segment) {
    due.add(segment);
  }

  /** Reads the file. If nothing in it can be shortened, it is no longer due. */
  boolean wouldShorten(Segment segment) throws IOException {
    take(segment);
    segment.readFile(
        (rows, offset, length, offsetInFile) -> {
          if (!due.contains(segment) && pruned(Rows.read(rows, offset)).length() < length) {
            putBack(segment);
          }
        });
    return due.contains(segment);
  }

  Row pruned(Row row) {
    return row.withValue(shorten.apply(row.value()));
  }
}
