package io.fencepost.targets.jdbc.postgres;

import com.google.common.base.Throwables;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.postgresql.util.ServerErrorMessage;

final class PostgresKeys implements KeyCatalogue {
  private static final Set<String> CONFLICTS = Set.of("23001", "23503", "23505", "23P01");
  private static final Set<String> DUPLICATES = Set.of("23505", "23P01");

  /** A partition or a child table has rows of its root's, and so goes by that name. */
  private static final String ROOT =
      """
      (WITH RECURSIVE up(id, depth) AS (SELECT %s, 0 UNION ALL
          SELECT inhparent, depth + 1 FROM pg_inherits JOIN up ON inhrelid = id)
        SELECT id FROM up ORDER BY depth DESC, id LIMIT 1)""";

  private static final String TABLES =
      """
      SELECT r.oid::int8, rn.nspname, r.relname, c.relkind = 'v',
        CASE WHEN c.relispartition THEN r.oid ELSE c.oid END::int8
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        JOIN pg_class r ON r.oid = %s JOIN pg_namespace rn ON rn.oid = r.relnamespace
      WHERE c.relname IN (?::name, lower(?)::name) AND c.relkind IN ('r', 'p', 'v')
        AND lower(?) IN ('', lower(n.nspname)) AND (? OR pg_table_is_visible(c.oid))
      ORDER BY 2, 3"""
          .formatted(ROOT.formatted("c.oid"));

  private static final String TREE =
      """
      WITH RECURSIVE tree(member) AS (
        SELECT ?::int8::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member)""";

  /**
   * A function in a language such as C is none of the department's if it is the server's own, is
   * not volatile, or belongs to one of the extensions that only compute values.
   */
  private static final String IS_DEPARTMENTS =
      """
      ((SELECT lanname FROM pg_language WHERE oid = prolang) NOT IN ('c', 'internal')
        OR provolatile = 'v' AND pronamespace <> 'pg_catalog'::regnamespace
          AND coalesce(probin, '') !~ '(^|/)(uuid-ossp|pgcrypto|moddatetime|insert_username)$')""";

  /** A partition has triggers of its own. A trigger's condition may call a function too. */
  private static final String CODE =
      """
      %s SELECT 'the trigger ' || tgname FROM tree JOIN pg_trigger ON tgrelid = member AND NOT tgisinternal
        JOIN pg_proc p ON p.oid = tgfoid WHERE %s
      UNION SELECT 'the rule ' || rulename FROM tree JOIN pg_rewrite ON ev_class = member AND ev_type <> '1'
      UNION SELECT 'the policy ' || polname
        FROM tree JOIN pg_policy ON polrelid = member JOIN pg_class c ON c.oid = member AND relrowsecurity
      UNION SELECT 'the function ' || proname FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
        WHERE refclassid = 'pg_proc'::regclass AND %2$s AND (classid, objid) IN (
          SELECT d.tableoid, d.oid FROM tree JOIN pg_attrdef d ON adrelid = member
          UNION SELECT k.tableoid, k.oid FROM tree JOIN pg_constraint k ON conrelid = member
          UNION SELECT t.tableoid, t.oid FROM tree JOIN pg_trigger t ON tgrelid = member AND tgfoid <> refobjid)
      ORDER BY 1"""
          .formatted(TREE, IS_DEPARTMENTS);

  private static final String COLUMNS =
      "ARRAY(SELECT lower(attname) FROM pg_attribute WHERE attrelid = %s AND attnum = ANY (%s) ORDER BY attnum)";

  /** Those of a foreign key, each at the place of the one that it is compared with. */
  private static final String PAIRED_COLUMNS =
      COLUMNS.replace("BY attnum", "BY array_position(%2$s, attnum)");

  /** The name stands for all of a schema's constraints that have it, and needs a right there. */
  private static final String DEFERRABLE =
      """
      CASE WHEN k.condeferrable AND has_schema_privilege(k.connamespace, 'USAGE') AND NOT EXISTS (
          SELECT FROM pg_constraint AS namesake WHERE namesake.conname = k.conname
            AND namesake.connamespace = k.connamespace AND NOT namesake.condeferrable)
        THEN format('%s.%I', k.connamespace::regnamespace, k.conname) ELSE '' END""";

  /** Those that choose a partition, and so move a row under a key that only it has. */
  private static final String CHOOSING =
      """
      ARRAY(WITH RECURSIVE up(id) AS (SELECT inhparent FROM pg_inherits WHERE inhrelid = %s
          UNION SELECT inhparent FROM pg_inherits JOIN up ON inhrelid = id)
        SELECT lower(attname) FROM up JOIN pg_partitioned_table ON partrelid = id
          JOIN pg_attribute ON attrelid = id AND (attnum = ANY (partattrs::int2[])
            OR partexprs::text ~ (':varattno ' || attnum || ' ')))""";

  /**
   * With those that a partition or a child table has of its own. A key's columns are only those in
   * which two rows must be equal to conflict.
   */
  private static final String UNIQUE =
      """
      %s, indexes AS (
        SELECT indexrelid, indrelid, (indkey::int2[])[0:indnkeyatts - 1] AS places,
          ARRAY(SELECT place FROM unnest((indkey::int2[])[0:indnkeyatts - 1], (SELECT conexclop
              FROM pg_constraint WHERE conindid = indexrelid AND contype = 'x')) AS term(place, test)
            WHERE test IS NULL OR (SELECT oprname = '=' FROM pg_operator WHERE oid = test)) AS equals,
          concat(indexprs, indpred) AS terms,
          indexprs IS NOT NULL OR pg_get_indexdef(indexrelid) ~ 'NULLS NOT DISTINCT' AS counts_nulls
        FROM pg_index JOIN tree ON indrelid = member WHERE indisunique OR indisexclusion)
      SELECT relname, %s, %s, ARRAY(
          SELECT lower(attname) FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
          WHERE attrelid = indrelid AND attnum = ANY (equals)
            AND (attidentity <> '' OR pg_get_expr(adbin, adrelid) ~ '^(nextval|\\w*uuid\\w*)[(]')),
        ARRAY(SELECT lower(attname) FROM pg_attribute WHERE attrelid = indrelid AND (attnum = ANY (places)
          OR terms ~ (':varattno (0|' || attnum || ') ') OR counts_nulls AND attname = 'ctid')) || %s
      FROM indexes JOIN pg_class ON pg_class.oid = indexrelid
        LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype <> 'f'
      WHERE NOT relispartition OR indrelid = ?::int8::oid ORDER BY 1"""
          .formatted(
              TREE,
              COLUMNS.formatted("indrelid", "equals"),
              DEFERRABLE,
              CHOOSING.formatted("indrelid"));

  private static final String FOREIGN =
      """
      %s SELECT conname, %s, %s, %s, cn.nspname, c.relname, pn.nspname, p.relname,
        confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'), %s FROM pg_constraint k
        JOIN pg_class c ON c.oid = %s JOIN pg_namespace cn ON cn.oid = c.relnamespace
        JOIN pg_class p ON p.oid = %s JOIN pg_namespace pn ON pn.oid = p.relnamespace
      WHERE contype = 'f' AND conparentid = 0 AND (conrelid IN (TABLE tree) OR confrelid IN (TABLE tree)) ORDER BY 1"""
          .formatted(
              TREE,
              PAIRED_COLUMNS.formatted("conrelid", "conkey"),
              DEFERRABLE,
              PAIRED_COLUMNS.formatted("confrelid", "confkey"),
              PAIRED_COLUMNS.formatted("conrelid", "conkey")
                  + " || "
                  + CHOOSING.formatted("conrelid"),
              ROOT.formatted("conrelid"),
              ROOT.formatted("confrelid"));

  /**
   * A foreign key has triggers on both of its tables, and a view is a rule. A function that is
   * replaced gets new dependencies, which show even where pg_proc may not be read.
   */
  private static final String OUTLINES =
      """
      SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname, concat(c.oid,
        ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion) ORDER BY 1),
        ARRAY(SELECT concat(oid, '/', ARRAY(SELECT xmin FROM pg_depend WHERE classid = 'pg_proc'::regclass
            AND objid = tgfoid AND refclassid = 'pg_namespace'::regclass))
          FROM pg_trigger WHERE tgrelid = c.oid ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY oid))
      FROM pg_class c WHERE c.oid = ANY (ARRAY(%s))""";

  private static final String OUTLINES_OF_TREE = OUTLINES.formatted(TREE + " TABLE tree");

  /** Not the server's own, nor those that the transaction may have made, which no search sees. */
  private static final String OUTLINES_OF_WRITTEN =
      OUTLINES.formatted(
              """
              SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384
                AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
              GROUP BY relation HAVING every(mode = 'RowExclusiveLock')""")
          + " AND relkind IN ('r', 'p', 'v') AND relpersistence <> 't'";

  /** The first who waits for a row holds a lock on its tuple. */
  private static final String QUEUE_FOR_ROW =
      """
      SELECT bool_or(locktype = 'tuple') AND NOT bool_or(%s)
      FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE %s AND relname = ANY (?::text[])"""
          .formatted(Postgres.KEEPS_WRITERS_OUT, Postgres.IN_THIS_DATABASE);

  /**
   * @param oid that of its root
   * @param uniqueFrom the top of the tree whose unique keys a write can meet. No such key is
   *     inherited, except by a partition
   */
  private record Found(long oid, Name name, boolean isView, long uniqueFrom) {}

  @Override
  public List<Table> tables(Connection connection, Name name) throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (Found found :
        Sql.query(
            connection,
            TABLES,
            List.of(name.name(), name.name(), name.schema(), !name.schema().isEmpty()),
            row -> new Found(row.getLong(1), nameAt(row, 2), row.getBoolean(4), row.getLong(5)))) {
      // They are read first, so that a change in between shows as one.
      Map<Name, String> outlines = new HashMap<>();
      Sql.queue(
          connection,
          readingOutlines(Step.of(OUTLINES_OF_TREE, List.of(found.oid)), outlines::putAll));
      Sql.Reply<List<String>> programs =
          Sql.queryLater(connection, CODE, List.of(found.oid), row -> row.getString(1));
      List<Key> keys = keysOf(connection, found);
      List<String> code = new ArrayList<>(programs.get());
      if (found.isView) {
        code.add(0, "the view " + found.name.name());
      }
      tables.add(new Table(found.name, keys, code, outlines));
    }
    return tables;
  }

  private static List<Key> keysOf(Connection connection, Found table) throws SQLException {
    List<Key> keys = new ArrayList<>();
    keys.addAll(
        Sql.query(
            connection,
            UNIQUE,
            List.of(table.uniqueFrom, table.uniqueFrom),
            row ->
                new Key(
                    table.name,
                    row.getString(1),
                    listAt(row, 2),
                    null,
                    List.of(),
                    listAt(row, 4),
                    /* cascades= */ false,
                    row.getString(3),
                    listAt(row, 5))));
    keys.addAll(
        Sql.query(
            connection,
            FOREIGN,
            List.of(table.oid),
            row ->
                new Key(
                    nameAt(row, 5),
                    row.getString(1),
                    listAt(row, 2),
                    nameAt(row, 7),
                    listAt(row, 4),
                    List.of(),
                    row.getBoolean(9),
                    row.getString(3),
                    listAt(row, 10))));
    return keys;
  }

  @Override
  public boolean isConflict(SQLException rejection) {
    return Throwables.getCausalChain(rejection).stream()
        .anyMatch(
            it ->
                it instanceof SQLException sql
                    && CONFLICTS.contains(String.valueOf(sql.getSQLState())));
  }

  @Override
  public Optional<Step> askWritten(WrittenCheck check) {
    return Optional.of(
        readingOutlines(Step.of(PostgresPipelines.KEPT + OUTLINES_OF_WRITTEN), check));
  }

  private static Step readingOutlines(Step query, WrittenCheck check) {
    Map<Name, String> outlines = new HashMap<>();
    return query
        .eachRow(row -> outlines.put(nameAt(row, 1), row.getString(3)))
        .then((rows, rowsMet) -> check.check(outlines));
  }

  @Override
  public Optional<Name> tableOfDuplicate(SQLException failure) {
    return tableOf(failure, DUPLICATES);
  }

  @Override
  public Optional<Name> tableOfConflict(SQLException failure) {
    return tableOf(failure, CONFLICTS);
  }

  private static Optional<Name> tableOf(SQLException failure, Set<String> states) {
    ServerErrorMessage said = Postgres.serverMessageOf(failure);
    if (said == null || !states.contains(String.valueOf(said.getSQLState()))) {
      return Optional.empty();
    }
    String schema = said.getSchema();
    String table = said.getTable();
    return schema == null || table == null || schema.startsWith("pg_")
        ? Optional.empty()
        : Optional.of(new Name(schema, table));
  }

  @Override
  public boolean hasQueueForRow(Connection connection, Set<String> tables) throws SQLException {
    return Sql.text(connection, QUEUE_FOR_ROW, (Object) tables.toArray(String[]::new)).equals("t");
  }

  private static Name nameAt(ResultSet row, int column) throws SQLException {
    return new Name(row.getString(column), row.getString(column + 1));
  }

  private static List<String> listAt(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
