package io.fencepost.harness.sim;

import io.fencepost.core.port.MemoryTables;
import io.fencepost.protocol.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A replica's tables, with a running sum of their rows by which replicas are compared. */
final class MemoryStorage extends MemoryTables {
  private long fingerprint;

  long fingerprint() {
    return fingerprint;
  }

  MemoryStorage copy() {
    MemoryStorage copy = new MemoryStorage();
    copy.replaceWith(this);
    return copy;
  }

  void replaceWith(MemoryStorage other) {
    for (Table table : Table.values()) {
      rows(table).clear();
      rows(table).putAll(other.rows(table));
    }
    fingerprint = other.fingerprint;
  }

  void dropRecords(LongPredicate hashes) {
    for (byte[] key : List.copyOf(rows(Table.RECORDS).keySet())) {
      if (hashes.test(KeyHash.of(new String(key, StandardCharsets.UTF_8)))) {
        delete(Table.RECORDS, key);
      }
    }
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    fingerprint += hash(key, value) - hash(key, rows(table).put(key, value));
  }

  @Override
  public void delete(Table table, byte[] key) {
    fingerprint -= hash(key, rows(table).remove(key));
  }

  private static long hash(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      return 0;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value);
    return checksum.getValue();
  }
}
