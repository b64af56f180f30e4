package io.fencepost.core.port;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.StoredRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Storage in memory, for one thread. Every write goes through {@link #put} or {@link #delete}. */
public class MemoryTables implements Storage {
  private final Map<Table, TreeMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

  public final TreeMap<byte[], byte[]> rows(Table table) {
    return tables.computeIfAbsent(table, empty -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return rows(table).get(key);
  }

  /** It pretends that some are on disk, so that both ways of reading are taken. */
  @Override
  public byte @Nullable [] recordIfInMemory(byte[] key) {
    return Arrays.hashCode(rows(Table.RECORDS).get(key)) % 3 == 0 ? null : get(Table.RECORDS, key);
  }

  @Override
  public long recordVersion(byte[] key) {
    try {
      return StoredRecord.parseFrom(rows(Table.RECORDS).getOrDefault(key, new byte[0]))
          .getVersion();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    rows(table).put(key, value);
  }

  /** Folds now and then, and at the same moments on every replica. */
  @Override
  public boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold) {
    byte[] before = rows(Table.RECORDS).getOrDefault(key, new byte[0]);
    if (recordVersion(key) != baseVersion) {
      return false;
    }
    byte[] joined = Bytes.concat(before, change);
    put(Table.RECORDS, key, version % 3 == 0 || joined.length > 4096 ? fold.apply(joined) : joined);
    return true;
  }

  @Override
  public void delete(Table table, byte[] key) {
    rows(table).remove(key);
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] until) {
    List.copyOf(rows(table).subMap(from, until).keySet()).forEach(key -> delete(table, key));
  }

  @Override
  public boolean scan(Table table, byte[] from, byte[] until, Visitor visitor) {
    return new TreeMap<>(rows(table).subMap(from, until))
        .entrySet().stream().allMatch(row -> visitor.visit(row.getKey(), row.getValue()));
  }

  @Override
  public boolean scanRecords(long from, long until, Visitor visitor) {
    return rows(Table.RECORDS).entrySet().stream()
        .filter(row -> from <= hashOf(row) && hashOf(row) < until)
        .sorted(Comparator.comparingLong(MemoryTables::hashOf))
        .allMatch(row -> visitor.visit(row.getKey(), row.getValue()));
  }

  private static long hashOf(Map.Entry<byte[], byte[]> row) {
    return KeyHash.of(new String(row.getKey(), StandardCharsets.UTF_8));
  }
}
