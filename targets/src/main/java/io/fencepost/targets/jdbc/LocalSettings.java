package io.fencepost.targets.jdbc;

import static java.util.stream.Collectors.joining;

import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a department's SQL may change for the rest of a PostgreSQL transaction. The
 * server does not list those of one's own, so their names are sought in the text of every routine.
 * A database's threads share it, and may race.
 */
public final class LocalSettings {
  /** The search may take one part in this many of the time. */
  private static final int SHARE_OF_TIME = 100;

  /** Each with whether any account may set it. */
  private static final String NAMES =
      """
      SELECT DISTINCT sought, coalesce(context = 'user', true)
      FROM (SELECT ?::text UNION ALL SELECT coalesce(nullif(prosrc, ''), pg_get_functiondef(oid))
          FROM pg_proc WHERE oid >= 16384) AS code(text),
        regexp_matches(text, $$(?:set_config\\s*\\(\\s*'+|set\\s+local\\s+)([\\w."]+)$$, 'gi') AS hit,
        regexp_replace(lower(replace(hit[1], '"', '')), '^time$', 'timezone') AS sought
        LEFT JOIN pg_settings ON lower(name) = sought
      WHERE name IS NOT NULL OR sought = 'role' OR sought LIKE '_%._%'""";

  /** Whether a statement or a trigger may call code that sets what it does not name. */
  private static final String SETS_THE_UNNAMED =
      """
      WITH RECURSIVE code(id, name, text) AS (SELECT 0::oid, NULL::name, ?::text COLLATE "C"
          UNION ALL SELECT oid, proname, coalesce(nullif(prosrc, ''), pg_get_functiondef(oid))
          FROM pg_proc WHERE oid >= 16384),
        setting AS (SELECT id, name FROM code
          WHERE text ~* $$set_config\\s*\\((?!\\s*'+[\\w.]+'+(::text)?\\s*,)|set\\s+local\\s+[%']|set\\s+constraints\\s$$
          UNION SELECT code.id, code.name FROM code, setting
          WHERE text ~* ($$\\m$$ || regexp_replace(setting.name, $$\\W$$, '.', 'g') || $$"?\\s*\\($$))
      SELECT 1 FROM setting WHERE id = 0 OR id IN (SELECT tgfoid FROM pg_trigger)""";

  private static final String CAN_READ_ROUTINES =
      "SELECT has_table_privilege('pg_proc', 'SELECT') AND has_table_privilege('pg_settings', 'SELECT') AND has_function_privilege('pg_get_functiondef(oid)', 'EXECUTE')";

  /** A routine that cannot be read may set anything. */
  private static final String MAY_RUN_A_ROUTINE =
      "SELECT ?::text ~* '(call|select)[^a-z]' OR EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal)";

  private static final String VALUES =
      """
      SELECT json_object_agg(name, coalesce(current_setting(name, true), ''))
      FROM unnest(string_to_array(?, ',')) AS name""";

  private static final String PUT_BACK =
      """
      SELECT CASE WHEN key = ANY(string_to_array(?, ',')) THEN set_config(key, value, true) END IS NOT NULL
      FROM json_each_text(?::json) WHERE coalesce(current_setting(key, true), '') <> value""";

  /** Commas part the names. */
  private record Found(
      String names, String settable, boolean hasUnnamed, boolean couldRead, long untilNanos) {}

  private volatile @Nullable Found found;

  /**
   * A statement that puts them back as they are now. For each that had changed, it gives whether
   * that was possible. Empty if there are none.
   */
  public Optional<Step> puttingBack(Connection connection, List<String> statements)
      throws SQLException {
    Found last = found;
    if (last == null || System.nanoTime() - last.untilNanos() > 0) {
      last = search(connection, statements);
      found = last;
    }
    if (last.names().isEmpty() && !last.hasUnnamed()) {
      return Optional.empty();
    }
    String values = Sql.text(connection, VALUES, last.names());
    return Optional.of(
        Step.of(
            PUT_BACK + (last.hasUnnamed() ? " UNION ALL SELECT false" : ""),
            List.of(last.settable(), values.isEmpty() ? "{}" : values)));
  }

  /** As of the latest search. */
  public boolean canReadRoutines() {
    Found last = found;
    return last != null && last.couldRead();
  }

  private static Found search(Connection connection, List<String> statements) throws SQLException {
    Sql.flush(connection);
    long startNanos = System.nanoTime();
    String code = String.join("\n", statements);
    if (!Sql.text(connection, CAN_READ_ROUTINES).equals("t")) {
      boolean mayRunAny = Sql.text(connection, MAY_RUN_A_ROUTINE, code).equals("t");
      return new Found("", "", mayRunAny, /* couldRead= */ false, validUntil(startNanos));
    }
    List<Map.Entry<String, Boolean>> all =
        Sql.query(
            connection,
            NAMES,
            List.of(code),
            row -> Map.entry(row.getString(1), row.getBoolean(2)));
    return new Found(
        all.stream().map(Map.Entry::getKey).collect(joining(",")),
        all.stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).collect(joining(",")),
        !Sql.text(connection, SETS_THE_UNNAMED, code).isEmpty(),
        /* couldRead= */ true,
        validUntil(startNanos));
  }

  private static long validUntil(long startNanos) {
    return startNanos + SHARE_OF_TIME * (System.nanoTime() - startNanos);
  }
}
