package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import io.fencepost.targets.jdbc.FenceTable;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one transaction has seen the rows of one of Fencepost's own tables. Finding a row through
 * its index is most of what the server spends on it, so that is done once. A place is a row's
 * {@code ctid}, and only a hint: whatever uses it checks the row's key too.
 */
final class PostgresPlaces {
  /**
   * A view has no places, and a rule or policy may keep an update from saying where its row went. A
   * right on single columns does not cover them.
   */
  private static final String IS_PLAIN =
      KEPT
          + """
      SELECT relkind = 'r' AND NOT (relhasrules OR relhassubclass OR relrowsecurity)
        AND has_table_privilege(oid, 'SELECT')
      FROM pg_class WHERE oid = to_regclass(?)""";

  record Sighting(String place, long token) {}

  private final Map<String, Sighting> unchanged = new HashMap<>();
  private final Map<String, String> written = new HashMap<>();
  private boolean areUsable;

  static PostgresPlaces of(Connection connection, FenceTable table) throws SQLException {
    return Transactions.of(connection).once(table, PostgresPlaces.class, PostgresPlaces::new);
  }

  /** They are not used until this has been answered. */
  Step question(String table) {
    return Step.of(IS_PLAIN, List.of(table)).eachRow(row -> areUsable = row.getBoolean(1));
  }

  boolean areUsable() {
    return areUsable;
  }

  void seen(String entity, String place, long token) {
    unchanged.put(entity, new Sighting(place, token));
  }

  @Nullable Sighting sightingOf(String entity) {
    return unchanged.get(entity);
  }

  void moving(String entity) {
    unchanged.remove(entity);
  }

  void written(String entity, String place) {
    written.put(entity, place);
  }

  /** A trigger may have moved some of these rows on since. */
  String[] ofWritten(List<String> entities) {
    return entities.stream().map(written::get).toArray(String[]::new);
  }
}
