package io.fencepost.targets.jdbc;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL shows a table as empty to a snapshot that is older than the table's files. */
@ParameterizedClass
@ValueSource(
    strings = {
      "ALTER TABLE %1$s ADD filler float DEFAULT random(); ALTER TABLE %1$s DROP filler",
      "CREATE TABLE kept AS TABLE %1$s; TRUNCATE %1$s; INSERT INTO %1$s TABLE kept; DROP TABLE kept",
      "CREATE TABLE new (LIKE %1$s INCLUDING ALL); INSERT INTO new TABLE %1$s; DROP TABLE %1$s; ALTER TABLE new RENAME TO %1$s",
      "INSERT INTO spare TABLE %1$s; DROP TABLE %1$s; ALTER TABLE spare RENAME TO %1$s"
    })
class ReplacedTableTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: t, key_column: id, fields: {n: n}}}";
  private static final List<String> ONE = List.of("1");

  private final String replacing;

  ReplacedTableTest(String replacing) {
    super(Server.POSTGRES);
    this.replacing = replacing;
  }

  @BeforeEach
  void createTable() {
    server.execute("CREATE TABLE t (id text PRIMARY KEY, n int)");
  }

  @Test
  void aMappedTableAndItsFenceKeepTheirRows() throws SQLException {
    Target target = filled(MAPPED);

    assertUnmoved("t", () -> target.read(ONE, true));
    assertUnmoved("t", () -> target.page("", 9, true));
    assertUnmoved("t", () -> target.page("", 9, false));
    assertUnmoved("fencepost_fence", () -> target.read(ONE, false));
    assertUnmoved("fencepost_fence", () -> target.highestToken(99));
    server.execute("DELETE FROM fencepost_fence");
    assertUnmoved("t", target::holdsAnything);
  }

  @Test
  void soDoesTheReadyMadeTable() throws SQLException {
    Target target = filled("{}");

    assertUnmoved("fencepost_parts", () -> target.read(ONE, false));
    assertUnmoved("fencepost_parts", () -> target.page("", 9, true));
    assertUnmoved("fencepost_parts_applied", () -> target.read(ONE, true));
  }

  @Test
  void andWhateverADepartmentsStatementsRead() throws SQLException {
    server.execute(
        "CREATE FUNCTION part(k text) RETURNS json STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT json_build_object('n', n) FROM t WHERE id = k); END $$");
    Target target =
        filled(
            """
            {statements: {write: "INSERT INTO t VALUES (:entity, :value.n)", read: "SELECT part(:entity)",
              keys: "SELECT id FROM t WHERE id > :after ORDER BY id LIMIT :limit"}}""");
    server.execute("INSERT INTO t VALUES ('2', 2)");
    var stranger = write("2", 1, 0, "{\"n\":3}").toBuilder().setFirst(true).build();

    assertUnmoved("t", () -> target.read(ONE, true));
    assertUnmoved("t", () -> target.ownKeys("", 9));
    assertUnmoved("t", () -> target.apply(List.of(stranger)));
  }

  private Target filled(String options) {
    Target target = connect(options);
    offer(target, write("1", 1, 0, "{\"n\":7}"));
    return target;
  }

  /** The call gives the same answer when it has to wait for the table's replacement. */
  private void assertUnmoved(String table, Supplier<CompletableFuture<?>> call)
      throws SQLException {
    server.execute(
        "DROP TABLE IF EXISTS spare", "CREATE TABLE spare (LIKE " + table + " INCLUDING ALL)");
    assertSameBehind(replacing.formatted(table), call);
  }

  static void assertSameBehind(String sql, Supplier<CompletableFuture<?>> call)
      throws SQLException {
    Object usual = call.get().join();
    try (Connection other = Server.POSTGRES.process().connect()) {
      other.setAutoCommit(false);
      Sql.run(other, sql);
      CompletableFuture<?> answer = call.get();
      while (!answer.isDone()
          && Sql.text(other, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.onSpinWait();
      }
      other.commit();
      assertThat(answer.join()).as(sql).isEqualTo(usual);
    }
  }
}
