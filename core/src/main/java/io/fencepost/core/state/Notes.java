package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One kind of note about one database's entities. Workers may read.
 *
 * <p>Notes lie in the table of parked chains, in the section that {@link GivenUp} would give a
 * database with the id 0. They are in the order of their entities' hashes, so that a place in the
 * list means the same after a split, and a split reads none of them.
 */
final class Notes<T extends Message> {
  enum Kind {
    LOSSES(1),
    DECISIONS(2),
    ACCEPTED_LOSSES(3),
    LINKS(4),
    RESUMPTIONS(9),
    LOOSE_ENDS(5);

    private final byte stored;

    Kind(int stored) {
      this.stored = (byte) stored;
    }
  }

  /** An entity's notes are in the order of their numbers. */
  record Place(ByteString bytes) {
    private static final byte END_OF_ENTITY = (byte) 0xFF;

    static Place of(String entity, long... numbers) {
      byte[] name = entity.getBytes(UTF_8);
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (1 + numbers.length) + name.length + 1);
      bytes.putLong(KeyHash.of(entity)).put(name).put(END_OF_ENTITY).asLongBuffer().put(numbers);
      return new Place(ByteString.copyFrom(bytes.array()));
    }
  }

  private static final HashRange ALL = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  private final Storage storage;
  private final byte[] prefix;
  private final Parser<T> parser;

  /** No note has a lower key. It spares {@link #isEmpty} those that were deleted. */
  private byte[] floor;

  Notes(Storage storage, int database, Kind kind, Parser<T> parser) {
    this.storage = storage;
    this.parser = parser;
    prefix =
        ByteBuffer.allocate(2 * Integer.BYTES + 1)
            .putInt(Integer.MIN_VALUE)
            .putInt(database)
            .put(kind.stored)
            .array();
    floor = key(0);
  }

  Optional<T> find(Place place) {
    return Optional.ofNullable(storage.get(Table.PARKED, key(place)))
        .map(stored -> Stored.parse(parser, stored));
  }

  List<T> of(String entity) {
    List<T> found = new ArrayList<>();
    read(key(Place.of(entity)), key(Place.of(entity, Long.MAX_VALUE)), found::add);
    return found;
  }

  /** Only the shard's thread may ask. */
  boolean isEmpty() {
    byte[] end = key(KeyHash.SPACE);
    List<byte[]> first = new ArrayList<>();
    if (!Arrays.equals(floor, end)) {
      storage.scan(Table.PARKED, floor, end, (key, note) -> !first.add(key));
    }
    floor = first.isEmpty() ? end : first.get(0);
    return first.isEmpty();
  }

  void forEach(Consumer<T> action) {
    read(
        ALL,
        note -> {
          action.accept(note);
          return true;
        });
  }

  /** For as long as the visitor returns true. */
  void read(HashRange range, Predicate<T> visitor) {
    read(key(range.getFrom()), key(range.getUntil()), visitor);
  }

  void readAfter(Place last, long untilHash, Predicate<T> visitor) {
    read(Bytes.concat(key(last), new byte[1]), key(untilHash), visitor);
  }

  void put(Place place, T note) {
    byte[] key = key(place);
    storage.put(Table.PARKED, key, note.toByteArray());
    if (Arrays.compareUnsigned(key, floor) < 0) {
      floor = key;
    }
  }

  void delete(Place place) {
    storage.delete(Table.PARKED, key(place));
  }

  void keepOnly(HashRange range) {
    drop(0, range.getFrom());
    drop(range.getUntil(), KeyHash.SPACE);
  }

  private void drop(long fromHash, long untilHash) {
    if (fromHash < untilHash) {
      storage.deleteRange(Table.PARKED, key(fromHash), key(untilHash));
    }
  }

  private void read(byte[] from, byte[] until, Predicate<T> visitor) {
    storage.scan(Table.PARKED, from, until, (key, it) -> visitor.test(Stored.parse(parser, it)));
  }

  private byte[] key(Place place) {
    return Bytes.concat(prefix, place.bytes().toByteArray());
  }

  private byte[] key(long hash) {
    return Bytes.concat(prefix, Longs.toByteArray(hash));
  }
}
