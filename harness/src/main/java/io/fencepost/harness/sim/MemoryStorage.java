package io.fencepost.harness.sim;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.port.Storage;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.StoredRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A replica's tables, with a running sum of their rows by which replicas are compared. */
final class MemoryStorage implements Storage {
  private final Map<Table, TreeMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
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
    tables.clear();
    other.tables.forEach((table, rows) -> tables.put(table, new TreeMap<>(rows)));
    fingerprint = other.fingerprint;
  }

  void dropRecords(LongPredicate hashes) {
    for (byte[] key : List.copyOf(rows(Table.RECORDS).keySet())) {
      if (hashes.test(KeyHash.of(new String(key, StandardCharsets.UTF_8)))) {
        delete(Table.RECORDS, key);
      }
    }
  }

  TreeMap<byte[], byte[]> rows(Table table) {
    return tables.computeIfAbsent(table, empty -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return rows(table).get(key);
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    fingerprint += hash(key, value) - hash(key, rows(table).put(key, value));
  }

  /** Folds now and then, and at the same moments on every replica. */
  @Override
  public boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold) {
    byte[] before = rows(Table.RECORDS).getOrDefault(key, new byte[0]);
    try {
      if (StoredRecord.parseFrom(before).getVersion() != baseVersion) {
        return false;
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
    byte[] joined = Bytes.concat(before, change);
    put(Table.RECORDS, key, version % 3 == 0 || joined.length > 4096 ? fold.apply(joined) : joined);
    return true;
  }

  @Override
  public void delete(Table table, byte[] key) {
    fingerprint -= hash(key, rows(table).remove(key));
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] until) {
    List.copyOf(rows(table).subMap(from, until).keySet()).forEach(key -> delete(table, key));
  }

  @Override
  public boolean scan(Table table, byte[] from, byte[] until, Visitor visitor) {
    for (Map.Entry<byte[], byte[]> row :
        new TreeMap<>(rows(table).subMap(from, until)).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return false;
      }
    }
    return true;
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
