package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the commands of a log's entries. The newest are in memory, and the rest are read from the
 * node's log. An entry stays in memory at least until it is synced.
 */
final class Entries {
  private record Cached(Entry entry, long ticket) {}

  private final RaftHost host;
  private final RaftSettings settings;
  private final RaftLog log;

  /** From {@link #first} on, these are the log's last entries. */
  private final List<Cached> cache = new ArrayList<>();

  /** Reads under way, and those that have ended, by the index at which they begin. */
  private final Set<Long> reading = new HashSet<>();

  private final Map<Long, List<Entry>> read = new HashMap<>();
  private int first;
  private long cachedBytes;
  private long limitBytes;

  Entries(RaftHost host, RaftSettings settings, RaftLog log) {
    this.host = host;
    this.settings = settings;
    this.log = log;
    limitBytes = settings.cacheBytes();
  }

  long cachedBytes() {
    return cachedBytes;
  }

  void limit(long bytes) {
    limitBytes = Math.min(bytes, settings.cacheBytes());
  }

  void add(Entry entry, long ticket) {
    while (cache.size() > first && cache.get(cache.size() - 1).entry.index() >= entry.index()) {
      cachedBytes -= cache.remove(cache.size() - 1).entry.bytes();
    }
    cache.add(new Cached(entry, ticket));
    cachedBytes += entry.bytes();
  }

  void clear() {
    cache.clear();
    first = 0;
    cachedBytes = 0;
  }

  /** One message's worth from that index on, or none if they must be read first. */
  List<Entry> from(long index) {
    if (first < cache.size() && index >= cache.get(first).entry.index()) {
      return cachedFrom(first + (int) (index - cache.get(first).entry.index()));
    }
    List<Entry> found = stillInLog(read.getOrDefault(index, List.of()));
    if (found.isEmpty() && reading.add(index)) {
      host.read(index, settings.appendBytes());
    }
    return found;
  }

  void wereRead(long fromIndex, List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      checkState(entries.get(i).index() == fromIndex + i, "a read skipped %s", fromIndex + i);
    }
    reading.remove(fromIndex);
    read.put(fromIndex, entries);
  }

  /**
   * Lets go of what nobody needs, and of what is over the bound.
   *
   * @param neededIndex the first entry that replay or a follower still needs
   * @param replayIndex the first that replay has not taken
   */
  void release(long neededIndex, long replayIndex, long syncedTicket) {
    if (!read.isEmpty()) {
      read.keySet().removeIf(index -> index != replayIndex);
    }
    while (first < cache.size() && cache.get(first).ticket <= syncedTicket) {
      Entry oldest = cache.get(first).entry;
      if (oldest.index() >= neededIndex && cachedBytes <= limitBytes) {
        break;
      }
      cachedBytes -= oldest.bytes();
      first++;
    }
    if (first > cache.size() / 2) {
      cache.subList(0, first).clear();
      first = 0;
    }
  }

  private List<Entry> cachedFrom(int start) {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (int i = start; i < cache.size(); i++) {
      Entry entry = cache.get(i).entry;
      bytes += entry.bytes();
      if (i > start && bytes > settings.appendBytes()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  /** The log may have changed since the read began. A position names one entry for ever. */
  private List<Entry> stillInLog(List<Entry> entries) {
    int count = 0;
    while (count < entries.size() && log.holds(entries.get(count).position())) {
      count++;
    }
    return entries.subList(0, count);
  }
}
