package io.fencepost.targets.jdbc;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The ready-made table's rows within one transaction. They are the fence's own, and so are locked
 * and written with it. The server hashes their values, which therefore need not be fetched.
 */
record PartsRows(Connection connection, FenceTable fence, LockedTokens tokens)
    implements LockedRows {
  static final String COLUMN = "value";

  private final class FoundRow implements Found {
    private final String entity;
    private final RowDigest digest;

    FoundRow(String entity) {
      this.entity = entity;
      digest = digestOf(entity, tokens.hashOfValue(entity));
    }

    @Override
    public RowDigest digest() {
      return digest;
    }

    /** A department may have made the column a jsonb, which spells a value in its own way. */
    @Override
    public RowDigest digestWith(ByteString part) throws SQLException {
      RowDigest exact = digestOfValue(entity, part);
      if (exact.equals(digest) || !exact.hasRow() || !digest.hasRow()) {
        return exact;
      }
      HeldRow row = fence.readEach(connection, List.of(entity), /* withValues= */ true).get(0);
      boolean isSame =
          JsonText.same(
              JsonText.fieldOf(part.toStringUtf8()),
              JsonText.fieldOf(row.getValue().toStringUtf8()));
      return isSame ? digest : exact;
    }
  }

  static RowDigest digestOfValue(String entity, ByteString value) {
    return digestOf(
        entity,
        value.isEmpty()
            ? null
            : Hashing.sha256().hashBytes(value.asReadOnlyByteBuffer()).toString());
  }

  @Override
  public void visit(List<String> entities, boolean locking, Visitor visitor) throws SQLException {

    for (String entity : entities) {
      visitor.visit(entity, new FoundRow(entity));
    }
  }

  /** Advancing the fence has written them. */
  @Override
  public void write(List<Write> writes, Function<Write, Set<Integer>> spared) {}

  /** A trigger may have put the old row back unnoticed. */
  @Override
  public Map<String, RowDigest> finish(List<Write> writes) throws SQLException {
    Map<String, Long> wanted = new HashMap<>();
    writes.forEach(write -> wanted.put(write.getEntity(), write.getToken()));
    Map<String, Entry> held = fence.readBack(connection, List.copyOf(wanted.keySet()));
    Map<String, RowDigest> written = new HashMap<>();
    for (Map.Entry<String, Long> each : wanted.entrySet()) {
      Entry row = held.getOrDefault(each.getKey(), new Entry(0, null));
      if (row.token() < each.getValue()) {
        throw new RejectedValue(
            "After the write, %s did not have its token. A trigger or rule kept the old row without an error."
                .formatted(fence.name()));
      }
      written.put(each.getKey(), digestOf(each.getKey(), row.detail()));
    }
    return written;
  }

  @Override
  public String nameOfColumn(int place) {
    return COLUMN;
  }

  private static RowDigest digestOf(String entity, @Nullable String hashOfValue) {
    return RowDigest.of(
        "",
        hashOfValue == null
            ? List.of()
            : List.of(RowDigest.Cell.of(COLUMN, "", entity, hashOfValue)));
  }
}
