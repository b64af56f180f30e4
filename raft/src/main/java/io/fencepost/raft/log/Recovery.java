package io.fencepost.raft.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's segments at a start, and checks every record.
 *
 * <p>A batch is written only once the one before is synced. So whatever has a later batch behind it
 * was synced, and is damaged if it is bad. Only the very last may be torn.
 */
final class Recovery {
  final Index index = new Index();
  final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final BatchReader reader = new BatchReader();

  /** Of the last batch that counts. */
  long number;

  LogEnd end = new LogEnd(0, 0);

  /** A segment's last batch, of which only the next segment's first tells whether it counts. */
  private @Nullable Batch undecided;

  void read(Folder folder) throws IOException {
    for (long sequence = folder.first(); sequence <= folder.last(); sequence++) {
      Segment segment = folder.open(sequence);
      if (segment == null) {
        missed();
      } else if (sequence < folder.last()) {
        scan(segment);
      } else {
        long inSlots = segment.restoreSlots();
        scan(segment);
        endLog(segment, inSlots);
      }
    }
  }

  private void scan(Segment segment) throws IOException {
    Batch batch = reader.read(segment, segment.firstOffset());
    if (batch == null) {
      missed();
    } else if (undecided != null && undecided.number() + 1 == batch.number()) {
      count(segments.getLast());
    } else if (number + 1 != batch.number()) {
      missed();
    }
    undecided = batch;
    segments.add(segment);
    while (batch != null) {
      batch = reader.read(segment, batch.offset() + batch.length());
      if (batch != null) {
        count(segment);
        undecided = batch;
      }
    }
  }

  private void endLog(Segment segment, long highestInSlots) throws IOException {
    if (undecided != null && (undecided.isWhole() || undecided.offset() == segment.firstOffset())) {
      // One that is too large for a slot may be only in the kernel's cache, after a failed sync.
      segment.file.write(undecided.offset(), undecided.bytes().duplicate());
      segment.file.sync();
      count(segment);
    }
    if (number < highestInSlots) {
      missed();
      number = highestInSlots;
    }
  }

  private void count(Segment segment) throws IOException {
    Batch batch = requireNonNull(undecided);
    index.add(segment, batch, false);
    segment.foundEnd(batch.offset() + batch.length());
    number = batch.number();
    end = batch.end();
    undecided = null;
  }

  private void missed() {
    index.missedAnything();
    undecided = null;
  }
}
