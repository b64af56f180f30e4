package io.fencepost.targets.jdbc.children;

import com.google.common.collect.Lists;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The order in which child tables are written, so that the foreign keys among them hold. A table is
 * known by its place in the mapping.
 *
 * @param referredFirst all the tables, each before those that refer to it
 * @param referrers for each table, the others that refer to it
 */
record ChildOrder(List<Integer> referredFirst, List<Set<Integer>> referrers) {
  /**
   * @param names as the options spell them
   */
  static ChildOrder of(KeyCatalogue catalogue, Connection connection, List<String> names)
      throws SQLException {
    List<List<Table>> tables = new ArrayList<>();
    for (String name : names) {
      tables.add(names.size() == 1 ? List.of() : catalogue.tables(connection, Name.parse(name)));
    }
    List<Set<Integer>> referrers = new ArrayList<>();
    for (int to = 0; to < names.size(); to++) {
      referrers.add(new HashSet<>());
      for (int from = 0; from < names.size(); from++) {
        if (from != to && refers(tables.get(from), tables.get(to))) {
          referrers.get(to).add(from);
        }
      }
    }
    List<Integer> left = new ArrayList<>(IntStream.range(0, names.size()).boxed().toList());
    List<Integer> order = new ArrayList<>();
    while (!left.isEmpty()) {
      // Tables that refer to each other in a circle need keys that can be deferred.
      Integer next =
          left.stream()
              .filter(it -> left.stream().noneMatch(other -> referrers.get(other).contains(it)))
              .findFirst()
              .orElse(left.get(0));
      left.remove(next);
      order.add(next);
    }
    return new ChildOrder(order, referrers);
  }

  /**
   * Deletions go first, since they may free unique values. But a row that is updated may refer to a
   * deleted one until then.
   */
  void write(List<ChildTable.Changes> changes) throws SQLException {
    List<Integer> late = new ArrayList<>();
    for (int table : Lists.reverse(referredFirst)) {
      if (referrers.get(table).stream()
          .anyMatch(it -> changes.get(it).updatesAny() || late.contains(it))) {
        late.add(table);
      } else {
        changes.get(table).delete();
      }
    }
    for (int table : referredFirst) {
      changes.get(table).updateAndInsert();
    }
    for (int table : late) {
      changes.get(table).delete();
    }
  }

  private static boolean refers(List<Table> from, List<Table> to) {
    return from.stream()
        .flatMap(table -> table.keys().stream().filter(key -> key.table().equals(table.name())))
        .anyMatch(key -> to.stream().anyMatch(table -> table.name().equals(key.parent())));
  }
}
