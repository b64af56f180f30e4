package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.node.storage.memory.Cache;
import io.fencepost.node.storage.records.Memtable.Change;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads records, on any thread, while they are written and moved. A record is its chain, followed
 * by the later changes in the memtables. The cache stands in for the chain whenever it has at least
 * the index's version, so nothing there needs to be invalidated.
 */
final class RecordReader {
  /** A chain's rows, end to end. None for a key that has no chain. */
  record Stored(byte[] rows, Chain chain) {}

  private record Read(byte[] key, byte[] value) {}

  private static final Stored NOTHING = new Stored(new byte[0], Chain.EMPTY);

  private static final ThreadLocal<Buffer> SCRATCH = ThreadLocal.withInitial(Buffer::new);

  private final Index index;
  private final Segments segments;
  private final Memtables memtables;
  private final Cache cache;

  RecordReader(Index index, Segments segments, Memtables memtables, Cache cache) {
    this.index = index;
    this.segments = segments;
    this.memtables = memtables;
    this.cache = cache;
  }

  /** Null for a key that has none. What it reads from the files, it puts into the cache. */
  byte @Nullable [] valueOf(byte[] key, Fingerprint fingerprint) {
    List<Memtable> unwritten = memtables.oldestFirst();
    Chain chain = index.get(fingerprint);
    Buffer value = new Buffer();
    long version = cache.read(chain.ticket, fingerprint.low(), chain.version, value);
    if (version < chain.version) {
      Stored stored = stored(fingerprint, 0);
      version = stored.chain.version;
      value = Rows.joinValues(stored.rows, key, version);
      remember(fingerprint, stored.chain, value);
    }
    return addChanges(unwritten, fingerprint, version, value) == 0 ? null : value.take();
  }

  /** Empty for a key that has none, and null if that would take reading a file. */
  byte @Nullable [] inMemory(Fingerprint key) {
    List<Memtable> unwritten = memtables.oldestFirst();
    Chain chain = index.get(key);
    Buffer value = SCRATCH.get().clear();
    long version = cache.read(chain.ticket, key.low(), chain.version, value);
    if (version < chain.version) {
      return null;
    }
    addChanges(unwritten, key, version, value);
    return index.covers(key) ? value.take() : null;
  }

  private void remember(Fingerprint key, Chain chain, Buffer joined) {
    if (chain != Chain.EMPTY && joined.length <= 2 * Cache.LARGEST_BYTES) {
      Buffer whole = Parts.of(joined).withoutReplacedParts(SCRATCH.get());
      // As a new entry, since the writer may have put a later version under the chain's ticket.
      index.offerTicket(
          key, chain, cache.replace(Cache.NO_TICKET, key.low(), chain.version, whole));
    }
  }

  /** 0 for a key that has none. It reads no file. */
  long versionOf(Fingerprint key) {
    Change change = latestIn(memtables.oldestFirst(), key);
    return change == null ? index.versionOf(key) : change.version();
  }

  /** The rows from that depth on. Starts over whenever the cleaner has moved a row meanwhile. */
  Stored stored(Fingerprint fingerprint, int fromDepth) {
    for (Chain chain = index.get(fingerprint); chain != Chain.EMPTY; ) {
      byte[] rows = segments.read(chain, fromDepth);
      if (rows != null) {
        return new Stored(rows, chain);
      }
      Chain tried = chain;
      chain = index.get(fingerprint);
      checkState(!chain.isAt(tried), "A record's file was closed, but the record has not moved");
    }
    return NOTHING;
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
          Read read = read(each);
          if (read != null && !visitor.visit(read.key, read.value)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Fingerprints differ from node to node, so a scan that goes on elsewhere cannot use theirs. */
  private List<Fingerprint> inKeyOrder(List<Fingerprint> ofOneHash) {
    if (ofOneHash.size() == 1) {
      return ofOneHash;
    }
    return ofOneHash.stream()
        .map(this::read)
        .filter(Objects::nonNull)
        .map(Read::key)
        .sorted(Arrays::compareUnsigned)
        .map(key -> Fingerprint.of(key, 0, key.length))
        .toList();
  }

  /** From the files, which alone have the key. So a scan pushes nothing out of the cache. */
  private @Nullable Read read(Fingerprint fingerprint) {
    List<Memtable> unwritten = memtables.oldestFirst();
    Stored stored = stored(fingerprint, 0);
    byte[] key = stored == NOTHING ? keyIn(unwritten, fingerprint) : Rows.key(stored.rows);
    if (key == null) {
      return null;
    }
    Buffer value = Rows.joinValues(stored.rows, key, stored.chain.version);
    return addChanges(unwritten, fingerprint, stored.chain.version, value) == 0
        ? null
        : new Read(key, value.take());
  }

  private static byte @Nullable [] keyIn(List<Memtable> unwritten, Fingerprint fingerprint) {
    Change change = latestIn(unwritten, fingerprint);
    return change == null ? null : change.key();
  }

  private static @Nullable Change latestIn(List<Memtable> unwritten, Fingerprint key) {
    Change change = null;
    for (int i = unwritten.size() - 1; i >= 0 && change == null; i--) {
      change = unwritten.get(i).get(key);
    }
    return change;
  }

  /**
   * Appends those that follow the value's version. Returns the last version, or 0 for no record.
   */
  private long addChanges(List<Memtable> unwritten, Fingerprint key, long follows, Buffer value) {
    long version = follows;
    for (int i = 0; i < unwritten.size(); i++) {
      Change change = unwritten.get(i).get(key);
      if (change != null && change.version() > version) {
        if (!index.covers(key)) {
          return 0; // A split has just taken its chain away.
        }
        checkState(change.follows() == version, "A change does not follow its record");
        version = change.version();
        value.append(change.value());
      }
    }
    return version;
  }
}
