package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a mapped table's rows within one transaction, and reads back what it wrote. Even in their
 * strict modes the servers round, pad, cut and replace values without an error, and a trigger may
 * do anything. So a write counts only if the row then holds its key and its fields, a deletion only
 * if the row is then gone, and neither if it met another row too.
 *
 * <p>Writes and reads are queued, each write as if the one before it had passed. If that has not,
 * the transaction fails when the answers come.
 */
final class RowWriter {
  private final TableSql table;
  private final String name;
  private final List<? extends Column> columns;

  /** The rows that exist. Small updates may replace megabytes, so no values are kept. */
  private final Map<String, Map<Integer, HashCode>> held = new HashMap<>();

  private final Map<String, Row> lastPut = new HashMap<>();
  private final Set<String> deleted = new HashSet<>();
  private final Map<String, Set<Integer>> spared = new HashMap<>();
  private final Map<String, RowDigest> asReadBack = new HashMap<>();
  private final Function<Row, RowDigest> digestOf;
  private long rowsWritten;

  RowWriter(TableSql table, String name, Function<Row, RowDigest> digestOf) {
    this.table = table;
    this.name = name;
    this.digestOf = digestOf;
    columns = table.columns();
  }

  /**
   * Only the rows that it is told of are replaced or deleted. Inserting beside another fails on the
   * table's own key.
   */
  void noteHeld(Row row) {
    held.put(row.key(), digestsOf(row));
  }

  /** From now on, the columns in those places of that row keep what they hold. */
  void spare(String key, Set<Integer> places) {
    spared.put(key, places);
  }

  /**
   * An empty statement would still fire a statement's triggers, so none is sent. A row that the
   * locking read did not show may be there all the same, so every key is read back.
   */
  void delete(List<String> keys) throws SQLException {
    if (keys.isEmpty()) {
      return;
    }
    table.noteDeleted(keys);
    List<String> present = keys.stream().filter(held::containsKey).toList();
    if (!present.isEmpty()) {
      table.delete(present, this::countMet);
    }
    requireGone(keys);
    present.forEach(held::remove);
    present.forEach(lastPut::remove);
    deleted.addAll(keys);
  }

  /** No key comes twice, and {@link #readBackPut} must follow. */
  void put(List<Row> given) throws SQLException {
    List<Row> rows = respelled(given);
    Map<Set<Integer>, List<Row>> updates = new LinkedHashMap<>();
    List<Row> inserts = new ArrayList<>();
    for (Row row : rows) {
      Map<Integer, HashCode> before = held.get(row.key());
      if (before == null) {
        inserts.add(row);
      } else {
        updates.computeIfAbsent(unchanged(row, before), none -> new ArrayList<>()).add(row);
      }
    }
    for (Map.Entry<Set<Integer>, List<Row>> alike : updates.entrySet()) {
      table.update(alike.getValue(), alike.getKey(), this::countMet);
    }
    if (!inserts.isEmpty()) {
      table.insert(inserts);
      table.afterQueued(() -> rowsWritten += inserts.size());
    }
    for (Row row : rows) {
      Map<Integer, HashCode> written = digestsOf(row);
      written.keySet().removeAll(sparedIn(row));
      held.computeIfAbsent(row.key(), inserted -> new HashMap<>()).putAll(written);
      lastPut.put(row.key(), row);
      deleted.remove(row.key());
    }
  }

  /** A deletion has been read back already. */
  void readBackPut(List<String> keys) throws SQLException {
    List<Row> rows = keys.stream().map(lastPut::get).filter(Objects::nonNull).toList();
    if (!rows.isEmpty()) {
      readBack(rows);
    }
  }

  void readBackAgain() throws SQLException {
    requireGone(List.copyOf(deleted));
    readBack(List.copyOf(lastPut.values()));
  }

  @Nullable RowDigest asReadBack(String key) {
    return asReadBack.get(key);
  }

  long rowsWritten() {
    return rowsWritten;
  }

  /** An outdated field that means what its column holds is written as the column gives it. */
  private List<Row> respelled(List<Row> rows) throws SQLException {
    Map<String, Row> outdated = new HashMap<>();
    for (Row row : rows) {
      if (IntStream.range(0, columns.size())
          .anyMatch(i -> columns.get(i).form().isOutdated(row.values().get(i)))) {
        outdated.put(row.key(), row);
      }
    }
    if (outdated.isEmpty()) {
      return rows;
    }
    outdated.replaceAll(
        (key, row) -> lastPut.containsKey(key) ? respelled(row, lastPut.get(key)) : row);
    List<String> unread =
        outdated.keySet().stream()
            .filter(key -> held.containsKey(key) && !lastPut.containsKey(key))
            .toList();
    if (!unread.isEmpty()) {
      table
          .read(
              unread,
              ReadBudget.inPassing(),
              found -> respelled(outdated.getOrDefault(found.key(), found), found))
          .forEach(row -> outdated.replace(row.key(), row));
    }
    return rows.stream().map(row -> outdated.getOrDefault(row.key(), row)).toList();
  }

  private Row respelled(Row row, Row found) {
    List<JsonNode> values = new ArrayList<>(row.values());
    for (int i = 0; i < columns.size(); i++) {
      ValueForm form = columns.get(i).form();
      if (form.isOutdated(values.get(i)) && form.same(values.get(i), found.values().get(i))) {
        values.set(i, found.values().get(i));
      }
    }
    return new Row(row.key(), values);
  }

  /** A row that the collation finds under another spelling is not the entity's. */
  private void requireGone(List<String> keys) throws SQLException {
    Set<String> exact = Set.copyOf(keys);
    table.readBack(
        keys,
        row -> {
          if (exact.contains(row.key())) {
            throw new RejectedValue(
                "After the deletion, %s still had the row. A trigger, rule or policy kept it without an error, or someone has just inserted it."
                    .formatted(name));
          }
        });
    table.afterQueued(() -> keys.forEach(key -> asReadBack.put(key, RowDigest.NO_ROW)));
  }

  private void countMet(long rows, int keys) throws RejectedValue {
    requireOneRowEach(rows, keys);
    rowsWritten += rows;
  }

  private void requireOneRowEach(long rows, int keys) throws RejectedValue {
    if (rows > keys) {
      throw new RejectedValue(
          "Several rows of %s have that key. Leave one, and give the key column a unique index."
              .formatted(name));
    }
  }

  private Set<Integer> unchanged(Row row, Map<Integer, HashCode> before) {
    Set<Integer> alike = Maps.difference(digestsOf(row), before).entriesInCommon().keySet();
    return Set.copyOf(Sets.union(alike, sparedIn(row)));
  }

  private Set<Integer> sparedIn(Row row) {
    return spared.getOrDefault(row.key(), Set.of());
  }

  /** Of its irreplaceable columns, by their place. */
  private Map<Integer, HashCode> digestsOf(Row row) {
    Map<Integer, HashCode> digests = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isIrreplaceable()) {
        digests.put(i, Hashing.sha256().hashUnencodedChars(row.values().get(i).toString()));
      }
    }
    return digests;
  }

  /** A trigger may skip a row for a good reason: it is right already, or went to a partition. */
  private void readBack(List<Row> rows) throws SQLException {
    List<String> keys = rows.stream().map(Row::key).toList();
    List<Set<Integer>> sparedNow = rows.stream().map(this::sparedIn).toList();
    List<Row> written = new ArrayList<>();
    table.readBack(keys, written::add);
    table.afterQueued(
        () -> {
          requireOneRowEach(written.size(), keys.size());
          Map<String, Row> byKey = new HashMap<>();
          written.forEach(row -> byKey.put(row.key(), row));
          written.clear();
          for (int i = 0; i < rows.size(); i++) {
            confirm(rows.get(i), sparedNow.get(i), byKey.get(keys.get(i)));
          }
        });
  }

  private void confirm(Row row, Set<Integer> sparedPlaces, @Nullable Row found)
      throws RejectedValue {
    if (found == null) {
      throw new RejectedValue(
          "After the write, %s had no row with that key. The server changed the key, or a trigger, rule or policy dropped the row without an error."
              .formatted(name));
    }
    for (int i = 0; i < columns.size(); i++) {
      if (!sparedPlaces.contains(i)
          && !columns.get(i).form().same(row.values().get(i), found.values().get(i))) {
        throw new RejectedValue(
            "The column %s would not keep its field exactly. The server rounds it or spells it otherwise (see docs/column-types.md), or a trigger, rule or policy changes it."
                .formatted(columns.get(i).name()));
      }
    }
    if (row.equals(lastPut.get(row.key()))) {
      noteHeld(found);
    }
    asReadBack.put(row.key(), digestOf.apply(found));
  }
}
