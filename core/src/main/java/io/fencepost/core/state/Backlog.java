package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.StoredQueueEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The old end of one apply queue, and its parked chains: on disk, by entity and then by token, so
 * that a fresh update can pull its own predecessors forward. Workers may read it.
 *
 * <p>A key is the database's id, the entity, a byte that UTF-8 never uses, and the token.
 */
public final class Backlog {
  private static final byte END_OF_ENTITY = (byte) 0xFF;
  private static final int FRAME_BYTES = Integer.BYTES + 1 + Long.BYTES;

  private static final int MAX_CHAIN_STARTS = 1_024;

  private final Storage storage;
  private final int database;
  private final TimeIndex byTime;
  private volatile HashRange kept = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  /**
   * For the chains whose oldest entry was lately asked for: a token up to which they have none. A
   * read from 0 would step over all that has been delivered, until the storage compacts that.
   */
  private final Map<String, Long> startsAfter =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_CHAIN_STARTS)
          .<String, Long>build()
          .asMap();

  Backlog(Storage storage, QueueImage image) {
    this.storage = storage;
    database = image.getDatabase().getId();
    byTime = new TimeIndex(storage, image);
  }

  public TimeIndex byTime() {
    return byTime;
  }

  /** Visits one entity's entries above a token. Returns whether it reached their end. */
  public boolean readChain(String entity, long afterToken, Predicate<QueueEntry> visitor) {
    return read(key(entity, afterToken + 1), key(entity, Long.MAX_VALUE), visitor);
  }

  /**
   * Visits the entries of all entities after one, or from the first if that is empty. Returns
   * whether it reached their end.
   */
  public boolean readAfter(String entity, Predicate<QueueEntry> visitor) {
    return readAfter(entity, Long.MAX_VALUE - 1, visitor);
  }

  /** The same, but from that entity's entries above a token on. */
  public boolean readAfter(String entity, long token, Predicate<QueueEntry> visitor) {
    byte[] from = entity.isEmpty() ? prefix(database) : key(entity, token + 1);
    return read(from, prefix(database + 1), visitor);
  }

  /** Whether a split gave the entity away. Its entries are here until shed, but not to deliver. */
  public boolean isForeign(String entity) {
    return !KeyHash.contains(kept, KeyHash.of(entity));
  }

  public @Nullable QueueEntry entry(String entity, long token) {
    byte[] key = key(entity, token);
    byte[] value = storage.get(Table.BACKLOG, key);
    return value == null ? null : entry(key, value);
  }

  /** Only for the thread that replays. */
  public @Nullable QueueEntry oldestOf(String entity) {
    List<QueueEntry> found = new ArrayList<>(1);
    readChain(entity, startsAfter.getOrDefault(entity, 0L), entry -> !found.add(entry));
    QueueEntry oldest = found.isEmpty() ? null : found.get(0);
    startsAfter.put(entity, oldest == null ? Limits.TOKEN_LIMIT : oldest.token() - 1);
    return oldest;
  }

  public boolean isParked(String entity) {
    return storage.get(Table.PARKED, key(entity, 0)) != null;
  }

  public Optional<ParkedChain> parkedChain(String entity) {
    return Optional.ofNullable(storage.get(Table.PARKED, key(entity, 0)))
        .map(stored -> Stored.parse(ParkedChain.parser(), stored));
  }

  public List<ParkedChain> parkedChains(int most) {
    return parkedChainsAfter("", most);
  }

  /** It holds one page at a time. Those that it has passed may be unparked meanwhile. */
  public Iterable<ParkedChain> allParkedChains() {
    return Pages.of(
        (last, most) -> parkedChainsAfter(last.map(ParkedChain::getEntity).orElse(""), most));
  }

  /** From the first, if the entity is empty. */
  public List<ParkedChain> parkedChainsAfter(String entity, int most) {
    List<ParkedChain> chains = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        entity.isEmpty() ? prefix(database) : key(entity, 1),
        prefix(database + 1),
        (key, value) -> {
          chains.add(Stored.parse(ParkedChain.parser(), value));
          return chains.size() < most;
        });
    return chains;
  }

  /** Those entries as they are now, for another thread. See {@link Storage#getLater}. */
  Supplier<List<QueueEntry>> entriesLater(List<BacklogEntryId> ids) {
    List<byte[]> keys = ids.stream().map(id -> key(id.getEntity(), id.getToken())).toList();
    Supplier<List<byte @Nullable []>> values = storage.getLater(Table.BACKLOG, keys);
    return () ->
        Streams.zip(
                keys.stream(),
                values.get().stream(),
                (key, value) -> Optional.ofNullable(value).map(it -> entry(key, it)))
            .flatMap(Optional::stream)
            .toList();
  }

  HashRange kept() {
    return kept;
  }

  void keepOnly(HashRange range) {
    kept = range;
  }

  public boolean holds(String entity, long token) {
    return storage.get(Table.BACKLOG, key(entity, token)) != null;
  }

  void add(QueueEntry entry) {
    if (startsAfter.getOrDefault(entry.entity(), 0L) >= entry.token()) {
      startsAfter.put(entry.entity(), entry.token() - 1);
    }
    byte[] content = entry.content().build().toByteArray();
    storage.put(Table.BACKLOG, key(entry.entity(), entry.token()), content);
    byTime.add(entry);
  }

  void remove(String entity, long token, long timeMillis) {
    storage.delete(Table.BACKLOG, key(entity, token));
    byTime.remove(entity, token, timeMillis);
  }

  void park(ParkedChain chain) {
    storage.put(Table.PARKED, key(chain.getEntity(), 0), chain.toByteArray());
  }

  void unpark(String entity) {
    storage.delete(Table.PARKED, key(entity, 0));
  }

  /** Returns how many there were. */
  int unparkEach(Predicate<String> entities) {
    int unparked = 0;
    for (ParkedChain chain : allParkedChains()) {
      if (entities.test(chain.getEntity())) {
        unpark(chain.getEntity());
        unparked++;
      }
    }
    return unparked;
  }

  void clear() {
    storage.deleteRange(Table.BACKLOG, prefix(database), prefix(database + 1));
    byTime.drop();
    unparkAll();
  }

  void unparkAll() {
    storage.deleteRange(Table.PARKED, prefix(database), prefix(database + 1));
  }

  private boolean read(byte[] from, byte[] until, Predicate<QueueEntry> visitor) {
    return storage.scan(
        Table.BACKLOG, from, until, (key, value) -> visitor.test(entry(key, value)));
  }

  private static QueueEntry entry(byte[] key, byte[] value) {
    StoredQueueEntry content = Stored.parse(StoredQueueEntry.parser(), value);
    return QueueEntry.from(
        QueueEntry.SHELVED,
        new String(key, Integer.BYTES, key.length - FRAME_BYTES, UTF_8),
        ByteBuffer.wrap(key).getLong(key.length - Long.BYTES),
        content);
  }

  private byte[] key(String entity, long token) {
    return key(database, entity, token);
  }

  static byte[] key(int database, String entity, long token) {
    byte[] name = entity.getBytes(UTF_8);
    return ByteBuffer.allocate(FRAME_BYTES + name.length)
        .putInt(database)
        .put(name)
        .put(END_OF_ENTITY)
        .putLong(token)
        .array();
  }

  /** All keys of that database begin with it. */
  public static byte[] prefix(int database) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(database).array();
  }
}
