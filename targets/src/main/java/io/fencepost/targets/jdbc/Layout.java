package io.fencepost.targets.jdbc;

import java.util.List;

/**
 * A column mapping's names, all quoted.
 *
 * @param deleted Fencepost's own table of the keys whose rows it has deleted. Its column copies the
 *     key column, so that both tables can be paged in one order.
 */
record Layout(String table, String key, List<String> columns, String deleted) {
  /** The key and then the others. */
  String allColumns() {
    return key + ", " + String.join(", ", columns);
  }

  /** Its parameters are those of the condition and a limit, twice, and the limit once more. */
  String pageOfKeys(String condition) {
    String some = "(SELECT %1$s FROM %2$s WHERE %1$s %3$s ORDER BY %1$s LIMIT ?)";
    return "%s UNION %s ORDER BY 1 LIMIT ?"
        .formatted(some.formatted(key, table, condition), some.formatted(key, deleted, condition));
  }
}
