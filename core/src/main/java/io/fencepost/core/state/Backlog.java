package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.StoredQueueEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The old end of one apply queue, and its parked chains: on disk, in commit order. Workers may read
 * it.
 */
public final class Backlog {
  private static final byte END_OF_ENTITY = (byte) 0xFF;
  private static final int FRAME_BYTES = Integer.BYTES + 1 + Long.BYTES;

  private final Storage storage;
  private final int database;

  Backlog(Storage storage, int database) {
    this.storage = storage;
    this.database = database;
  }

  /** Visits the entries from one position up to, but not including, another. */
  public boolean read(long from, long until, Predicate<QueueEntry> visitor) {
    return storage.scan(
        Table.BACKLOG,
        key("", from),
        key("", until),
        (key, value) ->
            visitor.test(QueueEntry.from(Stored.parse(StoredQueueEntry.parser(), value))));
  }

  public boolean isParked(String entity) {
    return storage.get(Table.PARKED, key(entity, 0)) != null;
  }

  public List<ParkedChain> parkedChains(int most) {
    List<ParkedChain> chains = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        prefix(database),
        prefix(database + 1),
        (key, value) -> {
          chains.add(Stored.parse(ParkedChain.parser(), value));
          return chains.size() < most;
        });
    return chains;
  }

  void add(QueueEntry entry) {
    storage.put(Table.BACKLOG, key("", entry.position()), entry.toStored().toByteArray());
  }

  void remove(long position) {
    storage.delete(Table.BACKLOG, key("", position));
  }

  void park(ParkedChain chain) {
    storage.put(Table.PARKED, key(chain.getEntity(), 0), chain.toByteArray());
  }

  void unparkAll() {
    storage.deleteRange(Table.PARKED, prefix(database), prefix(database + 1));
  }

  private byte[] key(String entity, long token) {
    byte[] name = entity.getBytes(UTF_8);
    return ByteBuffer.allocate(FRAME_BYTES + name.length)
        .putInt(database)
        .put(name)
        .put(END_OF_ENTITY)
        .putLong(token)
        .array();
  }

  private static byte[] prefix(int database) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(database).array();
  }
}
