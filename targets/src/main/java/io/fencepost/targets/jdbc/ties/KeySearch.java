package io.fencepost.targets.jdbc.ties;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sorts the keys of the tables that Fencepost writes, and of those that these cascade to. A key
 * that has the entity's own key among its columns concerns one entity. It lists the department's
 * code that an update runs, and reads none of it: that ties everything unless it is declared. See
 * journal/declared-ties.md.
 */
final class KeySearch {
  /** Status shows the reason on one line. */
  private static final int MOST_CODE_NAMED = 5;

  private final KeyCatalogue catalogue;
  private final Connection connection;
  private final Declarations declarations;

  /**
   * The first is the fence. The second, if there is one, takes the parts in its place, and any
   * others take their lists.
   */
  private final List<OwnTable> own;

  private final Map<Name, List<Table>> tables = new HashMap<>();

  /** Those of its own that exist, by the names that the catalogue gives them. */
  private final Map<Name, OwnTable> written = new LinkedHashMap<>();

  /** The keys of those tables, and the foreign keys to them. */
  private final Set<Key> keys = new LinkedHashSet<>();

  /** The tables that a cascade was followed to. */
  private final Set<Name> cascaded = new HashSet<>();

  /** The keys of those tables, and the foreign keys to them. */
  private final Set<Key> keysBehindCascades = new LinkedHashSet<>();

  private final Set<String> code = new LinkedHashSet<>();
  private final Set<String> doubts = new LinkedHashSet<>();
  private final Map<Name, String> outlines = new HashMap<>();

  KeySearch(
      KeyCatalogue catalogue,
      Connection connection,
      Declarations declarations,
      List<OwnTable> own) {
    this.catalogue = catalogue;
    this.connection = connection;
    this.declarations = declarations;
    this.own = own;
  }

  Ties run() throws SQLException {
    code.addAll(declarations.codeInOptions());
    for (OwnTable each : own) {
      for (Table table : tablesNamed(each.name())) {
        written.put(table.name(), each);
        code.addAll(table.code());
        followCascades(table, keys);
      }
    }
    if (!code.isEmpty()) {
      doubts.add("its updates run the department's code (%s)".formatted(someCode()));
    }
    List<Key> between = new ArrayList<>();
    for (Key key : Sets.filter(keys, key -> !declarations.lift(key))) {
      if (ties(key)) {
        between.add(key);
      } else {
        doubtCascades(key);
      }
    }
    for (Key key : Sets.difference(keysBehindCascades, keys)) {
      doubtCascades(key);
    }
    between.addAll(indexesThatMayCascade(between));
    return new Ties(
        between,
        keys.stream().filter(this::leadsOutside).toList(),
        List.copyOf(doubts),
        code.isEmpty() ? Key.deferrableAmong(keys) : List.of(),
        tyingColumns(between),
        declarations.haveExceptions(),
        outlines);
  }

  private String someCode() {
    int more = code.size() - MOST_CODE_NAMED;
    return String.join(", ", Iterables.limit(code, MOST_CODE_NAMED))
        + (more > 0 ? " and %d more".formatted(more) : "");
  }

  private void followCascades(Table table, Set<Key> found) throws SQLException {
    outlines.putAll(table.outlines());
    Set<Key> all = new LinkedHashSet<>(table.keys());
    if (!isFence(table.name())) {
      all.addAll(catalogue.keysTo(connection, table.name()));
    }
    found.addAll(all);
    for (Key key : all) {
      if (key.cascades() && table.name().equals(key.parent()) && cascaded.add(key.table())) {
        for (Table child : tablesNamed(key.table())) {
          code.addAll(catalogue.cascadesFireTriggers() ? child.code() : List.of());
          followCascades(child, keysBehindCascades);
        }
      }
    }
  }

  /** No delivery deletes its rows, or changes their keys. */
  private boolean isFence(Name table) {
    return own.get(0).equals(written.get(table));
  }

  /**
   * Those in the tables of the parts that the keys look at. Empty if a key looks at another table
   * too, unless the operator has named the fields behind that.
   */
  private Optional<Set<String>> tyingColumns(List<Key> between) throws SQLException {
    if (between.isEmpty()) {
      return Optional.of(Set.of());
    }
    Map<Name, OwnTable> ofParts = new HashMap<>();
    for (OwnTable table : own.subList(Math.min(1, own.size() - 1), own.size())) {
      List<Table> found = tablesNamed(table.name());
      if (found.size() != 1) {
        return Optional.empty();
      }
      ofParts.put(found.get(0).name(), table);
    }
    Set<String> columns = new HashSet<>();
    for (Key key : between) {
      if (!isWithin(ofParts.keySet(), key) && !declarations.haveExceptions()) {
        return Optional.empty();
      }
      ofParts.forEach(
          (name, table) -> columnsIn(name, key).forEach(it -> columns.add(table.nameOf(it))));
    }
    return Optional.of(columns);
  }

  private static boolean isWithin(Set<Name> tables, Key key) {
    return tables.contains(key.table()) && (key.parent() == null || tables.contains(key.parent()));
  }

  private static List<String> columnsIn(Name table, Key key) {
    List<String> columns = new ArrayList<>(key.table().equals(table) ? key.reads() : List.of());
    columns.addAll(table.equals(key.parent()) ? key.parentColumns() : List.of());
    return columns;
  }

  private boolean ties(Key key) throws SQLException {
    OwnTable table = written.get(key.table());
    if (table == null || leadsOutside(key)) {
      return false;
    }
    if (key.parent() != null) {
      return !staysWithEntity(key, key.parent());
    }
    boolean isDrawn = !table.columns().containsAll(key.drawn());
    return !key.columns().contains(table.keyColumn()) && !isDrawn;
  }

  /**
   * A table that cannot be seen may refer to one. That ties the updates that change its columns.
   */
  private List<Key> indexesThatMayCascade(List<Key> tying) throws SQLException {
    List<Key> found = new ArrayList<>();
    if (!doubts.isEmpty() || declarations.coverCode() || catalogue.showsAllKeys(connection)) {
      return found;
    }
    for (Name table : Sets.filter(written.keySet(), table -> !isFence(table))) {
      List<String> tied = tying.stream().flatMap(key -> columnsIn(table, key).stream()).toList();
      for (Key index : catalogue.otherIndexes(connection, table)) {
        if (!declarations.lift(index)
            && !tied.containsAll(index.columns())
            && getsNewValues(table, index.columns())) {
          found.add(index);
        }
      }
    }
    return found;
  }

  /** For a key that does not tie by itself. */
  private void doubtCascades(Key key) throws SQLException {
    if (meetsCascade(key)) {
      doubts.add("a cascade may change the rows that %s looks at".formatted(Ties.described(key)));
    }
    Name parent = key.parent();
    if (parent != null && key.cascades() && getsNewValues(parent, key.parentColumns())) {
      doubts.add("a cascade may give new values to %s".formatted(key.table().name()));
    }
    if (parent == null
        && getsNewValues(key.table(), key.columns())
        && !catalogue.showsAllKeys(connection)) {
      doubts.add("%s may cascade to a table that cannot be seen".formatted(Ties.described(key)));
    }
  }

  /** Whether a delivery may change one of those columns in a row that is there. */
  private boolean getsNewValues(Name name, List<String> columns) {
    OwnTable table = written.get(name);
    return table != null
        && !Collections.disjoint(
            columns, Sets.difference(table.columns(), Set.of(table.keyColumn())));
  }

  /** A table that cannot be seen may have a cascade from any other but the fence. */
  private boolean mayBeUnseenChild(Name table) throws SQLException {
    return own.size() > 1 && tablesNamed(table).isEmpty() && !catalogue.showsAllKeys(connection);
  }

  /** For a foreign key of which deliveries write one table or neither, and cascade to the rest. */
  private boolean meetsCascade(Key key) throws SQLException {
    Name parent = key.parent();
    if (parent == null || !leadsOutside(key)) {
      return false;
    }
    boolean mayRefuse =
        written.containsKey(key.table()) || (cascaded.contains(key.table()) && !key.cascades());
    return mayRefuse && changesRows(parent, new HashSet<>()) && !staysWithEntity(key, parent);
  }

  /** Whether the foreign key compares the entity's key in one table with that in the other. */
  private boolean staysWithEntity(Key key, Name parent) throws SQLException {
    for (int place = 0; place < key.columns().size(); place++) {
      if (hasEntity(key.table(), key.columns().get(place), Set.of())
          && hasEntity(parent, key.parentColumns().get(place), Set.of())) {
        return true;
      }
    }
    return false;
  }

  /** Whether each row that a delivery writes, or else cascades to, has its entity's key there. */
  private boolean hasEntity(Name name, String column, Set<Name> path) throws SQLException {
    OwnTable table = written.get(name);
    if (table != null) {
      return table.keyColumn().equals(column);
    }
    if (path.contains(name) || mayBeUnseenChild(name)) {
      return false;
    }
    Set<Name> longer = Sets.union(path, Set.of(name));
    for (Key key : cascadesTo(name)) {
      Name parent = requireNonNull(key.parent());
      int place = key.columns().indexOf(column);
      if (changesRows(parent, new HashSet<>())
          && (place < 0 || !hasEntity(parent, key.parentColumns().get(place), longer))) {
        return false;
      }
    }
    return true;
  }

  private List<Key> cascadesTo(Name name) throws SQLException {
    return tablesNamed(name).stream()
        .flatMap(table -> table.keys().stream())
        .filter(key -> key.cascades() && key.table().equals(name))
        .toList();
  }

  /** Whether a delivery may change or delete rows of the table, if only through cascades. */
  private boolean changesRows(Name table, Set<Name> met) throws SQLException {
    if (written.containsKey(table) || mayBeUnseenChild(table)) {
      return true;
    }
    for (Key key : cascadesTo(table)) {
      Name parent = requireNonNull(key.parent());
      if (met.add(parent) && changesRows(parent, met)) {
        return true;
      }
    }
    return false;
  }

  private boolean leadsOutside(Key key) {
    return key.parent() != null
        && !(written.containsKey(key.parent()) && written.containsKey(key.table()));
  }

  private List<Table> tablesNamed(Name name) throws SQLException {
    List<Table> found = tables.get(name);
    if (found == null) {
      found = catalogue.tables(connection, name);
      tables.put(name, found);
    }
    return found;
  }
}
