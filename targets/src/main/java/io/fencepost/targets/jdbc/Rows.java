package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SQL for a mapped table, as its columns are now. It lasts for one transaction. */
interface Rows {
  /** Has a value for each mapped column. */
  record Row(String key, List<JsonNode> values) {}

  /** Finds by the server's collation, so a key may come back spelled differently. */
  List<String> find(List<String> keys) throws SQLException;

  List<Row> read(List<String> keys) throws SQLException;

  /** Those of deleted rows too. */
  List<String> keysAfter(@Nullable String key, int most) throws SQLException;

  void insert(List<Row> rows) throws SQLException;

  void update(List<Row> rows) throws SQLException;

  void delete(List<String> keys) throws SQLException;

  void noteDeleted(List<String> keys) throws SQLException;

  /** The statements on the department's table that a delivery needs the rights for. */
  List<String> statements();
}
