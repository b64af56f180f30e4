package io.fencepost.targets.jdbc.ties;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.ties.EntityKey.Standard;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Routine;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Table;
import io.fencepost.targets.jdbc.ties.SqlSketch.Called;
import io.fencepost.targets.jdbc.ties.SqlSketch.Written;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows a delivery through routines, triggers, views and cascades to the tables that it writes,
 * and sorts their keys. A key that has the entity's own key among its columns concerns one entity,
 * and a unique one changes hands only where rows are changed or deleted. Whatever it cannot follow
 * is a doubt, which counts like a key. So is SQL that changes rows, or reads what deliveries write,
 * whichever rows it seems to choose. See journal/order-unless-shown.md.
 */
final class TieSearch {
  private record Use(Table table, List<Written> writes) {
    boolean onlyInserts() {
      return writes.stream().allMatch(Written::onlyInserts);
    }
  }

  private final KeyCatalogue catalogue;
  private final Connection connection;
  private final Map<List<Object>, List<Table>> tables;
  private final Standard standard;
  private final Set<Key> keys = new LinkedHashSet<>();
  private final Map<Name, Use> uses = new LinkedHashMap<>();
  private final Multiset<Name> writers = HashMultiset.create();
  private final Set<Name> sources = new LinkedHashSet<>();
  private final Set<List<Object>> followed = new HashSet<>();
  private final Set<String> doubts = new LinkedHashSet<>();
  private final Map<Name, String> outlines = new HashMap<>();

  /** The tables that are written by or for code that catches errors. It must hear of their keys. */
  private final Set<Name> handled = new HashSet<>();

  /** The tables that a cascade was followed to. */
  private final Set<Name> cascaded = new HashSet<>();

  /** The keys of those tables, and the foreign keys to them. */
  private final Set<Key> keysBehindCascades = new LinkedHashSet<>();

  private final Map<Name, List<Key>> keysToTables = new HashMap<>();

  private boolean isUnderHandler;

  /** Only in such a table of the department's does Fencepost change and delete rows itself. */
  private boolean hasMappedTable;

  /** No delivery deletes its rows, or changes their keys. */
  private final Set<Name> fence = new HashSet<>();

  private final Declarations declarations;

  TieSearch(KeyCatalogue catalogue, Connection connection, Declarations declarations) {
    this(catalogue, connection, declarations, new HashMap<>(), Standard.PROVEN);
  }

  private TieSearch(
      KeyCatalogue catalogue,
      Connection connection,
      Declarations declarations,
      Map<List<Object>, List<Table>> tables,
      Standard standard) {
    this.declarations = declarations;
    this.tables = tables;
    this.standard = standard;
    this.catalogue = catalogue;
    this.connection = connection;
  }

  /**
   * @param own what Fencepost writes itself. While such a table is missing, nothing is delivered.
   *     The first is the fence. The last takes the parts, unless statements do
   * @param statements those that take the parts
   */
  Ties run(List<Written> own, List<String> statements, Collection<String> events)
      throws SQLException {
    hasMappedTable = own.size() > 1;
    tablesNamed(own.get(0).table(), "").forEach(table -> fence.add(table.name()));
    for (Written written : own) {
      for (Table table : tablesNamed(written.table(), "")) {
        follow(table, written);
      }
    }
    boolean partsReachFurther = uses.size() > own.size();
    for (String sql : Iterables.concat(statements, events)) {
      follow(new Name("", "a statement"), sql, Set.of(":entity"));
    }
    for (Name source : sources) {
      if (uses.containsKey(source) || changesRows(source)) {
        doubts.add("an update may meet what others write into " + source.name());
      }
    }
    List<Key> between = new ArrayList<>();
    for (Key key : keys) {
      if (declarations.lift(key)) {
        continue;
      }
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
    List<Key> certain = new ArrayList<>(between);
    if (standard == Standard.PROVEN && !between.isEmpty()) {
      // A key is found only if it ties whatever the expressions of the entity's key may give.
      TieSearch lenient =
          new TieSearch(catalogue, connection, declarations, tables, Standard.POSSIBLE);
      certain.retainAll(lenient.run(own, statements, events).between());
    }
    between.stream()
        .filter(key -> !certain.contains(key))
        .forEach(
            key ->
                doubts.add(
                    "it cannot be told whether %s gets the entity's own key"
                        .formatted(Ties.described(key))));
    return new Ties(
        certain,
        keys.stream().filter(this::leadsOutside).toList(),
        List.copyOf(doubts),
        keys.stream()
            .filter(key -> !handled.contains(key.table()) && !handled.contains(key.parent()))
            .map(Key::deferrable)
            .filter(it -> !it.isEmpty())
            .toList(),
        tying(own.get(own.size() - 1), between, certain, partsReachFurther),
        declarations.haveExceptions(),
        outlines);
  }

  /**
   * Under a declaration only the keys that were found for certain count. One that code can meet
   * still ties every update, unless the exceptions are named.
   */
  private Optional<Ties.Tying> tying(
      Written ofParts, List<Key> between, List<Key> certain, boolean partsReachFurther)
      throws SQLException {
    List<Table> found = tablesNamed(ofParts.table(), "");
    if (declarations.coverCode() && found.size() == 1) {
      Name table = found.get(0).name();
      boolean areOutOfCodesReach =
          found.get(0).view().isEmpty()
              && writers.count(table) == 1
              && certain.stream().allMatch(key -> isWithin(table, key));
      if (areOutOfCodesReach || declarations.haveExceptions()) {
        Set<String> columns = new HashSet<>();
        certain.forEach(key -> columns.addAll(columnsIn(table, key)));
        // A view's columns may have other names than those that the keys behind it look at.
        boolean hasUnseenColumns = found.get(0).view().isPresent() && !certain.isEmpty();
        columns.addAll(hasUnseenColumns ? List.of("") : List.of());
        return Optional.of(new Ties.Tying(columns, /* byAllEvents= */ false));
      }
    }
    return tyingColumns(ofParts, between, partsReachFurther)
        .map(columns -> new Ties.Tying(columns, /* byAllEvents= */ true));
  }

  private static boolean isWithin(Name table, Key key) {
    return key.table().equals(table) && (key.parent() == null || table.equals(key.parent()));
  }

  private static List<String> columnsIn(Name table, Key key) {
    List<String> columns = new ArrayList<>(key.table().equals(table) ? key.reads() : List.of());
    columns.addAll(table.equals(key.parent()) ? key.parentColumns() : List.of());
    return columns;
  }

  /** Empty unless nothing but the part decides the values that those keys see of it. */
  private Optional<Set<String>> tyingColumns(
      Written ofParts, List<Key> between, boolean partsReachFurther) throws SQLException {
    List<Table> found = tablesNamed(ofParts.table(), "");
    if (found.size() != 1 || found.get(0).view().isPresent()) {
      return Optional.empty();
    }
    Name table = found.get(0).name();
    Set<String> columns = new HashSet<>();
    for (Key key : between) {
      if (partsReachFurther && !isWithin(table, key)) {
        return Optional.empty();
      }
      columns.addAll(columnsIn(table, key));
    }
    boolean othersWrite =
        requireNonNull(uses.get(table)).writes.stream()
            .skip(1)
            .anyMatch(write -> columns.stream().anyMatch(write::mayGive));
    return othersWrite || writers.count(table) > 1 ? Optional.empty() : Optional.of(columns);
  }

  private boolean ties(Key key) throws SQLException {
    Use use = uses.get(key.table());
    if (use == null || leadsOutside(key)) {
      return false;
    }
    if (key.parent() != null) {
      return !staysWithEntity(key, key.parent());
    }
    boolean isDrawn =
        key.drawn().stream().anyMatch(it -> use.writes.stream().noneMatch(one -> one.mayGive(it)));
    return !hasEntity(key.table(), key.columns()) && !isDrawn && changesRows(key.table());
  }

  /**
   * A table that cannot be seen may refer to one. That ties the updates that change its columns.
   */
  private List<Key> indexesThatMayCascade(List<Key> tying) throws SQLException {
    List<Key> found = new ArrayList<>();
    if (!doubts.isEmpty() || declarations.coverCode() || catalogue.showsAllKeys(connection)) {
      return found;
    }
    for (Name table : Sets.difference(uses.keySet(), fence)) {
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
  private boolean getsNewValues(Name table, List<String> columns) throws SQLException {
    Use use = uses.get(table);
    for (String column : columns) {
      if (use != null
          && !use.onlyInserts()
          && use.writes.stream().anyMatch(it -> it.mayGive(column))
          && !hasEntity(table, column, Set.of())) {
        return true;
      }
    }
    return false;
  }

  /** A table that cannot be seen may have a cascade from any other. */
  private boolean mayBeUnseenChild(Name table) throws SQLException {
    return hasMappedTable
        && tablesNamed(table, "").isEmpty()
        && !catalogue.showsAllKeys(connection);
  }

  /** For a foreign key of which deliveries write one table or neither, and cascade to the rest. */
  private boolean meetsCascade(Key key) throws SQLException {
    Name parent = key.parent();
    if (parent == null || !leadsOutside(key)) {
      return false;
    }
    boolean mayRefuse =
        uses.containsKey(key.table()) || (cascaded.contains(key.table()) && !key.cascades());
    return mayRefuse && changesRows(parent) && !staysWithEntity(key, parent);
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

  /** It must be the same column in every write, or else two entities can share a row. */
  private boolean hasEntity(Name table, Collection<String> columns) throws SQLException {
    for (String column : columns) {
      if (hasEntity(table, column, Set.of())) {
        return true;
      }
    }
    return false;
  }

  /** Whether each row that a delivery writes, or else cascades to, has its entity's key there. */
  private boolean hasEntity(Name name, String column, Set<Name> path) throws SQLException {
    Use use = uses.get(name);
    if (use != null) {
      return use.writes.stream().allMatch(it -> it.entityColumns().contains(column));
    }
    if (path.contains(name) || mayBeUnseenChild(name)) {
      return false;
    }
    Set<Name> longer = Sets.union(path, Set.of(name));
    for (Key key : cascadesTo(name)) {
      Name parent = requireNonNull(key.parent());
      int place = key.columns().indexOf(column);
      if (changesRows(parent)
          && (place < 0 || !hasEntity(parent, key.parentColumns().get(place), longer))) {
        return false;
      }
    }
    return true;
  }

  private List<Key> cascadesTo(Name name) throws SQLException {
    return tablesNamed(name, "").stream()
        .flatMap(table -> table.keys().stream())
        .filter(key -> key.cascades() && key.table().equals(name))
        .toList();
  }

  /** Whether a delivery may change or delete rows of the table, if only through cascades. */
  private boolean changesRows(Name table) throws SQLException {
    return changesRows(table, new HashSet<>());
  }

  private boolean changesRows(Name table, Set<Name> met) throws SQLException {
    Use use = uses.get(table);
    if ((use != null && !use.onlyInserts()) || mayBeUnseenChild(table)) {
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
        && !(uses.containsKey(key.parent()) && uses.containsKey(key.table()));
  }

  private void follow(Name program, String sql, Set<String> entityWords) throws SQLException {
    if (!followed.add(List.of(program, sql, entityWords, isUnderHandler))) {
      return;
    }
    SqlSketch sketch = new SqlSketch(sql, entityWords, standard);
    boolean wasUnderHandler = isUnderHandler;
    isUnderHandler |= sketch.catchesErrors();
    sketch.doubts().forEach(it -> doubts.add(program.name() + " " + it));
    for (Written written : sketch.writes()) {
      follow(program, written);
    }
    for (Name source : sketch.sources()) {
      List<Table> meant = tablesNamed(source, program.schema());
      if (meant.isEmpty() && !program.schema().isEmpty() && catalogue.mayHideTables()) {
        doubts.add("%s reads %s, which was not found".formatted(program.name(), source.name()));
      }
      for (Table table : meant) {
        sources.add(table.name());
        for (Routine policy : table.programs().stream().filter(Routine::isPolicy).toList()) {
          follow(policy, Set.of());
        }
        if (table.view().isPresent()) {
          follow(new Routine(table.name(), List.of(), table.view().get()), Set.of());
        }
      }
    }
    followCalls(program, sketch.calls());
    isUnderHandler = wasUnderHandler;
  }

  private void followCalls(Name program, List<Called> calls) throws SQLException {
    if (calls.isEmpty()) {
      return;
    }
    if (!program.schema().isEmpty() && catalogue.mayCallUnseen(connection, program)) {
      doubts.add(
          "%s has another account's rights, and may call code that cannot be seen"
              .formatted(program.name()));
    }
    List<Name> names = calls.stream().map(Called::routine).distinct().toList();
    List<Routine> routines = catalogue.routines(connection, names, program.schema());
    for (Called call : calls) {
      List<Routine> meant =
          routines.stream().filter(it -> isNamed(it.name(), call.routine())).toList();
      if (meant.isEmpty() && call.isProcedure()) {
        doubts.add(
            "%s calls %s, which was not found".formatted(program.name(), call.routine().name()));
      }
      for (Routine routine : meant) {
        Set<String> words = wordsFor(routine, call.entityPlaces());
        follow(routine, words);
        // Only a routine has variables, to which a procedure can hand a value back.
        if (call.isProcedure()
            && !program.schema().isEmpty()
            && words.stream()
                .anyMatch(it -> EntityKey.isAssigned(it, SqlWords.of(routine.body())))) {
          doubts.add("%s may replace the entity's key".formatted(routine.name().name()));
        }
      }
    }
  }

  private static Set<String> wordsFor(Routine routine, Set<Integer> entityPlaces) {
    Set<String> words = new HashSet<>();
    for (int place : entityPlaces) {
      words.add("$" + (place + 1));
      if (place < routine.parameters().size() && !routine.parameters().get(place).isEmpty()) {
        words.add(routine.parameters().get(place));
        words.add(routine.name().name() + "." + routine.parameters().get(place));
      }
    }
    return words;
  }

  private void follow(Routine routine, Set<String> entityWords) throws SQLException {
    if (routine.body().isEmpty()) {
      doubts.add("the code of %s cannot be read".formatted(routine.name().name()));
    }
    follow(routine.name(), routine.body(), entityWords);
  }

  private void follow(Name program, Written written) throws SQLException {
    List<Table> meant = tablesNamed(written.table(), program.schema());
    if (meant.isEmpty()) {
      doubts.add(
          "%s writes %s, which was not found".formatted(program.name(), written.table().name()));
    }
    for (Table table : meant) {
      follow(table, written);
    }
  }

  private void follow(Table table, Written given) throws SQLException {
    Written written = given.into(table.name(), table.columns());
    keys.addAll(table.keys());
    if (isUnderHandler) {
      handled.add(table.name());
    }
    if (!followed.add(List.of(written, isUnderHandler))) {
      return;
    }
    Use use = uses.computeIfAbsent(table.name(), name -> new Use(table, new ArrayList<>()));
    use.writes.add(written);
    writers.add(table.name());
    if (table.view().isPresent()) {
      SqlSketch query = new SqlSketch(table.view().get(), Set.of());
      followCalls(table.name(), query.calls());
      List<Name> behind = query.sources();
      if (behind.isEmpty()) {
        doubts.add("the tables behind %s are not known".formatted(table.name().name()));
      }
      for (Name source : behind) {
        follow(table.name(), written.throughViewOf(source));
      }
    }
    Set<String> kept = new HashSet<>(written.entityColumns());
    for (Routine program : table.programs()) {
      Written altered = written.alteredBy(program.mayAlterRow() ? program.body() : "", standard);
      use.writes.add(altered);
      kept.retainAll(altered.entityColumns());
    }
    if (!written.onlyInserts()) {
      keys.addAll(keysTo(table));
    }
    followEffects(table, kept, !written.onlyInserts());
  }

  /** A cascade frees keys, which {@link #changesRows} allows for. It may also fire triggers. */
  private void followEffects(Table table, Set<String> entityColumns, boolean cascades)
      throws SQLException {
    if (!followed.add(List.of(table, entityColumns, cascades, isUnderHandler))) {
      return;
    }
    outlines.putAll(table.outlines());
    Set<String> words = new HashSet<>();
    for (String column : entityColumns) {
      words.addAll(List.of("NEW." + SqlWords.escaped(column), "OLD." + SqlWords.escaped(column)));
    }
    for (Routine program : table.programs()) {
      follow(program, words);
    }
    for (Key key : cascades ? keysTo(table) : List.<Key>of()) {
      if (key.cascades()) {
        boolean isOwn = entityColumns.containsAll(key.parentColumns());
        cascaded.add(key.table());
        for (Table child : tablesNamed(key.table(), "")) {
          keysBehindCascades.addAll(child.keys());
          keysBehindCascades.addAll(keysTo(child));
          followEffects(
              catalogue.cascadesFireTriggers() ? child : child.withoutPrograms(),
              isOwn ? Set.copyOf(key.columns()) : Set.of(),
              /* cascades= */ true);
        }
      }
    }
  }

  private List<Key> keysTo(Table table) throws SQLException {
    Name name = table.name();
    List<Key> found = keysToTables.get(name);
    if (found == null) {
      found =
          new ArrayList<>(fence.contains(name) ? List.of() : catalogue.keysTo(connection, name));
      table.keys().stream().filter(key -> name.equals(key.parent())).forEach(found::add);
      keysToTables.put(name, found);
    }
    return found;
  }

  private List<Table> tablesNamed(Name name, String home) throws SQLException {
    List<Table> found = tables.get(List.of(name, home));
    if (found == null) {
      found = catalogue.tables(connection, name, home);
      tables.put(List.of(name, home), found);
    }
    return found;
  }

  private static boolean isNamed(Name full, Name written) {
    return full.name().equalsIgnoreCase(written.name())
        && (written.schema().isEmpty() || full.schema().equalsIgnoreCase(written.schema()));
  }
}
