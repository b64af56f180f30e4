package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.Handover;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Session.Isolation;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * What one connection's transactions set. The server takes all of it back at their end. Whatever is
 * not named here is as in any new session of the account.
 */
public final class PostgresSettings {
  /** Time-outs, notices and hints for the planner. None changes what a statement means. */
  public static final ImmutableMap<String, String> LIMITS =
      ImmutableMap.of(
          "idle_in_transaction_session_timeout",
          Dialect.IDLE_SECONDS + "s",
          "lock_timeout",
          Postgres.LOCK_TIMEOUT_MILLIS + "ms",
          "statement_timeout",
          DatabaseCalls.DEADLINE_SECONDS + "s",
          "client_min_messages",
          "warning",
          "jit",
          "off",
          "random_page_cost",
          "1.1");

  private static final String DATES = "datestyle";

  /** The driver's greeting overrules what a URL's options say of these. */
  public static final Set<String> GREETED = Set.of(DATES, "client_encoding", "application_name");

  /** The driver's own, and those that a transaction under way cannot change. */
  static final String LEFT_ALONE =
      "^(client_encoding|application_name|standard_conforming_strings|temp_buffers|transaction_)";

  private static final String ZONE = "timezone";
  private static final String ISOLATION = "default_transaction_isolation";

  /** Only for Fencepost's own statements, which need values printed whole, and read in one way. */
  private static final ImmutableMap<String, String> FORMS =
      ImmutableMap.of(
          "extra_float_digits", "1",
          "bytea_output", "hex",
          "intervalstyle", "postgres",
          "xmloption", "content",
          "array_nulls", "on");

  private static final Set<String> WATCHED = Sets.union(FORMS.keySet(), Set.of(ISOLATION, DATES));

  /** In a stored expression, the two forms of {@code current_setting}. */
  private static final String READS_A_SETTING = "':funcid (2077|3294) '";

  /** NULL gives the default. */
  private static final String UNDO_OTHERS =
      """
      SELECT count(set_config(name, NULL, true)) FROM (
        SELECT name FROM pg_settings WHERE source = 'session'
          AND name !~ '%s' AND (context = 'user' OR current_setting('is_superuser') = 'on')
        UNION ALL SELECT name FROM unnest(string_to_array(%s, ',')) AS name
          WHERE current_setting(name, true) <> '') AS others""";

  /**
   * The server lists no setting of one's own, so each quoted name with a dot counts as one. It may
   * reach {@code current_setting} as an argument of the department's own function.
   */
  private static final String UNLISTED =
      """
      SELECT string_agg(DISTINCT lower(hit[1]), ',')
      FROM (SELECT ?::text COLLATE "C"
          UNION ALL SELECT coalesce(nullif(prosrc, ''), pg_get_functiondef(oid)) FROM pg_proc WHERE oid >= 16384
          UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgnargs > 0 OR tgqual::text ~ %1$s
          UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adbin::text ~ %1$s
          UNION ALL SELECT typdefault FROM pg_type WHERE typdefault IS NOT NULL
          UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ %1$s
          UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conbin::text ~ %1$s
          UNION ALL SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
            FROM pg_policy WHERE concat(polqual, polwithcheck) ~ %1$s) AS code(text),
        regexp_matches(text, $$'([a-z_]\\w*(?:\\.[a-z_]\\w*)+)'$$, 'gi') AS hit
      WHERE lower(split_part(hit[1], '.', 1)) NOT IN (SELECT split_part(name, '.', 1) FROM pg_settings WHERE name LIKE '%%.%%')"""
          .formatted(READS_A_SETTING);

  private final Connection connection;
  private final String code;
  private final String unlisted;
  private final boolean isPooled;
  private final boolean undoesOthers;
  private final PostgresDefaults defaults;

  /**
   * The defaults that RESET may not give. The driver's greeting hides some, and a pooler's session
   * may be older than any of them.
   */
  private final Map<String, String> hidden = new LinkedHashMap<>();

  /** An older server would tell the driver at once, which takes no style of dates but ISO. */
  private final boolean mayChangeDates;

  /** No transaction may be under way. */
  PostgresSettings(Connection connection, String code) throws SQLException {
    this.connection = connection;
    this.code = code;
    defaults = PostgresDefaults.read(connection, WATCHED);
    // A pooler greets with a number of its own.
    int greeted = connection.unwrap(PGConnection.class).getBackendPID();
    isPooled = holds("pg_backend_pid() <> " + greeted);
    undoesOthers =
        isPooled
            && holds(
                "has_table_privilege('pg_settings', 'SELECT') AND has_function_privilege('pg_show_all_settings()', 'EXECUTE')");
    unlisted = findUnlisted();
    boolean isZoneHidden =
        connection.getMetaData().getURL().contains("gssEncMode")
            && holds("encrypted FROM pg_stat_gssapi WHERE pid = pg_backend_pid()");
    for (Map.Entry<String, String> each : defaults.declared().entrySet()) {
      String name = each.getKey();
      if (name.equals(DATES)
          || isZoneHidden && name.equals(ZONE)
          || isPooled && maySet(name, each.getValue())) {
        hidden.put(name, each.getValue());
      }
    }
    if (isZoneHidden && !hidden.containsKey(ZONE)) {
      throw new SQLException(
          "Under GSSAPI's encryption the driver hides the server's time zone. Name it with ALTER ROLE ... SET timezone.");
    }
    mayChangeDates = connection.getMetaData().getDatabaseMajorVersion() >= 14;
  }

  /** No transaction may be under way. */
  boolean areCurrent() throws SQLException {
    connection.setAutoCommit(true);
    boolean areSame =
        PostgresDefaults.read(connection, WATCHED).equals(defaults)
            && findUnlisted().equals(unlisted);
    connection.setAutoCommit(false);
    return areSame;
  }

  boolean isPooled() {
    return isPooled;
  }

  Isolation isolation() {
    return Isolation.named(defaultOf(ISOLATION));
  }

  /** A stricter synchronous_commit than "off" is the administrator's choice, and stays. */
  List<String> opening() {
    Map<String, @Nullable String> all = new LinkedHashMap<>();
    List.of("role", "search_path", "synchronous_commit", ZONE).forEach(name -> all.put(name, null));
    all.putAll(hidden);
    all.putAll(LIMITS);
    all.putAll(forms());
    String own = KEPT + setting(all);
    return undoesOthers
        ? List.of(
            UNDO_OTHERS.formatted(LEFT_ALONE, literal(unlisted)),
            own,
            PostgresAtomicity.KEEP_SYNC_ON)
        : List.of(own, PostgresAtomicity.KEEP_SYNC_ON);
  }

  Handover handover() {
    Map<String, String> ours = forms();
    ours.entrySet().removeIf(it -> it.getValue().equalsIgnoreCase(defaultOf(it.getKey())));
    if (!mayChangeDates) {
      ours.remove(DATES);
    }
    return new Handover(
        settings -> {
          Map<String, @Nullable String> values = new LinkedHashMap<>(ours);
          Sets.difference(ours.keySet(), neededBy(settings))
              .forEach(name -> values.put(name, hidden.get(name)));
          return setting(values);
        });
  }

  /** Commas part the names. A catalogue that is closed to the account shows none. */
  private String findUnlisted() throws SQLException {
    try {
      return undoesOthers ? Sql.text(connection, UNLISTED, code) : "";
    } catch (SQLException refusal) {
      if (!"42501".equals(refusal.getSQLState())) {
        throw refusal;
      }
      return "";
    }
  }

  /** The forms that stay Fencepost's. */
  private static Set<String> neededBy(Handover.Settings settings) {
    return switch (settings) {
      case OWN, FOR_UPDATES -> WATCHED;
      case FOR_TRIGGERS -> Set.of("xmloption", "array_nulls");
      case FOR_READS -> Set.of("extra_float_digits", DATES);
      case DEPARTMENTS -> Set.of();
    };
  }

  /** The server hides the settings that are an administrator's, so only a try can tell. */
  private boolean maySet(String name, String value) throws SQLException {
    try {
      Sql.run(connection, setting(Map.of(name, value)));
      return true;
    } catch (SQLException refusal) {
      if (!Objects.toString(refusal.getSQLState()).matches("(22|42)...|55P02")) {
        throw refusal;
      }
      return false;
    }
  }

  private Map<String, String> forms() {
    Map<String, String> forms = new LinkedHashMap<>(FORMS);
    forms.put(DATES, isoDates());
    return forms;
  }

  /** With the department's order of day and month. */
  private String isoDates() {
    String style = Ascii.toLowerCase(defaultOf(DATES));
    if (style.contains("ymd")) {
      return "ISO, YMD";
    } else if (style.matches(".*(mdy|us|noneuro).*")) {
      return "ISO, MDY";
    }
    return style.matches(".*(dmy|euro|german).*")
        ? "ISO, DMY"
        : requireNonNull(defaults.reset().get(DATES));
  }

  private boolean holds(String condition) throws SQLException {
    return Sql.ask(connection, "SELECT " + condition).equals("t");
  }

  private String defaultOf(String name) {
    return requireNonNull(hidden.getOrDefault(name, defaults.reset().get(name)));
  }

  private static String setting(Map<String, ? extends @Nullable String> values) {
    return values.entrySet().stream()
        .map(
            it ->
                "set_config(%s, %s, true)".formatted(literal(it.getKey()), literal(it.getValue())))
        .collect(joining(", ", "SELECT ", ""));
  }

  private static String literal(@Nullable String value) {
    return value == null ? "NULL" : "E'" + value.replace("\\", "\\\\").replace("'", "\\047") + "'";
  }
}
