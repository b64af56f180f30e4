package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.core.port.Storage.Visitor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads records, on any thread, while they are written and moved. */
final class RecordReader {
  private record Read(byte[] rows, long version) {
    byte[] valueOf(byte[] key) {
      return Rows.joinValues(rows, key, version);
    }
  }

  private final Index index;
  private final Segments segments;

  RecordReader(Index index, Segments segments) {
    this.index = index;
    this.segments = segments;
  }

  /** Null for a key that has none. */
  byte @Nullable [] read(byte[] key, Fingerprint fingerprint, Chain first) {
    Read read = rowsOf(fingerprint, first);
    return read == null ? null : read.valueOf(key);
  }

  /** It holds one record, and the fingerprints of one slice of the index, at a time. */
  boolean scan(long fromHash, long untilHash, Visitor visitor) {
    for (List<Fingerprint> slice : index.slicesBetween(fromHash, untilHash)) {
      slice.sort(Comparator.comparingLong(Fingerprint::keyHash));
      for (int first = 0, end = 0; first < slice.size(); first = end) {
        while (end < slice.size() && slice.get(end).keyHash() == slice.get(first).keyHash()) {
          end++;
        }
        for (Fingerprint each : inKeyOrder(slice.subList(first, end))) {
          if (!visit(each, visitor)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private boolean visit(Fingerprint fingerprint, Visitor visitor) {
    Read read = rowsOf(fingerprint, index.get(fingerprint));
    if (read == null) {
      return true;
    }
    byte[] key = Rows.key(read.rows);
    return visitor.visit(key, read.valueOf(key));
  }

  /** Fingerprints differ from node to node, so a scan that goes on elsewhere cannot use theirs. */
  private List<Fingerprint> inKeyOrder(List<Fingerprint> ofOneHash) {
    if (ofOneHash.size() == 1) {
      return ofOneHash;
    }
    return ofOneHash.stream()
        .map(each -> rowsOf(each, index.get(each)))
        .filter(Objects::nonNull)
        .map(read -> Rows.key(read.rows))
        .sorted(Arrays::compareUnsigned)
        .map(key -> Fingerprint.of(key, 0, key.length))
        .toList();
  }

  /** Starts over whenever the cleaner has moved a row meanwhile. */
  private @Nullable Read rowsOf(Fingerprint fingerprint, Chain first) {
    for (Chain chain = first; chain != Chain.EMPTY; ) {
      byte[] rows = segments.read(chain);
      if (rows != null) {
        return new Read(rows, chain.version);
      }
      Chain tried = chain;
      chain = index.get(fingerprint);
      checkState(!chain.isAt(tried), "A record's file was closed, but the record has not moved");
    }
    return null;
  }
}
