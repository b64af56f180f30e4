package io.fencepost.targets.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.KeysResponse;
import io.fencepost.targets.KeyAges;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/** The traces of the idempotency keys that the store has had, each with its last hour. */
record StoreKeys(RocksDB rocks, ColumnFamilyHandle family) {
  /** Alone it holds the hour since which all keys are kept. */
  private static final byte[] PREFIX = {(byte) 0xff};

  /** Hashes are random, so this keeps the expired traces fewer than the others. */
  private static final int SWEPT_PER_KEY = 3;

  static boolean owns(byte[] key) {
    return key.length > 0 && key[0] == PREFIX[0];
  }

  /** Before a stamp, whose sync covers it. */
  void begin(boolean hasTokens) {
    try {
      if (!hasTokens || rocks.get(family, PREFIX) == null) {
        rocks.put(family, PREFIX, Longs.toByteArray(hasTokens ? hour() : KeyAges.ALWAYS));
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void note(List<KeyTrace> keys, WriteBatch batch) throws RocksDBException {
    if (keys.isEmpty()) {
      return;
    }
    begin(/* hasTokens= */ true);
    long now = hour();
    try (RocksIterator others = rocks.newIterator(family)) {
      for (KeyTrace key : keys) {
        others.seek(placeOf(key));
        for (int i = 0; i < SWEPT_PER_KEY && others.isValid(); i++, others.next()) {
          if (Longs.fromByteArray(others.value()) < now) {
            batch.delete(family, others.key());
          }
        }
      }
    }
    for (KeyTrace key : keys) {
      batch.put(family, placeOf(key), Longs.toByteArray(now + KeyAges.hoursToKeep(key)));
    }
  }

  KeysResponse mayHaveHad(List<AskedKey> keys) {
    try {
      byte[] since = rocks.get(family, PREFIX);
      KeysResponse.Builder answers = KeysResponse.newBuilder();
      for (AskedKey asked : keys) {
        byte[] lastHour = rocks.get(family, placeOf(asked.getKey()));
        answers.addMayHaveHad(
            since == null
                || KeyAges.mayPredate(asked.getKey(), Longs.fromByteArray(since), hour())
                || (lastHour != null
                    && KeyAges.counts(asked, Longs.fromByteArray(lastHour), hour())));
      }
      return answers.build();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private static byte[] placeOf(KeyTrace key) {
    return Bytes.concat(PREFIX, Longs.toByteArray(key.getHash()));
  }

  private static long hour() {
    return TimeUnit.MILLISECONDS.toHours(System.currentTimeMillis());
  }

  private static IllegalStateException failure(RocksDBException cause) {
    return new IllegalStateException("Cannot use the store's keys: " + cause.getMessage(), cause);
  }
}
