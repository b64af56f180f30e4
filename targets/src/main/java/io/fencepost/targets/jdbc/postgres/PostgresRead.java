package io.fencepost.targets.jdbc.postgres;

import static java.util.stream.Collectors.joining;

import io.fencepost.protocol.Limits;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Reads rows of unknown sizes, some megabytes in each round trip. The driver can limit only how
 * many rows it fetches. So the first query gives every row's size, and the values of those that are
 * within their share. The others follow in groups.
 *
 * @param leading the key's column, and any others that are always small
 * @param fromKeys the rest of a query that takes an array of keys
 */
record PostgresRead(String leading, List<Value> values, String fromKeys) {
  private static final long BYTES_AT_ONCE = 4 << 20;

  /** A value that takes this much room as it is stored is not unpacked just to be measured. */
  private static final int PLAINLY_LARGE_BYTES = Limits.MAX_PART_BYTES / 4;

  record Value(String column, String selected, boolean mayBeLarge) {
    String size() {
      return "CASE WHEN pg_column_size(%1$s) > %2$s THEN %3$s ELSE coalesce(octet_length(%1$s::text), 0) END"
          .formatted(column, PLAINLY_LARGE_BYTES, Limits.MAX_PART_BYTES);
    }

    String selectedIf(String condition) {
      return mayBeLarge ? "CASE WHEN " + condition + " THEN " + selected + " END" : selected;
    }
  }

  /** The start of a query that gives rows whole. */
  String select() {
    return "SELECT " + leading + each(Value::selected);
  }

  /**
   * The reader meets the large rows last, but the result is in the query's order.
   *
   * @param from the rest of a query that gives about {@code mostRows} at most
   */
  <T> List<T> run(
      Connection connection, String from, List<?> parameters, int mostRows, Sql.RowReader<T> reader)
      throws SQLException {
    long share = BYTES_AT_ONCE / Math.max(1, mostRows);
    Map<String, List<T>> byKey = new LinkedHashMap<>();
    Map<String, Long> large = new LinkedHashMap<>();
    Sql.query(
        connection,
        withSizes(from, share),
        parameters,
        row -> {
          String key = row.getString(1);
          List<T> alike = byKey.computeIfAbsent(key, none -> new ArrayList<>(1));
          long bytes = row.getLong("fencepost_size");
          return bytes > share ? large.merge(key, bytes, Long::sum) : alike.add(reader.read(row));
        });
    for (List<String> group : groupsOf(large)) {
      group.forEach(key -> byKey.put(key, new ArrayList<>()));
      Sql.query(
          connection,
          select() + fromKeys,
          Collections.singletonList(group.toArray(String[]::new)),
          row ->
              byKey
                  .computeIfAbsent(row.getString(1), none -> new ArrayList<>())
                  .add(reader.read(row)));
    }
    return byKey.values().stream().flatMap(List::stream).toList();
  }

  /** The offset keeps the server from measuring a row once for each column. */
  private String withSizes(String from, long share) {
    String size =
        values.stream().filter(Value::mayBeLarge).map(it -> " + " + it.size()).collect(joining());
    return "SELECT %1$s%2$s, fencepost_size FROM (SELECT %1$s%3$s, 0::bigint%4$s AS fencepost_size%5$s OFFSET 0) AS sized"
        .formatted(
            leading,
            each(it -> it.selectedIf("fencepost_size <= " + share)),
            each(Value::column),
            size,
            from);
  }

  private String each(Function<Value, String> sql) {
    return values.stream().map(it -> ", " + sql.apply(it)).collect(joining());
  }

  private static List<List<String>> groupsOf(Map<String, Long> sizes) {
    List<List<String>> groups = new ArrayList<>();
    long bytes = BYTES_AT_ONCE;
    for (Map.Entry<String, Long> row : sizes.entrySet()) {
      if (bytes >= BYTES_AT_ONCE) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.get(groups.size() - 1).add(row.getKey());
      bytes += row.getValue();
    }
    return groups;
  }
}
