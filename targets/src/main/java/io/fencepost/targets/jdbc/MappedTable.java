package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.Rows.Row;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A part's fields go into the columns of a table that the department has. The columns' types are
 * read in each transaction, so that a repair to the table counts at once.
 */
final class MappedTable implements Way {
  private final Dialect dialect;
  private final FenceTable fence;
  private final Layout layout;
  private final String prefix;
  private final List<JsonPointer> fields;

  /** The table as one transaction finds it. */
  private record Table(KeyColumn key, Rows rows) {}

  MappedTable(Dialect dialect, String fenceName, ColumnMapping mapping) {
    Map<String, String> columns = new TreeMap<>(mapping.getFieldsMap());
    checkArgument(
        !columns.isEmpty() && !columns.containsKey(mapping.getKeyColumn()),
        "Map at least one column, and not the key column, which takes the entity's key.");
    this.dialect = dialect;
    fence = dialect.fenceTable(fenceName, false);
    prefix = mapping.getKeyPrefix();
    fields = columns.values().stream().map(Fields::pointer).toList();
    layout =
        new Layout(
            Names.table(dialect, mapping.getTable()),
            Names.column(dialect, mapping.getKeyColumn()),
            columns.keySet().stream().map(name -> Names.column(dialect, name)).toList(),
            Names.table(dialect, fenceName + "_deleted"));
  }

  @Override
  public FenceTable fence() {
    return fence;
  }

  @Override
  public List<String> definition() {
    return Stream.concat(Stream.of(dialect.defineDeleted(layout)), fence.definition().stream())
        .toList();
  }

  @Override
  public List<String> ownStatements() {
    String copy = "INSERT INTO %1$s SELECT * FROM %1$s".formatted(layout.deleted());
    return Stream.concat(Stream.of(copy), fence.statements().stream()).toList();
  }

  @Override
  public void write(Connection connection, List<Write> writes) throws SQLException {
    if (writes.isEmpty()) {
      return;
    }
    Table table = open(connection);
    // A row that the collation finds under another spelling is not this entity's. Inserting
    // beside it then fails on the table's own key.
    Set<String> present =
        new HashSet<>(table.rows().find(keysOf(table, Lists.transform(writes, Write::getEntity))));
    for (List<Write> round : Rounds.of(writes)) {
      writeRound(table, round, present);
    }
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> tokens = fence.readEach(connection, entities, false);
    if (!withValues) {
      return tokens;
    }
    Table table = open(connection);
    Map<String, ByteString> values = new HashMap<>();
    for (Row row : table.rows().read(keysOf(table, entities))) {
      values.put(prefix + row.key(), Fields.join(fields, row.values()));
    }
    return tokens.stream()
        .map(
            row ->
                row.toBuilder()
                    .setValue(values.getOrDefault(row.getEntity(), ByteString.EMPTY))
                    .build())
        .toList();
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    String from = after.isEmpty() ? null : after.substring(prefix.length());
    List<String> keys = open(connection).rows().keysAfter(from, mostRows);
    return read(connection, keys.stream().map(key -> prefix + key).toList(), withValues);
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    if (part.isEmpty() || held.isEmpty()) {
      return part.isEmpty() && held.isEmpty();
    }
    try {
      List<JsonNode> wanted = Fields.split(part, fields);
      List<JsonNode> found = Fields.split(held, fields);
      return IntStream.range(0, fields.size())
          .allMatch(i -> Fields.same(wanted.get(i), found.get(i)));
    } catch (Unfit unreadable) {
      return false;
    }
  }

  @Override
  public List<Finding> check(Connection connection) throws SQLException {
    Inspector inspector = dialect.inspector();
    Table table = open(connection);
    for (String statement : table.rows().statements()) {
      inspector.vet(connection, statement);
    }
    List<Finding> findings = new ArrayList<>(inspector.checkStorage(connection, layout.table()));
    findings.add(
        inspector.isUnique(connection, layout.table(), layout.key())
            ? Findings.good(
                "mapping",
                "%s has the mapped columns, and they may be written. An entity's key must be %s."
                    .formatted(layout.table(), table.key().rule()))
            : Findings.problem(
                "mapping", layout.key() + " may name several rows. Give it a unique index."));
    for (String column : inspector.requiredColumns(connection, layout.table())) {
      if (!column.equals(layout.key()) && !layout.columns().contains(column)) {
        findings.add(
            Findings.warning(
                "mapping",
                "New rows will be rejected for want of %s. Map it, or give it a default."
                    .formatted(column)));
      }
    }
    return findings;
  }

  @Override
  public boolean hasUnfencedRows(Connection connection, boolean hasFence) throws SQLException {
    return hasFence
        ? Way.super.hasUnfencedRows(connection, true)
        : !Sql.text(connection, "SELECT 1 FROM " + layout.table() + " LIMIT 1").isEmpty();
  }

  /** Deletions go first, since they may free a unique value for the others. */
  private void writeRound(Table table, List<Write> round, Set<String> present) throws SQLException {
    List<String> deletes = new ArrayList<>();
    List<Row> updates = new ArrayList<>();
    List<Row> inserts = new ArrayList<>();
    for (Write write : round) {
      String key = table.key().keyOf(write.getEntity());
      if (write.getValue().isEmpty()) {
        if (key != null) {
          deletes.add(key);
        }
      } else if (key == null) {
        throw new Unfit(
            "For %s, an entity's key must be %s.".formatted(layout.table(), table.key().rule()));
      } else {
        Row row = new Row(key, Fields.split(write.getValue(), fields));
        (present.add(key) ? inserts : updates).add(row);
      }
    }
    // An empty statement would still fire a statement's triggers.
    if (!deletes.isEmpty()) {
      table.rows().noteDeleted(deletes);
    }
    deletes.removeIf(key -> !present.remove(key));
    if (!deletes.isEmpty()) {
      table.rows().delete(deletes);
    }
    if (!updates.isEmpty()) {
      table.rows().update(updates);
    }
    if (!inserts.isEmpty()) {
      table.rows().insert(inserts);
    }
  }

  private static List<String> keysOf(Table table, List<String> entities) {
    return entities.stream().map(table.key()::keyOf).filter(Objects::nonNull).distinct().toList();
  }

  private Table open(Connection connection) throws SQLException {
    String sql = "SELECT %s FROM %s WHERE 1 = 0".formatted(layout.allColumns(), layout.table());
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery(sql)) {
      KeyColumn key = KeyColumn.of(prefix, none.getMetaData());
      return new Table(key, dialect.rows(connection, layout, key, none.getMetaData()));
    }
  }
}
