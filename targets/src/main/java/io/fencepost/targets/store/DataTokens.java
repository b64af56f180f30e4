package io.fencepost.targets.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * How old the data is of the rows that have had no part since a give-up. A note holds the row's
 * token and its data token. It says nothing once the row has another token, so an update with a
 * part need not look for it.
 */
record DataTokens(RocksDB rocks, ColumnFamilyHandle family) {
  private static final byte[] PREFIX = {(byte) 0xfe};

  static boolean owns(byte[] key) {
    return key.length > 0 && key[0] == PREFIX[0];
  }

  /** Takes one entity's latest writes, in order. */
  void note(List<Write> writes, WriteBatch batch) throws RocksDBException {
    Write first = writes.get(0);
    byte[] place = placeOf(first.getEntity());
    byte[] note = rocks.get(family, place);
    long dataToken = dataTokenIn(note, first.getPrevious()).orElse(first.getPrevious());
    for (Write write : writes) {
      dataToken = FenceRule.dataTokenAfter(write, dataToken);
    }
    long token = writes.get(writes.size() - 1).getToken();
    if (dataToken < token) {
      batch.put(
          family, place, Bytes.concat(Longs.toByteArray(token), Longs.toByteArray(dataToken)));
    } else if (note != null) {
      batch.delete(family, place);
    }
  }

  HeldRow addedTo(HeldRow row) {
    if (!row.hasValue()) {
      return row;
    }
    try {
      OptionalLong noted = dataTokenIn(rocks.get(family, placeOf(row.getEntity())), row.getToken());
      return noted.isEmpty() ? row : row.toBuilder().setDataToken(noted.getAsLong()).build();
    } catch (RocksDBException e) {
      throw new IllegalStateException("Cannot read the store's files: " + e.getMessage(), e);
    }
  }

  private static OptionalLong dataTokenIn(byte @Nullable [] note, long token) {
    return note != null && Longs.fromByteArray(note) == token
        ? OptionalLong.of(ByteBuffer.wrap(note).getLong(Long.BYTES))
        : OptionalLong.empty();
  }

  private static byte[] placeOf(String entity) {
    return Bytes.concat(PREFIX, entity.getBytes(UTF_8));
  }
}
