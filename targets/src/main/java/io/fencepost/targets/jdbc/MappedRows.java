package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.ForeseenSpellings;
import io.fencepost.targets.jdbc.values.FormerSpellings;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.RowDigest.Cell;
import io.fencepost.targets.jdbc.values.Spelling;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A mapped table's rows within one transaction. */
final class MappedRows implements LockedRows {
  /** A small update may replace megabytes. */
  private static final int UNKNOWN_ROWS_AT_ONCE = 16;

  private final class FoundRow implements Found {
    private final String key;
    private final @Nullable Row row;

    FoundRow(String key, @Nullable Row row) {
      this.key = key;
      this.row = row;
    }

    @Override
    public RowDigest digest() {
      return row == null ? noRow() : digestOf(row);
    }

    @Override
    public List<Integer> formerColumns(int place) {
      return Lists.transform(layout.formerNames().get(place), Cell::columnNamed);
    }

    @Override
    public boolean isConvertedFrom(int place, Cell noted) {
      return row != null
          && FormerSpellings.of(table.columns().get(place), row.values().get(place))
              .anyMatch(it -> Cell.hashOfValue(key, it) == noted.value());
    }

    @Override
    public RowDigest digestWith(ByteString part) {
      if (part.isEmpty()) {
        return noRow();
      }
      List<JsonNode> values = fieldsOf(part);
      for (int i = 0; row != null && i < values.size(); i++) {
        if (!values.get(i).isMissingNode()
            && table.columns().get(i).form().same(values.get(i), row.values().get(i))) {
          values.set(i, row.values().get(i));
        }
      }
      return digestOf(new Row(key, values));
    }

    @Override
    public List<Integer> holdingLettersOf(ByteString part) {
      if (row == null || part.isEmpty()) {
        return List.of();
      }
      List<JsonNode> held = row.values();
      List<JsonNode> values = fieldsOf(part);
      return IntStream.range(0, values.size())
          .filter(i -> table.columns().get(i).form().holdsLettersOf(values.get(i), held.get(i)))
          .boxed()
          .toList();
    }
  }

  private final TableSql table;
  private final Layout layout;
  private final List<JsonPointer> fields;
  private final List<JsonPointer> paths;
  private final Set<String> adopting;
  private final RowDigest noRow;

  /** One for each column, without a value. */
  private final List<Cell> blanks;

  private final RowWriter writer;

  /** The fields of parts that are yet to be written. */
  private final IdentityHashMap<ByteString, List<JsonNode>> takenApart = new IdentityHashMap<>();

  /**
   * @param paths the fields, but for a child table's column the way through its list
   * @param adopting the quoted names of the columns that are being adopted
   */
  MappedRows(
      TableSql table,
      Layout layout,
      List<JsonPointer> fields,
      List<JsonPointer> paths,
      Set<String> adopting) {
    this.paths = paths;
    this.table = table;
    this.layout = layout;
    this.fields = fields;
    this.adopting = adopting;
    blanks =
        IntStream.range(0, table.columns().size())
            .mapToObj(
                i ->
                    Cell.of(
                        layout.columns().get(i), Spelling.ofType(table.columns().get(i)), "", null))
            .toList();
    noRow = RowDigest.of(layout.identity(table.key().prefix()), List.of());
    writer = new RowWriter(table, layout.table(), this::digestOf);
  }

  /** A row that the collation finds under another spelling is not the entity's. */
  @Override
  public void visit(List<String> entities, boolean locking, Visitor visitor) throws SQLException {
    Set<String> unseen = new HashSet<>(entities);
    table.visit(
        table.key().keysOf(entities),
        locking,
        row -> {
          String entity = table.key().prefix() + row.key();
          if (unseen.remove(entity)) {
            writer.noteHeld(row);
            visitor.visit(entity, new FoundRow(row.key(), row));
          }
        });
    for (String entity : unseen) {
      String key = table.key().keyOf(entity);
      visitor.visit(entity, new FoundRow(key == null ? "" : key, null));
    }
  }

  @Override
  public void readAgain(List<String> entities, Listener listener) throws SQLException {
    for (List<String> some : Lists.partition(entities, UNKNOWN_ROWS_AT_ONCE)) {
      Set<String> unseen = new HashSet<>(some);
      table.readBack(
          table.key().keysOf(some),
          row -> {
            String entity = table.key().prefix() + row.key();
            if (unseen.remove(entity)) {
              listener.found(entity, digestOf(row));
            }
          });
      table.afterQueued(
          () -> {
            for (String entity : unseen) {
              listener.found(entity, noRow());
            }
          });
    }
  }

  @Override
  public void write(List<Write> round, Function<Write, Set<Integer>> spared) throws SQLException {
    List<String> deletes = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    for (Write write : round) {
      String key = table.key().keyOf(write.getEntity());
      if (write.getValue().isEmpty()) {
        if (key != null) {
          deletes.add(key);
        }
      } else if (key == null) {
        throw new RejectedValue(
            "For %s, an entity's key must be %s.".formatted(layout.table(), table.key().rule()));
      } else {
        List<JsonNode> values = takenApart.remove(write.getValue());
        rows.add(new Row(key, values != null ? values : Fields.split(write.getValue(), fields)));
        writer.spare(key, spared.apply(write));
      }
    }
    writer.delete(deletes);
    writer.put(rows);
  }

  @Override
  public void readBack(List<Write> written) throws SQLException {
    writer.readBackPut(table.key().keysOf(Lists.transform(written, Write::getEntity)));
  }

  @Override
  public Optional<BiPredicate<Write, RowDigest>> keeping(List<JsonPointer> some) {
    return TyingCells.of(some, paths, table.columns())
        .map(
            cells ->
                (write, found) ->
                    cells.keep(
                        found,
                        Objects.toString(table.key().keyOf(write.getEntity()), ""),
                        cells.among(keptFieldsOf(write.getValue()))));
  }

  @Override
  public boolean hasChildTables() {
    return !paths.equals(fields);
  }

  @Override
  public void doubt(String entity) {
    Optional.ofNullable(table.key().keyOf(entity)).ifPresent(table::doubt);
  }

  @Override
  public Optional<RowDigest> foresee(Write write) {
    return Optional.ofNullable(table.key().keyOf(write.getEntity()))
        .map(key -> digestOf(new Row(key, keptFieldsOf(write.getValue()))));
  }

  private List<JsonNode> keptFieldsOf(ByteString part) {
    List<JsonNode> values = takenApart.get(part);
    if (values == null) {
      values = fieldsOf(part);
      if (!values.get(0).isMissingNode()) {
        takenApart.put(part, values);
      }
    }
    return values;
  }

  @Override
  public boolean demandsRowsAsLocked() {
    return table.demandsRowsAsLocked();
  }

  @Override
  public @Nullable RowDigest asReadBack(String entity) {
    String key = table.key().keyOf(entity);
    return key == null ? null : writer.asReadBack(key);
  }

  @Override
  public void readBackAgain() throws SQLException {
    writer.readBackAgain();
  }

  @Override
  public long rowsWritten() {
    return writer.rowsWritten();
  }

  @Override
  public void finish() throws SQLException {
    Sql.flush(table.connection());
  }

  @Override
  public String table() {
    return layout.table();
  }

  @Override
  public String nameOfColumn(int place) {
    return layout.columns().get(place);
  }

  @Override
  public boolean isBeingAdopted(int place) {
    return adopting.contains(nameOfColumn(place));
  }

  /** Takes all that may be written. */
  void prepareFor(List<Write> writes) throws SQLException {
    table.prepareFor(
        writes.stream().map(Write::getValue).filter(it -> !it.isEmpty()).map(this::fieldsOf));
    if (writes.stream()
        .anyMatch(it -> it.getKind() != Write.Kind.TOKEN_ONLY && it.getValue().isEmpty())) {
      table.prepareToDelete();
    }
  }

  Found found(Row row) {
    return new FoundRow(row.key(), row);
  }

  RowDigest noRow() {
    return noRow;
  }

  RowDigest digestOf(Row row) {
    List<Cell> cells = new ArrayList<>(blanks.size());
    for (int i = 0; i < blanks.size(); i++) {
      Column column = table.columns().get(i);
      String value = Spelling.of(column.form(), row.values().get(i));
      String foreseen = ForeseenSpellings.of(column, row.values().get(i));
      Cell cell = blanks.get(i).holding(Cell.hashOfValue(row.key(), value));
      boolean staysAlike = foreseen == null || foreseen.equals(value);
      cells.add(staysAlike ? cell : cell.becoming(Cell.hashOfValue(row.key(), foreseen)));
    }
    return new RowDigest(noRow.table(), cells);
  }

  private List<JsonNode> fieldsOf(ByteString part) {
    return fieldsOf(part, fields);
  }

  /** A part that cannot be taken apart has no value that a column could hold. */
  static List<JsonNode> fieldsOf(ByteString part, List<JsonPointer> fields) {
    try {
      return Fields.split(part, fields);
    } catch (RejectedValue unreadable) {
      return new ArrayList<>(Collections.nCopies(fields.size(), MissingNode.getInstance()));
    }
  }
}
