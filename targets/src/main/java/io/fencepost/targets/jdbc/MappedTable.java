package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.children.Children;
import io.fencepost.targets.jdbc.delivery.RowGuard;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.ties.Foresight;
import io.fencepost.targets.jdbc.ties.TyingFields;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.Spelling;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part's fields go into the columns of a table that the department has. The columns' types are
 * read in each transaction, so that a repair to the table counts at once.
 */
final class MappedTable implements WriteStrategy {
  private static final JsonNode NULL = NullNode.getInstance();
  private static final ByteString NOT_JSON = ByteString.copyFromUtf8("-");
  private static final int LEFTOVERS_AT_ONCE = 1_000;

  private final Dialect dialect;
  private final FenceTable fence;

  /** With the columns of the child tables, which {@link #own} lacks. */
  private final Layout layout;

  private final Layout own;
  private final Children children;
  private final String prefix;
  private final List<JsonPointer> fields;

  /** The same, but for a child table's column the way through its list. */
  private final List<JsonPointer> paths;

  private final List<String> names;
  private final Set<String> adopting;
  private final boolean beganEmpty;
  private final AppliedTable applied;
  private final KnownColumns known;

  /** The columns' forms at the latest reading of values, which {@link #matches} is about. */
  private volatile List<ValueForm> forms;

  MappedTable(Dialect dialect, String fenceName, Database database) {
    ColumnMapping mapping = database.getJdbc().getColumns();
    Map<String, String> columns = new TreeMap<>(mapping.getFieldsMap());
    checkArgument(
        !columns.isEmpty() && !columns.containsKey(mapping.getKeyColumn()),
        "Map at least one column, and not the key column, which takes the entity's key.");
    this.dialect = dialect;
    fence = dialect.fenceTable(fenceName, false);
    applied = new AppliedTable(fence, /* isFence= */ true);
    children = new Children(dialect, mapping);
    List<Children.Listed> listed = children.columns();
    names = concat(columns.keySet(), Lists.transform(listed, Children.Listed::name));
    adopting =
        Set.copyOf(
            Lists.transform(
                database.getAdoptingColumnsList(), name -> Names.mapped(dialect, name)));
    beganEmpty = database.getMovedToEmptyTable();
    prefix = mapping.getKeyPrefix();
    List<JsonPointer> ownFields = columns.values().stream().map(Fields::pointer).toList();
    fields = concat(ownFields, Lists.transform(listed, Children.Listed::list));
    paths = concat(ownFields, Lists.transform(listed, Children.Listed::path));
    known = new KnownColumns(fields, adopting, System::nanoTime);
    forms = Collections.nCopies(fields.size(), ValueForm.Scalar.JSON);
    layout =
        new Layout(
            Names.table(dialect, mapping.getTable()),
            Names.column(dialect, mapping.getKeyColumn()),
            names.stream().map(name -> Names.mapped(dialect, name)).toList(),
            Names.table(dialect, fenceName + "_deleted"),
            names.stream()
                .map(name -> RenamedColumns.formerNamesOf(name, database))
                .map(former -> former.stream().map(it -> Names.mapped(dialect, it)).toList())
                .toList());
    List<String> ownColumns =
        columns.keySet().stream().map(it -> Names.column(dialect, it)).toList();
    own = new Layout(layout.table(), layout.key(), ownColumns, layout.deleted());
  }

  @Override
  public FenceTable fence() {
    return fence;
  }

  @Override
  public List<String> definition() {
    List<String> statements = new ArrayList<>(fence.definitionsWithApplied());
    statements.add(0, dialect.defineDeleted(layout));
    return statements;
  }

  @Override
  public Optional<AppliedTable> applied() {
    return Optional.of(applied);
  }

  /** A column that has been altered since spells its values otherwise, and so only ties more. */
  @Override
  public Optional<Foresight.Notes> notesOn(TyingFields tying) {
    List<? extends Column> columns = known.latest();
    return TyingCells.of(tying.fields(), paths, columns)
        .filter(cells -> !columns.isEmpty())
        .map(this::notesIn);
  }

  private Foresight.Notes notesIn(TyingCells cells) {
    Predicate<RowDigest> isShown = cells.shownUnder(layout, prefix);
    List<JsonPointer> tying = cells.among(fields);
    return (entity, noted) ->
        Optional.ofNullable(Applied.at(noted.token(), noted.detail()))
            .map(Applied::row)
            .filter(row -> entity.startsWith(prefix) && isShown.test(row))
            .map(
                row ->
                    part ->
                        cells.keep(
                            row,
                            entity.substring(prefix.length()),
                            MappedRows.fieldsOf(part, tying)));
  }

  @Override
  public boolean mayLackImportedRows() {
    return beganEmpty;
  }

  @Override
  public Optional<KnownColumns> knownColumns() {
    return Optional.of(known);
  }

  @Override
  public void learnColumns(Connection connection) throws SQLException {
    open(connection);
  }

  @Override
  public RowChanges changes(Connection connection, LockedTokens tokens, List<Write> writes)
      throws SQLException {
    MappedRows rows = new MappedRows(open(connection), layout, fields, paths, adopting);
    rows.prepareFor(writes);
    return new RowGuard(rows, beganEmpty, tokens, writes);
  }

  @Override
  public List<String> alterations(Connection connection) throws SQLException {
    try {
      return dialect.alignDeleted(connection, layout);
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) != FailureKind.MISSING_TABLE) {
        throw failure;
      }
      return List.of();
    }
  }

  @Override
  public List<String> ownStatements() {
    String copy = "INSERT INTO %1$s SELECT * FROM %1$s".formatted(layout.deleted());
    return Stream.concat(Stream.of(copy), fence.statements().stream()).toList();
  }

  @Override
  public List<String> writing() {
    return concat(
        List.of("UPDATE " + fence.name()), Lists.transform(tables(), it -> "UPDATE " + it.table()));
  }

  @Override
  public List<String> neverDeleted(Connection connection, List<String> entities)
      throws SQLException {
    TableSql table = open(connection);
    Set<String> deleted = Set.copyOf(table.findDeleted(table.key().keysOf(entities)));
    return table.key().keysOf(entities).stream()
        .filter(key -> !deleted.contains(key))
        .map(prefix::concat)
        .toList();
  }

  /** The key may be the very thing that was rejected. No row can have it, so none is missed. */
  @Override
  public void keepListed(Connection connection, List<String> entities) throws SQLException {
    TableSql table = open(connection);
    List<String> keys = table.key().keysOf(entities);
    if (keys.isEmpty()) {
      return;
    }
    Savepoint before = connection.setSavepoint();
    try {
      table.noteDeleted(keys);
      Sql.flush(connection);
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) != FailureKind.REJECTION) {
        throw failure;
      }
      connection.rollback(before);
      if (entities.size() > 1) {
        keepListed(connection, entities.subList(0, entities.size() / 2));
        keepListed(connection, entities.subList(entities.size() / 2, entities.size()));
      }
    }
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> tokens = fence.readEach(connection, entities, false);
    if (!withValues) {
      return tokens;
    }
    TableSql table = open(connection);
    List<ValueForm> current = table.columns().stream().map(Column::form).toList();
    forms = current;
    MappedRows rows = new MappedRows(table, layout, fields, paths, adopting);
    Map<String, HeldRow> values = new HashMap<>();
    Map<String, Baseline.Seen> seen = new HashMap<>();
    entities.forEach(entity -> seen.put(entity, rows.noRow()));
    for (Row row : table.read(table.key().keysOf(entities), new ReadBudget(/* bounded= */ true))) {
      seen.replace(prefix + row.key(), rows.found(row));
      values.merge(
          prefix + row.key(),
          valueOf(row, current),
          (one, other) -> unfit("Several rows have its key."));
    }
    HeldRow none = HeldRow.newBuilder().setValue(ByteString.EMPTY).build();
    List<HeldRow> held =
        tokens.stream()
            .map(
                row ->
                    row.toBuilder().mergeFrom(values.getOrDefault(row.getEntity(), none)).build())
            .toList();
    return applied.judge(connection, held, seen, beganEmpty, names::get);
  }

  @Override
  public Optional<Step> queryOfValues() {
    return Optional.of(
        Reading.noRowOf(String.join(", ", Lists.transform(tables(), Layout::table))));
  }

  @Override
  public void requireOneOrder(Connection connection) throws SQLException {
    if (!open(connection).sortsLikeDeleted()) {
      throw new SQLException(
          "The table of deleted keys is not yet in the order of the key column, so rows would be missed. Have its owner run the statement that database check prints, after removing any deleted key that it fails on.");
    }
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    String from = after.isEmpty() ? null : after.substring(prefix.length());
    TableSql table = open(connection);
    for (int most = mostRows; ; most = Math.max(most, LEFTOVERS_AT_ONCE)) {
      List<String> keys = table.keysAfter(from, most);
      if (Transactions.of(connection).isInSnapshot()) {
        requireNoneSkipped(table, from, keys);
      }
      Set<String> leftovers = leftoversAmong(connection, table, keys);
      if (keys.isEmpty() || leftovers.size() < keys.size()) {
        Stream<String> listed = keys.stream().filter(key -> !leftovers.contains(key));
        List<String> entities = listed.limit(mostRows).map(prefix::concat).toList();
        if (!entities.isEmpty() && entities.get(entities.size() - 1).isEmpty()) {
          // The page after that key would be the first one again.
          throw new SQLException(
              "A key in %s is empty, and so names no entity. Correct that row, or give a key_prefix."
                  .formatted(layout.table()));
        }
        return read(connection, entities, withValues);
      }
      from = keys.get(keys.size() - 1);
    }
  }

  @Override
  public List<String> landmarks(Connection connection, String after, int apart, int most)
      throws SQLException {
    List<String> found = new ArrayList<>();
    String from = after.isEmpty() ? null : after.substring(prefix.length());
    while (found.size() < most) {
      List<String> keys = open(connection).keysAfter(from, apart);
      if (keys.size() < apart) {
        break;
      }
      from = keys.get(apart - 1);
      found.add(prefix + from);
    }
    return found;
  }

  /**
   * Every key lies between the two ends of some page, or after the last. So if each page agrees
   * with a count of its stretch, all keys are listed, while rows come and go.
   */
  private void requireNoneSkipped(TableSql table, @Nullable String after, List<String> keys)
      throws SQLException {
    Step count = table.countKeys(after, keys.isEmpty() ? null : keys.get(keys.size() - 1));
    Sql.queue(table.connection(), count.eachRow(row -> requireAgreement(keys, row.getLong(1))));
  }

  private void requireAgreement(List<String> keys, long counted) throws SQLException {
    if (counted != keys.size()) {
      throw new SQLException(
          "A page of %s has %d keys where a count finds %d, so rows would be missed. Its key column does not sort as it compares. Rebuild its index, or give it another type or collation."
              .formatted(layout.table(), keys.size(), counted));
    }
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    if (part.isEmpty() || held.isEmpty()) {
      return part.isEmpty() && held.isEmpty();
    }
    try {
      return same(forms, Fields.split(part, fields), Fields.split(held, fields));
    } catch (RejectedValue unreadable) {
      return false;
    }
  }

  @Override
  public ByteString spelledAs(ByteString part, ByteString held) {
    return Children.spelledAs(forms, part, held);
  }

  /** A column that is NULL may have been mapped since, and one that is being adopted was spared. */
  @Override
  public boolean contradicts(ByteString part, ByteString held) {
    if (part.isEmpty() || held.isEmpty()) {
      return !matches(part, held);
    }
    try {
      List<JsonNode> wanted = Fields.split(part, fields);
      List<JsonNode> found = Fields.split(held, fields);
      List<ValueForm> current = forms;
      return IntStream.range(0, current.size())
          .filter(i -> !adopting.contains(layout.columns().get(i)))
          .filter(i -> Spelling.of(current.get(i), found.get(i)) != null)
          .anyMatch(i -> !current.get(i).same(wanted.get(i), found.get(i)));
    } catch (RejectedValue unreadable) {
      return true;
    }
  }

  @Override
  public List<Finding> check(Connection connection) throws SQLException {
    Inspector inspector = dialect.inspector();
    TableSql table = open(connection);
    for (String statement : table.statements()) {
      inspector.vet(connection, statement);
    }
    List<Finding> findings = new ArrayList<>();
    for (Layout each : tables()) {
      findings.addAll(inspector.checkStorage(connection, each.table()));
    }
    findings.add(
        inspector.isUnique(connection, layout.table(), layout.key())
            ? Findings.good(
                "mapping",
                "%s has the mapped columns, and they may be written. An entity's key must be %s."
                    .formatted(layout.table(), table.key().rule()))
            : Findings.problem(
                "mapping", layout.key() + " may name several rows. Give it a unique index."));
    findings.addAll(children.checkKeys(connection));
    for (Layout each : tables()) {
      for (String column : inspector.requiredColumns(connection, each.table())) {
        if (isUnmapped(each, column)) {
          findings.add(
              Findings.warning(
                  "mapping",
                  "New rows will be rejected for want of %s. Map it, or give it a default."
                      .formatted(each.isOfChildren() ? each.table() + "." + column : column)));
        }
      }
    }
    return findings;
  }

  private boolean isUnmapped(Layout table, String column) {
    return Stream.concat(Stream.of(table.key()), table.columns().stream())
        .noneMatch(mapped -> dialect.inspector().isSameColumn(mapped, column));
  }

  private List<Layout> tables() {
    return concat(List.of(own), children.layouts());
  }

  private static <T> List<T> concat(Collection<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Override
  public List<String> columnsInUse(Connection connection, List<String> columns)
      throws SQLException {
    List<String> inUse = new ArrayList<>();
    for (String column : columns) {
      // IS NOT NULL is false for a composite with one NULL in it, which still has a text.
      int dot = column.lastIndexOf('.');
      String sql =
          "SELECT 1 FROM %1$s WHERE %2$s IS NOT NULL OR CONCAT(%2$s) <> '' LIMIT 1"
              .formatted(
                  dot < 0 ? layout.table() : Names.table(dialect, column.substring(0, dot)),
                  Names.column(dialect, column.substring(dot + 1)));
      if (!Sql.text(connection, sql).isEmpty()) {
        inUse.add(column);
      }
    }
    return inUse;
  }

  @Override
  public String placeOfRows(Connection connection) throws SQLException {
    return dialect.inspector().placeOf(connection, layout.table());
  }

  @Override
  public boolean hasUnfencedRows(Connection connection, boolean hasFence) throws SQLException {
    if (hasFence) {
      return WriteStrategy.super.hasUnfencedRows(connection, true);
    }
    open(connection); // It fails if a policy may hide the rows.
    return !Sql.text(connection, "SELECT 1 FROM " + layout.table() + " LIMIT 1").isEmpty();
  }

  /** Deleted keys with neither row nor token, as when only the fence table was dropped. */
  private Set<String> leftoversAmong(Connection connection, TableSql table, List<String> keys)
      throws SQLException {
    Set<String> leftovers = new HashSet<>(table.findDeleted(keys));
    leftovers.retainAll(Set.copyOf(keys));
    if (!leftovers.isEmpty()) {
      List<String> deleted = List.copyOf(leftovers);
      table.find(deleted).forEach(leftovers::remove);
      fence.readEach(connection, Lists.transform(deleted, prefix::concat), false).stream()
          .filter(row -> row.getToken() != 0)
          .forEach(row -> leftovers.remove(row.getEntity().substring(prefix.length())));
    }
    return leftovers;
  }

  /** The part that would leave this very row, or why there is none. */
  private HeldRow valueOf(Row row, List<ValueForm> current) {
    if (row.values().stream().anyMatch(JsonNode::isMissingNode)) {
      return unfit(
          row.values().stream().limit(own.columns().size()).anyMatch(JsonNode::isMissingNode)
              ? "Its value is over 1 MiB."
              : "Its child rows are over 1 MiB, or one has no key of its own.");
    }
    JsonNode part = Fields.join(fields, row.values());
    if (part.isNull()) {
      return unfit(
          "The column that holds its whole part is NULL, which would delete the row. Fill it, or leave it out of the mapping.");
    }
    List<JsonNode> given =
        fields.stream().map(part::at).map(it -> it.isMissingNode() ? NULL : it).toList();
    return same(current, given, row.values())
        ? HeldRow.newBuilder().setValue(ByteString.copyFromUtf8(part.toString())).build()
        : unfit(
            "Two of its columns are mapped to the same field, or one within the other, and they disagree.");
  }

  private static HeldRow unfit(String why) {
    return HeldRow.newBuilder().setValue(NOT_JSON).setUnfit(why).build();
  }

  private static boolean same(List<ValueForm> forms, List<JsonNode> wanted, List<JsonNode> held) {
    return IntStream.range(0, forms.size())
        .allMatch(i -> forms.get(i).same(wanted.get(i), held.get(i)));
  }

  private TableSql open(Connection connection) throws SQLException {
    return Transactions.of(connection)
        .once(this, TableSql.class, () -> known.learnFrom(() -> describe(connection)));
  }

  private TableSql describe(Connection connection) throws SQLException {
    return children.around(dialect.rows(connection, own, prefix, own.describe(connection)));
  }
}
