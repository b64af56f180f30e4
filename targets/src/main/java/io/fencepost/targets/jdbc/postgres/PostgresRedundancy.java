package io.fencepost.targets.jdbc.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.Fields;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The server's own trigger that skips a row which would not change. The count leaves such a row
 * out, as it does one that a department's trigger has refused in silence.
 */
final class PostgresRedundancy {
  private static final String IS_THAT_TRIGGER =
      "tgfoid = 'pg_catalog.suppress_redundant_updates_trigger'::regproc";

  /** A row's BEFORE triggers fire in the order of their names, until one of them skips it. */
  private static final String WAS_LAST_TO_FIRE =
      """
      SELECT 1 FROM (SELECT DISTINCT ON (tgrelid) tgfoid
        FROM json_array_elements(CAST(? AS json) -> 0 -> 'Triggers') AS called
        JOIN pg_class AS c ON relname = called ->> 'Relation'
        JOIN pg_trigger ON tgrelid = c.oid AND tgname = called ->> 'Trigger Name'
        WHERE tgtype & 3 = 3 ORDER BY tgrelid, tgname DESC) AS last
      HAVING bool_and(%s)"""
          .formatted(IS_THAT_TRIGGER);

  private static final Pattern RETURNING = Pattern.compile("(?i)\\bRETURNING\\b");

  private PostgresRedundancy() {}

  static boolean isInUse(Connection connection) throws SQLException {
    return !Sql.ask(connection, "SELECT 1 FROM pg_trigger WHERE " + IS_THAT_TRIGGER + " LIMIT 1")
        .isEmpty();
  }

  /**
   * Runs the UPDATE once more, and takes that back. This run may see a row that the first did not,
   * so it must show by itself that the row is right.
   */
  static boolean explains(Postgres dialect, Connection connection, Step update)
      throws SQLException {
    boolean givesRows = RETURNING.matcher(NamedStatement.outline(dialect, update.sql())).find();
    String sql = givesRows ? update.sql() : update.sql() + "\nRETURNING 1";
    StringBuilder plan = new StringBuilder();
    Step explained =
        Step.of("EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) " + sql, update.parameters())
            .eachRow(row -> plan.append(row.getString(1)));
    Sql.await(
        connection,
        List.of(
            Step.of("SAVEPOINT fencepost_again").asDepartments(),
            explained.asDepartments(),
            Step.of("ROLLBACK TO SAVEPOINT fencepost_again").asDepartments(),
            Step.of("RELEASE SAVEPOINT fencepost_again").asDepartments()));
    return changedNothing(Fields.parse(plan.toString()))
        && !Sql.text(connection, WAS_LAST_TO_FIRE, plan.toString()).isEmpty();
  }

  /** If the statement also writes elsewhere, the triggers that fired may belong to that. */
  private static boolean changedNothing(JsonNode plan) {
    return Collections.frequency(plan.findValuesAsText("Node Type"), "ModifyTable") == 1
        && plan.at("/0/Plan/Actual Rows").asDouble(-1) == 0;
  }
}
