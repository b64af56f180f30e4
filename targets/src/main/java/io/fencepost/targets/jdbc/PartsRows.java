package io.fencepost.targets.jdbc;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The ready-made table's rows within one transaction. They are the fence's own, and so are locked
 * and written with it. The server hashes the values that it finds, which therefore need not be
 * fetched.
 */
public final class PartsRows implements LockedRows {
  public static final String COLUMN = "value";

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
      return isSameJson(part.toStringUtf8(), row.getValue().toStringUtf8()) ? digest : exact;
    }
  }

  private final Connection connection;
  private final FenceTable fence;
  private final LockedTokens tokens;
  private final Map<String, Write> lastWrites = new HashMap<>();
  private final Map<String, RowDigest> asReadBack = new HashMap<>();
  private long rowsWritten;

  PartsRows(Connection connection, FenceTable fence, LockedTokens tokens) {
    this.connection = connection;
    this.fence = fence;
    this.tokens = tokens;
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

  @Override
  public void readAgain(List<String> entities, Listener listener) throws SQLException {
    Map<String, Entry> held =
        fence.queueEntries(connection, entities, Detail.HASH_OF_VALUE, /* locking= */ false);
    Sql.afterQueued(
        connection,
        () -> {
          for (String entity : entities) {
            listener.found(
                entity, digestOf(entity, held.getOrDefault(entity, Entry.NONE).detail()));
          }
        });
  }

  @Override
  public void write(List<Write> writes, Function<Write, Set<Integer>> spared) throws SQLException {
    tokens.advanceWithValues(connection, writes);
    Sql.afterQueued(connection, () -> rowsWritten += writes.size());
    writes.forEach(write -> lastWrites.put(write.getEntity(), write));
  }

  @Override
  public @Nullable RowDigest asReadBack(String entity) {
    return asReadBack.get(entity);
  }

  @Override
  public void readBackAgain() throws SQLException {
    readBack(List.copyOf(lastWrites.values()));
  }

  @Override
  public long rowsWritten() {
    return rowsWritten;
  }

  @Override
  public void finish() throws SQLException {
    Sql.flush(connection);
  }

  @Override
  public String table() {
    return fence.name();
  }

  @Override
  public String nameOfColumn(int place) {
    return COLUMN;
  }

  @Override
  public void readBack(List<Write> writes) throws SQLException {
    Map<String, Entry> held = fence.readBack(connection, Lists.transform(writes, Write::getEntity));
    Sql.afterQueued(
        connection,
        () -> {
          for (Write write : writes) {
            confirm(write, held.getOrDefault(write.getEntity(), Entry.NONE));
          }
          held.clear();
        });
  }

  private void confirm(Write write, Entry row) throws RejectedValue {
    if (row.token() < write.getToken()) {
      throw new RejectedValue(
          "After the write, %s did not have its token. A trigger or rule kept the old row without an error."
              .formatted(fence.name()));
    }
    String text = Objects.toString(row.detail(), "");
    ByteString value = ByteString.copyFromUtf8(text);
    if (!value.equals(write.getValue()) && !isSameJson(write.getValue().toStringUtf8(), text)) {
      throw new RejectedValue(
          "After the write, %s did not hold the part. A trigger, a rule or the column's type changes its value."
              .formatted(fence.name()));
    }
    asReadBack.put(write.getEntity(), digestOfValue(write.getEntity(), value));
  }

  private static boolean isSameJson(String part, String held) {
    return JsonText.same(JsonText.fieldOf(part), JsonText.fieldOf(held));
  }

  private static RowDigest digestOf(String entity, @Nullable String hashOfValue) {
    return RowDigest.of(
        "",
        hashOfValue == null
            ? List.of()
            : List.of(RowDigest.Cell.of(COLUMN, "", entity, hashOfValue)));
  }
}
