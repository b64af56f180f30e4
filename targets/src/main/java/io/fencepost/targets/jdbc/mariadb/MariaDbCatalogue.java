package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.text.Normalizer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the account can see of the server's tables and stored programs, apart from its own. */
final class MariaDbCatalogue {
  private static final String NOT_THE_SERVERS =
      " NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')";

  private static final String COLUMNS =
      """
      SELECT table_schema, table_name, column_name, column_type FROM information_schema.columns
      WHERE data_type IN ('enum', 'set', 'bit') AND table_schema"""
          + NOT_THE_SERVERS;

  private static final String PARAMETERS =
      """
      SELECT specific_schema, specific_name, IF(routine_type = 'PROCEDURE', ordinal_position, ''),
        dtd_identifier FROM information_schema.parameters
      WHERE data_type IN ('enum', 'set', 'bit') AND ordinal_position > 0 AND specific_schema"""
          + NOT_THE_SERVERS;

  /** What may be a routine with arguments, in an outline. A quoted name is a row of apostrophes. */
  private static final Pattern CALLED =
      Pattern.compile(
          "(?:(?<schema>'++|[\\w$]++)\\s*+\\.\\s*+)?(?<name>'++|[\\w$]++)\\s*+\\(",
          Pattern.UNICODE_CHARACTER_CLASS);

  /**
   * The end of what {@link #CALLED} finds, if that is a table, a keyword or a common function of
   * the server's. Each question about a routine makes a temporary table on the disk.
   */
  private static final Pattern NO_ROUTINE =
      Pattern.compile(
          "(?i)(?:\\bINSERT\\s+INTO\\s+[\\w$.']+\\s*|(?<![\\w$.]|\\.\\s)(?:(?:VALUES|IN|IF|AND|OR|NOT|WHERE|CONCAT|COALESCE|IFNULL|NULLIF)\\s*|CAST|SUBSTR|SUBSTRING|NOW))\\($",
          Pattern.UNICODE_CHARACTER_CLASS);

  /**
   * @param name for a trigger, that of its table
   * @param text a program's SQL, which is empty if the account may not read it
   * @param event what fires a trigger, and empty for all else
   * @param hasOthersRights whether it runs with the rights of another account
   * @param title a program's own name
   * @param modes the sql_mode in which a program runs. A view stores nothing, and counts as strict
   */
  record Entry(
      String schema,
      String name,
      String text,
      String event,
      boolean hasOthersRights,
      String title,
      String modes) {
    Entry(String schema, String name, String text) {
      this(schema, name, text, "", false, name, "");
    }

    boolean isTrigger() {
      return !event.isEmpty();
    }

    /** It errs towards yes: a column, a string or a comment with that name counts too. */
    boolean mayName(Entry other) {
      return hasWord(other.name)
          && (schema.equalsIgnoreCase(other.schema) || hasWord(other.schema));
    }

    private boolean hasWord(String word) {
      String wanted = folded(word);
      String all = folded(text);
      return all.contains(wanted)
          && Pattern.compile("(?<![\\w$])" + Pattern.quote(wanted) + "(?![\\w$])")
              .matcher(all)
              .find();
    }

    /** The server finds a routine whatever the case and the accents of its name. */
    private static String folded(String text) {
      String lower = text.toLowerCase(Locale.ROOT);
      return CharMatcher.ascii().matchesAllOf(lower)
          ? lower
          : Normalizer.normalize(lower, Normalizer.Form.NFD)
              .replaceAll("\\p{M}", "")
              .replace('ß', 's');
    }
  }

  private MariaDbCatalogue() {}

  static Entry statement(Connection connection, String sql) throws SQLException {
    StringBuilder schema = askForSchema(connection);
    if (schema.isEmpty()) {
      Sql.flush(connection);
    }
    return new Entry(schema.toString(), "", sql);
  }

  /** The answer comes with the next round trip. */
  static StringBuilder askForSchema(Connection connection) throws SQLException {
    Sql.Reply<StringBuilder> asking =
        () -> {
          StringBuilder schema = new StringBuilder();
          Step.RowVisitor keep = row -> schema.append(Objects.toString(row.getString(1), ""));
          Sql.queue(connection, Step.of("SELECT DATABASE()").eachRow(keep));
          return schema;
        };
    return Transactions.of(connection).once(MariaDbCatalogue.class, StringBuilder.class, asking);
  }

  static List<Entry> statements(Connection connection, List<String> texts) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    for (String sql : texts) {
      entries.add(statement(connection, sql));
    }
    return entries;
  }

  /**
   * Takes quoted names. It gives the indexes that begin with that column, the unique ones first.
   */
  static Sql.Reply<List<String>> indexesLedBy(Connection connection, String table, String column) {
    String query =
        """
        SELECT index_name FROM information_schema.statistics
        WHERE table_schema = IF(? = '', DATABASE(), ?) AND table_name = ?
          AND seq_in_index = 1 AND column_name = ? AND sub_part IS NULL AND index_type = 'BTREE'
        ORDER BY non_unique, index_name <> 'PRIMARY'""";
    List<String> parameters = new ArrayList<>(schemaTwiceAndName(table));
    parameters.add(column.replace("`", ""));
    return Sql.queryLater(connection, query, parameters, row -> row.getString(1));
  }

  /**
   * Takes a quoted name. It is false for a view, and on MySQL, which may hide a trigger. Nobody can
   * add one to a table that the transaction has used.
   */
  static boolean lacksTriggersBefore(Connection connection, String table) throws SQLException {
    String query =
        """
        SELECT 1 FROM information_schema.tables
        WHERE table_schema = IF(? = '', DATABASE(), ?) AND table_name = ?
          AND table_type = 'BASE TABLE' AND VERSION() LIKE '%MariaDB%'
          AND NOT EXISTS (SELECT 1 FROM information_schema.triggers
            WHERE event_object_schema = IF(? = '', DATABASE(), ?) AND event_object_table = ?
              AND action_timing = 'BEFORE')""";
    List<String> parameters = new ArrayList<>(schemaTwiceAndName(table));
    parameters.addAll(schemaTwiceAndName(table));
    return !Sql.query(connection, query, parameters, row -> true).isEmpty();
  }

  /** The schema is empty for the session's own. */
  private static List<String> schemaTwiceAndName(String quotedTable) {
    List<String> names = Splitter.on('.').splitToList(quotedTable.replace("`", ""));
    String schema = names.size() > 1 ? names.get(0) : "";
    return List.of(schema, schema, Iterables.getLast(names));
  }

  static List<Entry> tablesWithoutTransactions(Connection connection) throws SQLException {
    return entries(
        connection,
        """
        SELECT table_schema, table_name, engine, '', FALSE, '', '' FROM information_schema.tables
        WHERE engine IN (SELECT engine FROM information_schema.engines WHERE transactions = 'NO')
          AND table_type <> 'SEQUENCE' AND table_schema""");
  }

  /** Such a table keeps only the last version that a transaction gives a row. */
  static boolean hasVersioningByTransaction(Connection connection) throws SQLException {
    String tables =
        """
        SELECT table_schema, table_name, '', '', FALSE, '', '' FROM information_schema.tables
        WHERE table_type = 'SYSTEM VERSIONED' AND table_schema""";
    String start =
        """
        SELECT 1 FROM information_schema.columns WHERE table_schema = ? AND table_name = ?
          AND generation_expression = 'ROW START' AND data_type = 'bigint'""";
    for (Entry table : entries(connection, tables)) {
      if (!Sql.text(connection, start, table.schema, table.name).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The tables in which a default uses a sequence. The text of each is that column's name. */
  static List<Entry> tablesWithSequences(Connection connection) throws SQLException {
    return entries(
        connection,
        """
        SELECT table_schema, table_name, column_name, '', FALSE, '', '' FROM information_schema.columns
        WHERE column_default REGEXP '(next|last|set)val[(]' AND table_schema""");
  }

  static List<Entry> programs(Connection connection) throws SQLException {
    return entries(
        connection,
        """
        SELECT routine_schema, routine_name, routine_definition, '',
          security_type = 'DEFINER' AND BINARY definer <> CURRENT_USER(), routine_name, sql_mode
        FROM information_schema.routines WHERE routine_schema""",
        """
        SELECT event_object_schema, event_object_table, action_statement, event_manipulation,
          BINARY definer <> CURRENT_USER(), trigger_name, sql_mode
        FROM information_schema.triggers WHERE event_object_schema""",
        """
        SELECT table_schema, table_name, view_definition, '',
          security_type = 'DEFINER' AND BINARY definer <> CURRENT_USER(), table_name, 'STRICT_ALL_TABLES'
        FROM information_schema.views WHERE table_schema""");
  }

  /** The statements, and each program that they lead to at any depth. */
  static List<Entry> reachedFrom(
      List<Entry> statements, List<Entry> programs, BiPredicate<Entry, Entry> leadsTo) {
    List<Entry> reached = new ArrayList<>();
    List<Entry> others = new ArrayList<>(programs);
    for (var open = new ArrayDeque<>(statements); !open.isEmpty(); ) {
      Entry next = open.removeFirst();
      reached.add(next);
      List<Entry> named = others.stream().filter(it -> leadsTo.test(next, it)).toList();
      others.removeAll(named);
      open.addAll(named);
    }
    return reached;
  }

  /** Those on the whole server. A session that began before they were granted lacks them. */
  private static List<String> globalRights(Connection connection) throws SQLException {
    String query =
        """
        SELECT privilege_type FROM information_schema.user_privileges
        WHERE BINARY REPLACE(grantee, '''', '') = CURRENT_USER() AND EXISTS (
          SELECT 1 FROM information_schema.tables WHERE table_schema = 'mysql' AND table_name = 'db')""";
    return Sql.query(connection, query, List.of(), row -> row.getString(1));
  }

  static boolean showsAllTables(Connection connection) throws SQLException {
    return !Collections.disjoint(globalRights(connection), List.of("SELECT", "REFERENCES"));
  }

  static boolean showsAllPrograms(Connection connection) throws SQLException {
    return globalRights(connection).containsAll(List.of("SELECT", "TRIGGER", "SHOW VIEW"));
  }

  static List<Enumeration> enumerations(Connection connection, Entry statement)
      throws SQLException {
    return enumerations(connection, statement, COLUMNS + " UNION ALL " + PARAMETERS, List.of())
        .get();
  }

  /** With these conditions the server opens few tables, and reads few routines. */
  static List<Enumeration> enumerationsUsedBy(
      Connection connection, Entry statement, String outline) throws SQLException {
    Set<List<String>> called = new HashSet<>();
    for (Matcher call = CALLED.matcher(outline); call.find(); ) {
      String schema = MariaDbInspector.nameIn(statement.text, call, "schema");
      String name = MariaDbInspector.nameIn(statement.text, call, "name");
      if (!NO_ROUTINE.matcher(outline).region(0, call.end()).find()) {
        called.add(List.of(schema.isEmpty() ? statement.schema : schema, name));
      }
    }
    String columns = COLUMNS + " AND LOCATE(LOWER(CONVERT(table_name USING utf8mb4)), LOWER(?))";
    List<Sql.Reply<List<Enumeration>>> replies = new ArrayList<>();
    replies.add(enumerations(connection, statement, columns, List.of(statement.text)));
    for (List<String> routine : called) {
      String parameters = PARAMETERS + " AND specific_schema = ? AND specific_name = ?";
      replies.add(enumerations(connection, statement, parameters, routine));
    }
    List<Enumeration> found = new ArrayList<>();
    for (Sql.Reply<List<Enumeration>> reply : replies) {
      found.addAll(reply.get());
    }
    return found;
  }

  private static Sql.Reply<List<Enumeration>> enumerations(
      Connection connection, Entry statement, String query, List<String> arguments) {
    Sql.RowReader<Optional<Enumeration>> ifNamed =
        row ->
            statement.mayName(new Entry(row.getString(1), row.getString(2), ""))
                ? Optional.of(Enumeration.of(row.getString(2), row.getString(3), row.getString(4)))
                : Optional.empty();
    Sql.Reply<List<Optional<Enumeration>>> rows =
        Sql.queryLater(connection, query, arguments, ifNamed);
    return () -> rows.get().stream().flatMap(Optional::stream).toList();
  }

  /** Each query ends in the name of its schema's column. */
  private static List<Entry> entries(Connection connection, String... queries) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    for (String query : queries) {
      entries.addAll(
          Sql.query(
              connection,
              query + NOT_THE_SERVERS,
              List.of(),
              row ->
                  new Entry(
                      row.getString(1),
                      row.getString(2),
                      Objects.toString(row.getString(3), ""),
                      row.getString(4),
                      row.getBoolean(5),
                      row.getString(6),
                      Objects.toString(row.getString(7), ""))));
    }
    return entries;
  }
}
