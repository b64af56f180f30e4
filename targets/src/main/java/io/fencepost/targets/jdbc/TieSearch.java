package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.KeyCatalogue.Routine;
import io.fencepost.targets.jdbc.KeyCatalogue.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows a delivery's SQL through routines, triggers and views to the tables that it writes, and
 * sorts their keys. A key that has the entity's own key among its columns concerns one entity, and
 * a unique one changes hands only where rows are changed or deleted.
 */
final class TieSearch {
  private final KeyCatalogue catalogue;
  private final Connection connection;
  private final Map<Name, Optional<Table>> tables = new HashMap<>();
  private final Map<Name, Use> uses = new LinkedHashMap<>();
  private final Set<List<Object>> followed = new HashSet<>();
  private final List<String> unreadable = new ArrayList<>();

  private static final class Use {
    final Table table;
    final Set<String> entityColumns = new HashSet<>();
    boolean changesRows;

    Use(Table table) {
      this.table = table;
    }
  }

  TieSearch(KeyCatalogue catalogue, Connection connection) {
    this.catalogue = catalogue;
    this.connection = connection;
  }

  Ties run(List<String> statements) throws SQLException {
    for (String sql : statements) {
      follow(sql, Set.of(":entity"));
    }
    List<Key> keys =
        uses.values().stream().flatMap(use -> use.table.keys().stream()).distinct().toList();
    return new Ties(
        keys.stream().filter(this::ties).toList(),
        keys.stream().filter(this::leadsOutside).toList(),
        unreadable.stream().distinct().toList(),
        keys.stream().map(Key::deferrable).filter(it -> !it.isEmpty()).toList());
  }

  private boolean ties(Key key) {
    Use use = uses.get(key.table());
    if (use == null || leadsOutside(key)) {
      return false;
    }
    boolean isOwn = !Collections.disjoint(key.columns(), use.entityColumns);
    Use parent = uses.get(key.parent());
    return parent == null
        ? !isOwn && !key.isGenerated() && use.changesRows
        : !isOwn || Collections.disjoint(key.parentColumns(), parent.entityColumns);
  }

  private boolean leadsOutside(Key key) {
    return key.parent() != null
        && !(uses.containsKey(key.parent()) && uses.containsKey(key.table()));
  }

  private void follow(String sql, Set<String> entityWords) throws SQLException {
    if (!followed.add(List.of(sql, entityWords))) {
      return;
    }
    SqlSketch sketch = new SqlSketch(sql, entityWords);
    for (SqlSketch.Written written : sketch.writes()) {
      follow(written);
    }
    List<SqlSketch.Called> calls = sketch.calls();
    if (calls.isEmpty()) {
      return;
    }
    List<Name> names = calls.stream().map(SqlSketch.Called::routine).distinct().toList();
    for (Routine routine : catalogue.routines(connection, names)) {
      for (SqlSketch.Called call : calls) {
        if (isNamed(routine.name(), call.routine())) {
          follow(routine, call.entityPlaces());
        }
      }
    }
  }

  private void follow(Routine routine, Set<Integer> entityPlaces) throws SQLException {
    if (routine.body().isEmpty()) {
      unreadable.add(routine.name().name());
    }
    Set<String> words = new HashSet<>();
    for (int place : entityPlaces) {
      words.add("$" + (place + 1));
      if (place < routine.parameters().size() && !routine.parameters().get(place).isEmpty()) {
        words.add(routine.parameters().get(place));
        words.add(routine.name().name() + "." + routine.parameters().get(place));
      }
    }
    follow(routine.body(), words);
  }

  private void follow(SqlSketch.Written written) throws SQLException {
    if (!followed.add(List.of(written))) {
      return;
    }
    if (!tables.containsKey(written.table())) {
      tables.put(written.table(), catalogue.table(connection, written.table()));
    }
    Optional<Table> found = tables.getOrDefault(written.table(), Optional.empty());
    if (found.isEmpty()) {
      return;
    }
    Table table = found.get();
    Use use = uses.computeIfAbsent(table.name(), name -> new Use(table));
    Set<String> entityColumns = new HashSet<>(written.entityColumns());
    written.entityPlaces().stream()
        .filter(place -> place < table.columns().size())
        .forEach(place -> entityColumns.add(table.columns().get(place)));
    use.entityColumns.addAll(entityColumns);
    use.changesRows |= !written.onlyInserts();
    for (Name source : new SqlSketch(table.view(), Set.of()).sources()) {
      follow(new SqlSketch.Written(source, entityColumns, Set.of(), written.onlyInserts()));
    }
    Set<String> words = new HashSet<>();
    entityColumns.forEach(it -> words.addAll(List.of("NEW." + it, "OLD." + it)));
    for (String trigger : table.triggers()) {
      follow(trigger, words);
    }
  }

  private static boolean isNamed(Name full, Name written) {
    return full.name().equalsIgnoreCase(written.name())
        && (written.schema().isEmpty() || full.schema().equalsIgnoreCase(written.schema()));
  }
}
