package io.fencepost.raft.log;

import com.google.common.collect.Streams;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.ReplicaState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A {@link NodeLog} in a series of {@link Segment} files. Every start begins a new one, so what is
 * left of a torn batch can never line up with later ones. Each begins with all replicas' states, so
 * an old one is needed only for its entries, and an idle shard holds none back.
 */
public final class SegmentedLog implements NodeLog {
  /** What the index takes of the heap for each entry, however small that entry is. */
  public static final int HEAP_BYTES_AN_ENTRY = 40;

  /** Sees what was found before the new run writes anything, and may call the opening off. */
  public interface Inspector {
    void inspect(Recovered recovered, long run) throws IOException;
  }

  /** An entry that has been read from there, to be written again. */
  private record Carried(int shard, ShardIndex.Place from, Entry entry) {}

  private final Folder folder;
  private final int segmentBytes;
  private final long run;
  private final Recovered recovered;

  /** Guards itself and {@link #segments}. Only the writer changes them. */
  private final Index index;

  private final ArrayDeque<Segment> segments;

  /** Guards itself and {@link #queuedTicket}. */
  private final List<Batch.Item> queue = new ArrayList<>();

  private long queuedTicket;
  private final AtomicLong writtenBytes = new AtomicLong();

  /** The writer empties it. */
  private volatile List<Carried> carrying = List.of();

  private final AtomicLong carries = new AtomicLong();

  /** The next flush begins a new file unless the newest has at least this number. */
  private volatile long wantedSequence;

  // The writer's own.
  private long syncedTicket;
  private long number;
  private boolean failed;

  private SegmentedLog(Folder folder, Recovery recovery, LogSettings settings, long run) {
    this.run = run;
    this.folder = folder;
    segmentBytes = settings.segmentBytes();
    index = recovery.index;
    segments = recovery.segments;
    number = recovery.number;
    queuedTicket = recovery.end.ticket();
    syncedTicket = recovery.end.ticket();
    recovered = index.recover(recovery.end);
  }

  /**
   * Reads the whole log, or begins one in an empty folder.
   *
   * @param random for stamps, which no client may be able to guess. Any thread may call it.
   */
  public static SegmentedLog open(Disk disk, LogSettings settings, LongSupplier random)
      throws IOException {
    return open(disk, settings, random, (recovered, run) -> {});
  }

  public static SegmentedLog open(
      Disk disk, LogSettings settings, LongSupplier random, Inspector inspector)
      throws IOException {
    Folder folder = new Folder(disk, settings, random);
    Recovery recovery = new Recovery();
    try {
      recovery.read(folder);
      SegmentedLog log = new SegmentedLog(folder, recovery, settings, random.getAsLong());
      inspector.inspect(log.recovered, log.run);
      log.beginSegment();
      log.freeSegments();
      return log;
    } catch (IOException e) {
      closeAll(recovery.segments);
      throw e;
    }
  }

  @Override
  public Recovered recovered() {
    return recovered;
  }

  @Override
  public long run() {
    return run;
  }

  @Override
  public long append(int shard, LogRecord record) {
    synchronized (queue) {
      queue.add(new Batch.Item(shard, record));
      return ++queuedTicket;
    }
  }

  @Override
  public long flush() throws IOException {
    if (failed) {
      throw new IOException("An earlier write or sync of the log has failed");
    }
    List<Batch.Item> items;
    long ticket;
    synchronized (queue) {
      items = List.copyOf(queue);
      queue.clear();
      ticket = queuedTicket;
    }
    List<Carried> carried = carrying;
    boolean movesOn = segments.getLast().sequence < wantedSequence;
    if (items.isEmpty() && carried.isEmpty() && !movesOn) {
      return syncedTicket;
    }
    failed = true;
    if (movesOn || segments.getLast().end() >= segmentBytes) {
      beginSegment();
    }
    if (!carried.isEmpty()) {
      carries.incrementAndGet();
    }
    write(segments.getLast(), carried.isEmpty() ? items : before(items, carried), ticket);
    syncedTicket = ticket;
    if (movesOn
        || !carried.isEmpty()
        || items.stream().anyMatch(it -> it.record() instanceof ReplicaState)) {
      freeSegments();
    }
    if (!carried.isEmpty()) {
      carrying = List.of();
    }
    failed = false;
    return ticket;
  }

  /** The copies come first, and only of entries that nothing has replaced since they were read. */
  private List<Batch.Item> before(List<Batch.Item> items, List<Carried> carried) {
    synchronized (index) {
      Stream<Batch.Item> copies =
          carried.stream()
              .filter(it -> index.holds(it.shard, it.from))
              .map(it -> new Batch.Item(it.shard, it.entry, true));
      return Stream.concat(copies, items.stream()).toList();
    }
  }

  /**
   * Has the next flush copy some of the shard's entries from the oldest file to the newest, unless
   * it has yet to copy others. That frees the file without a snapshot. One thread that is not the
   * writer may call it.
   *
   * @return false if the shard has none there
   * @throws DamagedLogException if one of them is damaged
   */
  public boolean carryForward(int shard, int maxBytes) throws IOException {
    if (!carrying.isEmpty()) {
      return true;
    }
    List<ShardIndex.Place> places;
    synchronized (index) {
      places = segments.size() > 1 ? index.findIn(segments.getFirst(), shard, maxBytes) : List.of();
    }
    List<Entry> entries = read(places);
    carrying =
        IntStream.range(0, entries.size())
            .mapToObj(at -> new Carried(shard, places.get(at), entries.get(at)))
            .toList();
    return !places.isEmpty();
  }

  /** It rises before entries are written that were carried forward. */
  public long carries() {
    return carries.get();
  }

  /** Has each flush begin a new file, until the newest has that number. Any thread may call it. */
  public void moveOnTo(long sequence) {
    wantedSequence = sequence;
  }

  /** Up to which entry each shard must cut its log for the files up to that one to fall free. */
  public Map<Integer, Long> cutsToFree(long sequence) {
    synchronized (index) {
      return Streams.findLast(segments.stream().filter(it -> it.sequence <= sequence))
          .map(index::lastEntriesUpTo)
          .orElse(Map.of());
    }
  }

  /** Of the entries that no snapshot has voided. */
  public long entryBytes() {
    synchronized (index) {
      return index.entryBytes();
    }
  }

  /** How many of those there are. */
  public long entries() {
    synchronized (index) {
      return index.entries();
    }
  }

  /** Up to which entry the shards with the most must cut their logs for only so many to be left. */
  public Map<Integer, Long> cutsToKeepEntries(long entries) {
    synchronized (index) {
      return index.lastEntriesBeyond(entries);
    }
  }

  /**
   * Makes the next file ready, unless one is. A sync of a file that need not grow takes half the
   * time. One thread that is not the writer should call this now and then.
   */
  public void prepareSpare() throws IOException {
    prepareSpare(() -> true);
  }

  /**
   * @param goesOn is asked before each small step, and may wait to set the pace
   */
  public void prepareSpare(BooleanSupplier goesOn) throws IOException {
    folder.prepareSpare(goesOn);
  }

  /**
   * Deletes spare files while the log takes more than that. From the first call on, the writer
   * keeps every file that it frees, since deleting one would hold up all syncs.
   */
  public void keepSparesWithin(long logBytes) throws IOException {
    folder.deleteSpares(() -> bytes() > logBytes);
  }

  /** Of the batches since it was opened, without their copies in the slots. */
  public long writtenBytes() {
    return writtenBytes.get();
  }

  @Override
  public List<Entry> read(int shard, long fromIndex, int maxBytes) throws IOException {
    List<ShardIndex.Place> places;
    synchronized (index) {
      places = index.find(shard, fromIndex, maxBytes);
    }
    List<Entry> entries = read(places);
    // The first may have been carried to another file, while this one was freed.
    return entries.isEmpty() && !places.isEmpty() ? read(shard, fromIndex, maxBytes) : entries;
  }

  /** Where those entries lie, or none unless it has synced them all. Any thread may ask. */
  public List<EntryPlace> placesOf(int shard, long[] indexes) {
    List<EntryPlace> places = new ArrayList<>(indexes.length);
    synchronized (index) {
      for (long each : indexes) {
        ShardIndex.Place at = index.placeOf(shard, each);
        if (at == null) {
          return List.of();
        }
        places.add(new EntryPlace(at.segment().name, at.offset(), at.length(), at.checksum()));
      }
    }
    return places;
  }

  private List<Entry> read(List<ShardIndex.Place> places) throws IOException {
    List<Entry> entries = new ArrayList<>(places.size());
    for (ShardIndex.Place place : places) {
      try {
        entries.add(read(place));
      } catch (IOException e) {
        synchronized (index) {
          if (segments.contains(place.segment())) {
            throw e;
          }
        }
        break; // The file was freed meanwhile.
      }
    }
    return entries;
  }

  @Override
  public long bytes() {
    synchronized (index) {
      return segments.stream().mapToLong(this::bytesOf).sum()
          + (long) folder.spareCount() * segmentBytes;
    }
  }

  private long bytesOf(Segment segment) {
    return Math.max(segment.end(), segmentBytes);
  }

  @Override
  public Set<Integer> shardsHoldingOldestSegment() {
    synchronized (index) {
      return segments.size() > 1 ? index.lastEntriesUpTo(segments.getFirst()).keySet() : Set.of();
    }
  }

  @Override
  public Map<Integer, Long> cutsToKeepOnly(long bytes) {
    synchronized (index) {
      Iterator<Segment> newestFirst = segments.descendingIterator();
      long keptBytes = bytesOf(newestFirst.next());
      while (newestFirst.hasNext()) {
        Segment segment = newestFirst.next();
        keptBytes += bytesOf(segment);
        if (keptBytes > bytes) {
          return index.lastEntriesUpTo(segment);
        }
      }
      return Map.of();
    }
  }

  /** Drops what is queued. */
  @Override
  public void close() throws IOException {
    failed = true;
    closeAll(segments);
  }

  private static Entry read(ShardIndex.Place place) throws IOException {
    ByteBuffer body = place.segment().read(place.offset(), place.length());
    if (body.limit() != place.length() || Batch.checksum(body) != place.checksum()) {
      throw new DamagedLogException(
          "Entry " + place.position() + " in segment " + place.segment().sequence + " is damaged");
    }
    return RecordCodec.decodeEntry(place.position(), body);
  }

  /** A batch that is too large for a slot counts only once an empty one stands behind it. */
  private void write(Segment segment, List<Batch.Item> items, long ticket) throws IOException {
    LogEnd end = new LogEnd(run, ticket);
    Batch batch = Batch.encode(segment.stamp, ++number, end, segment.end(), items);
    if (!segment.append(batch)) {
      segment.append(Batch.encode(segment.stamp, ++number, end, segment.end(), List.of()));
    }
    synchronized (index) {
      index.add(segment, batch, true);
    }
    writtenBytes.addAndGet(batch.length());
  }

  private void beginSegment() throws IOException {
    Segment segment = folder.begin();
    List<Batch.Item> states;
    synchronized (index) {
      segments.add(segment);
      states = index.states();
    }
    write(segment, states, syncedTicket);
    folder.setRange(folder.first(), segment.sequence);
  }

  private void freeSegments() throws IOException {
    List<Segment> freed = new ArrayList<>();
    synchronized (index) {
      while (segments.size() > 1 && index.lastEntriesUpTo(segments.getFirst()).isEmpty()) {
        freed.add(segments.removeFirst());
      }
    }
    if (segments.getFirst().sequence > folder.first()) {
      folder.setRange(segments.getFirst().sequence, folder.last());
    }
    for (Segment segment : freed) {
      folder.free(segment);
    }
  }

  private static void closeAll(Collection<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      segment.file.close();
    }
  }
}
