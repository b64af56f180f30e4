package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import com.google.common.primitives.Longs;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.LocalSettings;
import io.fencepost.targets.jdbc.PolicyDoubt;
import io.fencepost.targets.jdbc.SideEffects;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.postgresql.util.ServerErrorMessage;

/** Each transaction asks anew, so that a new trigger counts at once. Any account may ask. */
final class PostgresSideEffects implements SideEffects {
  /** The table and its partitions. */
  private static final String FAMILY =
      KEPT
          + """
      WITH RECURSIVE family(id) AS (
        SELECT to_regclass(?)::oid UNION SELECT inhrelid FROM pg_inherits, family WHERE inhparent = id)
      """;

  /**
   * Whether writing the table runs none of the department's code: no rule, cascade or trigger, and
   * no function of its own in a default, a check or a policy. Within one statement, those run in
   * another order, or see other rows, than they would for each update. A key's mere check changes
   * and records nothing.
   */
  private static final String TABLES_AND_WHETHER_ROW_BY_ROW =
      FAMILY
          + """
      SELECT id, current_setting('track_counts')::bool AND (
        SELECT relkind IN ('r', 'p') AND NOT relhasrules AND (
          SELECT count(*) = 0 FROM pg_trigger WHERE tgrelid = id AND tgenabled <> 'D' AND (
            NOT tgisinternal OR (SELECT proname !~ 'check|noaction|restrict' FROM pg_proc WHERE oid = tgfoid)))
        FROM pg_class WHERE oid = id) AND (
        SELECT count(*) = 0 FROM pg_depend part
        WHERE refclassid = 'pg_class'::regclass AND refobjid = id
          AND classid IN ('pg_attrdef'::regclass, 'pg_constraint'::regclass, 'pg_policy'::regclass)
          AND (SELECT count(*) > 0 FROM pg_depend WHERE classid = part.classid AND objid = part.objid
            AND refclassid = 'pg_proc'::regclass))
      FROM family""";

  private static final String WRITTEN =
      "pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)";

  private static final String ROWS_WRITTEN =
      "SELECT sum(%s) FROM unnest(?::bigint[]::oid[]) AS id".formatted(WRITTEN);

  private static final String TABLES_AND_ROWS_WRITTEN =
      FAMILY
          + "SELECT id, sum(%s) OVER () FROM family WHERE current_setting('track_counts')::bool"
              .formatted(WRITTEN);

  /** It gives no row unless every change to the table is counted. */
  private static final String ALL_ROWS_WRITTEN =
      FAMILY
          + """
          SELECT sum(%s) FROM family HAVING current_setting('track_counts')::bool
          AND bool_and((SELECT relkind IN ('r', 'p') AND NOT relhasrules FROM pg_class WHERE oid = id))"""
              .formatted(WRITTEN);

  /** Listing the locks is dear, so it is done only if there is such a table. */
  private static final String AWAITS_COMMIT =
      KEPT
          + """
      WITH awaiting(id) AS (
        SELECT tgrelid FROM pg_trigger WHERE tgdeferrable AND NOT tgisinternal AND tgenabled <> 'D'
        UNION ALL SELECT objid FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema())
      SELECT CASE WHEN EXISTS (SELECT FROM awaiting) THEN EXISTS (
        SELECT FROM pg_locks JOIN awaiting ON relation = id
        WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')) END""";

  private static final String TIME =
      "(now\\(\\)|current_timestamp|localtimestamp|transaction_timestamp\\(\\))";

  private static final String DIFFERS = "\\s*([<>!][>=]?|is\\s+(not\\s+)?distinct\\s+from)\\s*";

  /**
   * A trigger that may ask whether this very transaction wrote the old row. It uses the
   * transaction's id. Or it uses its time, and compares that, or compares the old row with anything
   * but the new one or a constant, or lets a key decide. Or it compares a time of the old row,
   * which anybody may have stamped with the transaction's.
   */
  private static final String MET_VERSIONING =
      KEPT
          + """
      SELECT tgrelid, (SELECT prosrc ~* $$\\m(conflict|merge|where|perform|call|execute)\\M$$ FROM pg_proc WHERE oid = tgfoid)
      FROM pg_trigger t WHERE NOT tgisinternal AND tgenabled <> 'D'
        AND tgrelid = ANY (ARRAY(SELECT relation FROM pg_locks
          WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'))
        AND (SELECT probin ~ 'temporal_tables|periods' OR code ~* $$\\m(xmin\\M|txid_current|pg_current_xact_id)$$
            OR code ~* $$%1$s$$ AND (code ~* $$on\\s+conflict|%2$s(%1$s|[\\w(]*old\\.)|%1$s\\)*(%2$s|\\s*=)$$
              OR code ~* $$\\m(where|and|or|if)\\s+[\\w.()"]+\\s*=\\s*%1$s|\\mold\\.[\\w"):]+(%2$s|\\s*=\\s*)[a-z_("]$$)
            OR EXISTS (SELECT FROM pg_attribute a JOIN pg_type y ON y.oid = atttypid,
                concat($$\\mold\\."?$$, regexp_replace(attname, $$\\W$$, '.', 'g'), $$\\M"?$$) AS stamp
              WHERE attrelid = tgrelid AND typcategory = 'D' AND atttypid <> 'date'::regtype
                AND regexp_replace(whole, $$(;|\\m(begin|then|else)\\M)\\s*new\\.[\\w"]+\\s*=$$, ';', 'gi')
                  ~* (stamp || $$\\)*(%2$s|\\s*=)|(%2$s|new\\.[\\w")]+\\s*=\\s*)\\(*$$ || stamp COLLATE "C"))
          FROM pg_proc p, concat(prosrc, pg_get_triggerdef(t.oid)) AS whole, regexp_replace(whole,
            $$(old|new)\\.[\\w"]+(%2$s|\\s*=\\s*)(old|new)\\.$$, '', 'gi') AS code
          WHERE p.oid = tgfoid)"""
              .formatted(TIME, DIFFERS);

  /**
   * The errors about an object that is there already, is in use, or is not as it was expected. A
   * temporary table or a cursor may last until the commit. A missing right or table is not meant.
   */
  private static final Pattern ABOUT_AN_OBJECT =
      Pattern.compile("(?!42501|42P01|55P03)(24|2B|34|42|55)...");

  private final Connection connection;
  private final LocalSettings settings;
  private final List<String> statements;
  private final List<Long> tables = new ArrayList<>();
  private boolean areRowByRow = true;
  private long writtenByOthers;
  private Optional<Step> puttingBack = Optional.empty();

  PostgresSideEffects(Connection connection, LocalSettings settings, List<String> statements) {
    this.settings = settings;
    this.statements = statements;
    this.connection = connection;
  }

  @Override
  public void begin() throws SQLException {
    puttingBack = settings.puttingBack(connection, statements);
  }

  @Override
  public void putSettingsBack() throws SQLException {
    PostgresNotifications.of(connection).endUpdate();
    forEachChangedSetting(
        isPutBack -> {
          if (!isPutBack.getBoolean(1)) {
            throw new Entangled(Entangled.By.COMMIT);
          }
        });
  }

  @Override
  public void putSettingsBackIfAllowed() {
    forEachChangedSetting(any -> {});
  }

  @Override
  public Sql.Reply<Boolean> allowSharing(String table) {
    if (!settings.canReadRoutines()) {
      return () -> false;
    }
    Step.RowVisitor keep =
        row -> {
          tables.add(row.getLong(1));
          areRowByRow &= row.getBoolean(2);
        };
    Sql.queue(connection, Step.of(TABLES_AND_WHETHER_ROW_BY_ROW, List.of(table)).eachRow(keep));
    return () -> Sql.onceAnswered(connection, this).get().areRowByRow;
  }

  @Override
  public void writeAlone(Sql.Action writing, LongSupplier rowsWritten) throws SQLException {
    count(all -> writtenByOthers = all - rowsWritten.getAsLong());
    writing.run();
    forEachChangedSetting(
        any -> {
          throw new Entangled(Entangled.By.STATEMENT);
        });
    count(
        all -> {
          if (all - rowsWritten.getAsLong() != writtenByOthers) {
            throw new Entangled(Entangled.By.STATEMENT);
          }
        });
  }

  @Override
  public boolean countsWrites() {
    return true;
  }

  @Override
  public void writeUnwatched(String table, Sql.Action writing, LongSupplier rowsWritten)
      throws SQLException {
    List<Long> byOthers = new ArrayList<>();
    Step counting =
        Step.of(ALL_ROWS_WRITTEN, List.of(table))
            .eachRow(row -> byOthers.add(row.getLong(1) - rowsWritten.getAsLong()));
    Sql.queue(connection, counting);
    writing.run();
    Sql.queue(connection, counting);
    Sql.afterQueued(
        connection,
        () -> {
          if (byOthers.size() != 2 || !byOthers.get(0).equals(byOthers.get(1))) {
            throw Lean.surprise();
          }
        });
  }

  @Override
  public void requireNoVersioning() {
    requireNoVersioningBut(Set.of());
  }

  @Override
  public void writeOnce(String table, Sql.Action writing, LongSupplier rowsWritten)
      throws SQLException {
    Step counting = Step.of(TABLES_AND_ROWS_WRITTEN, List.of(table));
    Set<Long> writtenOnce = new HashSet<>();
    Sql.queue(
        connection,
        counting.eachRow(row -> writtenByOthers = row.getLong(2) - rowsWritten.getAsLong()));
    writing.run();
    Step.RowVisitor compare =
        row -> {
          if (row.getLong(2) - rowsWritten.getAsLong() == writtenByOthers) {
            writtenOnce.add(row.getLong(1));
          }
        };
    Sql.queue(connection, counting.eachRow(compare));
    requireNoVersioningBut(writtenOnce);
  }

  /** Those tables are looked at only once the earlier steps have been answered. */
  private void requireNoVersioningBut(Set<Long> harmless) {
    Step.RowVisitor refuse =
        row -> {
          boolean mayMeetOtherRows = row.getBoolean(2);
          if (mayMeetOtherRows || !harmless.contains(row.getLong(1))) {
            throw new Entangled(Entangled.By.VERSION);
          }
        };
    if (settings.canReadRoutines()) {
      Sql.queue(connection, Step.of(MET_VERSIONING).eachRow(refuse));
    }
  }

  @Override
  public boolean mayBeLeftover(SQLException failure) {
    ServerErrorMessage said = Postgres.serverMessageOf(failure);
    return said != null
        && said.getWhere() != null
        && ABOUT_AN_OBJECT.matcher(String.valueOf(said.getSQLState())).matches();
  }

  @Override
  public boolean awaitCommit() throws SQLException {
    return Sql.text(connection, AWAITS_COMMIT).equals("t");
  }

  @Override
  public void runDeferredTriggers() throws SQLException {
    Sql.await(connection, List.of(Step.of(PostgresAtomicity.RUN_DEFERRED).asDepartments()));
  }

  @Override
  public void requireNoRowsHidden(String table) throws SQLException {
    PolicyDoubt.of(connection).requireNoneHidden(connection, table);
  }

  private void forEachChangedSetting(Step.RowVisitor visitor) {
    puttingBack.ifPresent(step -> Sql.queue(connection, step.eachRow(visitor)));
  }

  private void count(Step.CountCheck check) {
    Step question = Step.of(ROWS_WRITTEN, List.of(Longs.toArray(tables)));
    Sql.queue(connection, question.eachRow(row -> check.check(row.getLong(1))));
  }
}
