package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.session.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Behind a real pooler, other programs use the same session between any two transactions. */
class PoolerTest extends OnEachServer {
  private static final String SESSION =
      """
      SELECT name || '=' || setting FROM pg_settings
      UNION ALL SELECT statement FROM pg_prepared_statements
      UNION ALL SELECT locktype FROM pg_locks WHERE locktype = 'advisory'
      UNION ALL SELECT relname FROM pg_class WHERE relpersistence = 't'""";

  private Pooler pooler;

  PoolerTest() {
    super(Server.POSTGRES);
  }

  @BeforeEach
  void startPooler(@TempDir Path folder) throws IOException {
    pooler = new Pooler(server.process(), folder);
  }

  @AfterEach
  void stopPooler() {
    pooler.close();
  }

  @Test
  void whatAnotherProgramHasSetChangesNoValue() throws SQLException {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, dose real)", "INSERT INTO t VALUES (1, 1234.5677)");
    Target target =
        connect(pooler.url(), "{columns: {table: t, key_column: id, fields: {dose: dose}}}");
    offer(target);
    setAsAnother("SET extra_float_digits = 0; SET search_path = nowhere");

    assertThat(target.read(List.of("1"), true).join().get(0).getValue().toStringUtf8())
        .isEqualTo(json("{'dose':1234.5677}"));
  }

  @Test
  void aStatementHasTheDatabasesSettingsHoweverOldOrUsedTheSessionIs() throws SQLException {
    server.execute(
        "CREATE TABLE seen (settings text)",
        """
        CREATE PROCEDURE note() LANGUAGE sql AS $$ INSERT INTO seen
          SELECT string_agg(current_setting(name), ' ') FROM unnest('{transaction_isolation,
            TimeZone, xmlbinary, bytea_output, synchronous_commit, ward.name}'::text[]) AS name $$""",
        "ALTER DATABASE hospital SET default_transaction_isolation = serializable",
        "ALTER DATABASE hospital SET timezone = 'Europe/Oslo'",
        "ALTER DATABASE hospital SET bytea_output = escape");
    try {
      server.executeAsAdmin(
          "ALTER DATABASE hospital SET ward.name = 'St Ann''s?'",
          "ALTER DATABASE hospital SET session_preload_libraries = plpgsql");
      setAsAnother(
          "SET default_transaction_isolation = 'repeatable read'; SET timezone = 'Asia/Tokyo';"
              + " SET xmlbinary = hex; SET synchronous_commit = local; SET ward.name = other");

      offer(connect(pooler.url(), "{statements: {write: 'CALL note()'}}"), write("a", 1, 0));

      assertThat(server.query("SELECT settings FROM seen"))
          .containsExactly("serializable Europe/Oslo base64 escape on St Ann's?");
    } finally {
      server.executeAsAdmin("ALTER DATABASE hospital RESET ALL");
    }
  }

  @Test
  void noCodeOfTheDepartmentSeesAnothersOwnSetting() throws SQLException {
    server.execute(
        "CREATE TABLE seen (a text, b text, c text, d text DEFAULT current_setting('app.d', true))",
        "CREATE FUNCTION own(text) RETURNS text LANGUAGE sql AS 'SELECT current_setting($1, true)'",
        "CREATE FUNCTION b() RETURNS text LANGUAGE sql AS $$ SELECT own('App.B') $$",
        "CREATE VIEW v AS SELECT current_setting('app.c', true) AS c",
        "ALTER TABLE seen ADD CHECK (current_setting('app.e', true) <> 'x')");
    setAsAnother("SET app.a = x; SET app.b = x; SET app.c = x; SET app.d = x; SET app.e = x");
    String write = "INSERT INTO seen SELECT own('app.a'), b(), c FROM v";

    offer(
        connect(pooler.url(), "{statements: {write: \"%s\"}}".formatted(write)), write("a", 1, 0));

    assertThat(server.query("SELECT concat(a, b, c, d) FROM seen")).containsExactly("");
  }

  @Test
  void anAccountThatMayNotListTheSettingsStillDelivers() throws SQLException {
    server.executeAsAdmin("REVOKE SELECT ON pg_settings FROM PUBLIC");
    try {
      assertThat(verdicts(connect("{}"), write("a", 1, 0))).containsExactly(APPLIED);
      assertThat(verdicts(connect(pooler.url(), "{}"), write("a", 2, 1))).containsExactly(APPLIED);
    } finally {
      server.executeAsAdmin("GRANT SELECT ON pg_settings TO PUBLIC");
    }
  }

  @Test
  void aLockedRowHoldsUpNoOtherInASessionThatWasReset() throws SQLException {
    Target target = connect(pooler.url(), "{connections: 1}");
    offer(target, write("a", 1, 0), write("b", 1, 0));
    setAsAnother("RESET ALL");
    try (Connection holder = server.process().connect()) {
      holder.setAutoCommit(false);
      Sql.run(holder, "SELECT FROM fencepost_parts WHERE entity = 'a' FOR UPDATE");

      assertThat(verdicts(target, write("a", 2, 1), write("b", 2, 1)))
          .containsExactly(FAILED, APPLIED);
    }
  }

  @Test
  void nothingIsLeftInTheSessionForOthers() throws SQLException {
    server.execute("CREATE TABLE charges (token bigint CHECK (token < 4))");
    String options = "{statements: {write: 'INSERT INTO charges VALUES (:token)'}}";
    try (Connection another = pooler.connect()) {
      // The server lists a language's settings only once it is loaded.
      Sql.run(another, "DO $$ BEGIN END $$");
      List<String> before = Sql.query(another, SESSION, List.of(), row -> row.getString(1));
      Target target =
          closeLater(Targets.connect(Server.database(pooler.url(), options), new Owner(7, 1)));

      assertThat(problemsOf(target)).isEmpty();
      assertThat(verdicts(target, write("a", 1, 0), write("a", 2, 1), write("b", 4, 0)))
          .startsWith(APPLIED, APPLIED);
      target.page("", 10, false).join();

      assertThat(Sql.query(another, SESSION, List.of(), row -> row.getString(1)))
          .containsExactlyInAnyOrderElementsOf(before);
    }
  }

  private void setAsAnother(String sql) throws SQLException {
    try (Connection another = pooler.connect()) {
      Sql.run(another, sql);
    }
  }
}
