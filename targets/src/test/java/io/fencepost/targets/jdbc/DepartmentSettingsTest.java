package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Logins;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.testbed.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A department's SQL means what it means in the department's own sessions. */
@ParameterizedClass
@EnumSource(Server.class)
class DepartmentSettingsTest extends OnEachServer {
  private long token;

  DepartmentSettingsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute("CREATE TABLE seen (token bigint, it text)");
  }

  @AfterEach
  void restoreDefaults() throws SQLException {
    server.executeAsAdmin(
        server.either(
            "ALTER DATABASE hospital RESET ALL",
            "SET GLOBAL sql_mode = DEFAULT, GLOBAL tx_isolation = DEFAULT"));
  }

  @Test
  void nothingButLimitsDiffersFromTheDefaults() {
    String changed =
        server.either(
            "(SELECT string_agg(name, ',') FROM pg_settings WHERE source = 'session' AND setting <> reset_val OR source = 'client')",
            "(SELECT GROUP_CONCAT(LOWER(variable_name)) FROM information_schema.system_variables WHERE REPLACE(session_value, 'IGNORE_SPACE,', '') <> global_value)");
    String expected =
        server.either(
            "jit|random_page_cost|client_min_messages|client_encoding|application_name",
            "max_statement_time|sql_select_limit|max_error_count|autocommit|tx_isolation|session_track.*|(character_set|collation)_(client|connection|results|database)");

    assertThat(valueOf(noting("", changed)).split(","))
        .allSatisfy(name -> assertThat(name).matches(".*_timeout|" + expected));
  }

  @Test
  void aStatementReadsAndPrintsValuesAsTheDatabaseIsSetTo() throws SQLException {
    List<List<String>> samples =
        server.either(
            List.of(
                List.of("extra_float_digits = -12", "pi()::text", "3.14"),
                List.of("bytea_output = escape", "'ab'::bytea::text", "ab"),
                List.of(
                    "IntervalStyle = sql_standard", "date_part('hour', interval '-1 2:00')", "-2"),
                List.of("array_nulls = off", "('{NULL}'::text[])[1]", "NULL"),
                List.of("xmloption = document", "xml_is_well_formed('a')", "false"),
                List.of("DateStyle = German", "date '1/4/1990'", "01.04.1990")),
            List.of(
                List.of("sql_mode = ''", "@@sql_mode", "IGNORE_SPACE"),
                List.of("sql_mode = DEFAULT", "CAST (1 AS CHAR)", "1"),
                List.of(
                    "sql_mode = 'PAD_CHAR_TO_FULL_LENGTH'",
                    "@@sql_mode",
                    "IGNORE_SPACE,PAD_CHAR_TO_FULL_LENGTH")));
    for (List<String> sample : samples) {
      setDefault(sample.get(0));
      assertThat(valueOf(noting("", sample.get(1)))).as(sample.get(0)).isEqualTo(sample.get(2));
    }
  }

  @Test
  void aStatementIsAlsoParsedInTheDepartmentsMode() {
    if (server == Server.MARIADB) {
      assertThat(valueOf(noting("&sessionVariables=sql_mode=EMPTY_STRING_IS_NULL", "'' IS NULL")))
          .isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CASE WHEN :value.high > :value.low THEN 'yes' END                  | yes
          CASE WHEN :value.nine BETWEEN :value.low AND :value.ten THEN 'yes' END | yes
          CASE WHEN :value.nine < '10' AND :token < :value.ten THEN 'yes' END | yes
          CASE :value.nine WHEN :value.same THEN 'yes' END                   | yes
          GREATEST(:value.nine, :value.ten)                                  | 10
          CASE WHEN LOWER('9') = :value.nine THEN LOWER(:value.low) END | 5.1
          COALESCE(:value.low, 'none')                                       | 5.1
          COALESCE(:value.code, :value.nine)                                 | 007
          (SELECT 'yes' FROM (SELECT :value.high AS a, :value.low AS b) AS g WHERE a > b AND LOWER('9') = :value.nine) | yes
          :value.round                                                       | 1e3
          """)
  void aNumberCountsAsOneWhereverItCan(String expression, String expected) {
    String part =
        json("{'high':10.2,'low':5.1,'nine':9,'ten':10,'code':'007','same':9.0,'round':1e3}");

    offer(noting("", expression), write("a", 2, 0, part));

    assertThat(server.query("SELECT it FROM seen")).containsExactly(expected);
  }

  @Test
  void aRightToReadEachColumnIsEnough() {
    if (server == Server.POSTGRES) {
      Target target = connect("{}");
      offer(target, write("a", 1, 0));
      server.execute(
          "REVOKE SELECT ON fencepost_parts FROM CURRENT_USER",
          "GRANT SELECT (entity, token, value) ON fencepost_parts TO CURRENT_USER");

      assertThat(verdicts(target, write("a", 2, 1))).containsExactly(APPLIED);
      assertThat(target.check().join().toString()).contains("may be read and written");
    }
  }

  @Test
  void aModeThatIsNotStrictFillsAColumnButCutsNoValue() throws SQLException {
    if (server == Server.MARIADB) {
      setDefault("sql_mode = ''");
      server.execute("CREATE TABLE doses (mg tinyint, note text NOT NULL)");
      Target target = connect("{statements: {write: 'INSERT INTO doses (mg) VALUES (:token)'}}");

      assertThat(verdicts(target, write("a", 5, 0), write("b", 500, 0), write("c", 6, 0)))
          .containsExactly(APPLIED, Answer.Verdict.REJECTED, APPLIED);
      assertThat(server.query("SELECT mg FROM doses")).containsExactly("5", "6");
    }
  }

  @Test
  void norDoesItConvertAValueToAnother() throws SQLException {
    if (server == Server.MARIADB) {
      setDefault("sql_mode = ''");
      server.execute("CREATE TABLE doses (mg decimal(6, 2))");
      Target target =
          connect(
              "{statements: {write: 'INSERT INTO doses VALUES (CAST(:entity AS DECIMAL(6, 2)))'}}");

      assertThat(verdicts(target, write("2.5", 1, 0), write("2,5", 2, 0)))
          .containsExactly(APPLIED, Answer.Verdict.REJECTED);
      assertThat(server.query("SELECT mg FROM doses")).containsExactly("2.50");
    }
  }

  @Test
  void aTriggerAndAReadHaveTheDepartmentsStyleToo() throws SQLException {
    if (server == Server.POSTGRES) {
      setDefault("IntervalStyle = iso_8601");
      server.execute("CREATE TABLE t (id text PRIMARY KEY, v interval)");
      addTrigger("t", "INSERT INTO seen VALUES (1, NEW.v)");
      offer(
          connect("{columns: {table: t, key_column: id, fields: {v: v}}}"),
          write("a", 1, 0, json("{'v':'08:00:00'}")));
      Target reader =
          connect(
              "{statements: {write: 'SELECT 1', read: 'SELECT to_json(v) FROM t WHERE id = :entity', keys: 'SELECT id FROM t WHERE id > :after ORDER BY id LIMIT :limit'}}");

      assertThat(server.query("SELECT it FROM seen")).containsExactly("PT8H");
      assertThat(reader.read(List.of("a"), true).join().get(0).getValue().toStringUtf8())
          .contains("PT8H");
    }
  }

  @Test
  void zeroDrawsTheNextNumber() {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE charges (id SERIAL, token bigint)");
      Target target = connect("{statements: {write: 'REPLACE INTO charges VALUES (0, :token)'}}");

      offer(target, write("a", 1, 0), write("b", 2, 0));

      assertThat(server.query("SELECT id FROM charges")).containsExactly("1", "2");
    }
  }

  @Test
  void theUrlMustSayWhatRowCountCounts() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE t AS SELECT 1 AS n",
          "CREATE FUNCTION touch() RETURNS int BEGIN UPDATE t SET n = n; RETURN ROW_COUNT(); END");
      Target changed = noting("&useAffectedRows=true", "touch()");

      assertThat(problemsOf(noting("", "touch()"))).contains("useAffectedRows");
      assertThat(problemsOf(changed)).isEmpty();
      assertThat(valueOf(changed)).isEqualTo("0");
      assertThat(valueOf(noting("&useAffectedRows=false", "touch()"))).isEqualTo("1");
    }
  }

  @Test
  void theZoneIsTheServersOrTheUrlsWithAndWithoutTls(@TempDir Path folder) throws Exception {
    if (server == Server.POSTGRES) {
      Path issued = new Authority().issue(folder, "node");
      List<String> settings =
          List.of(
              "ssl_cert_file = '%s'".formatted(givenToServer(issued.resolve("certificate.pem"))),
              "ssl_key_file = '%s'".formatted(givenToServer(issued.resolve("key.pem"))),
              "ssl = on",
              "timezone = 'Europe/Oslo'");
      String zone = "current_setting('TimeZone')";
      String verified = "&sslmode=verify-full&sslrootcert=";
      try {
        alterSystem(settings.stream().map(it -> "SET " + it).toList(), "on");

        assertThat(valueOf(noting("&sslmode=disable", zone))).isEqualTo("Europe/Oslo");
        assertThat(valueOf(noting(verified + issued.resolve("ca.pem"), zone)))
            .isEqualTo("Europe/Oslo");
        assertThat(valueOf(noting("&loginTimeout=60&options=-ctimezone=Asia/Tokyo", zone)))
            .isEqualTo("Asia/Tokyo");
        Path stranger = new Authority().issue(folder.resolve("other"), "node");
        assertThat(problemsOf(noting(verified + stranger.resolve("ca.pem"), zone)))
            .contains("SSL error");
      } finally {
        alterSystem(
            settings.stream().map(it -> "RESET " + it.replaceFirst(" .*", "")).toList(), "off");
      }
    }
  }

  @Test
  void aDefaultThatIsChangedReachesATargetThatIsConnectedAlready() throws SQLException {
    Target target =
        noting("", server.either("current_setting('transaction_isolation')", "@@tx_isolation"));
    assertThat(valueOf(target)).isNotEqualToIgnoringCase("serializable");

    setIsolation("serializable");

    await().forever().until(() -> valueOf(target).equalsIgnoreCase("serializable"));
  }

  /** MariaDB's REPEATABLE READ keeps a read safe only if that locks its row. */
  @ParameterizedTest
  @ValueSource(strings = {"serializable", "repeatable read"})
  void aProcedureThatReliesOnTheIsolationLosesNoUpdate(String level) throws SQLException {
    setIsolation(level);
    server.execute("CREATE TABLE stock (doses int)", "INSERT INTO stock VALUES (100)");
    String lock =
        server == Server.MARIADB && !level.equals("serializable")
            ? "SELECT 0 INTO n FROM stock FOR UPDATE;"
            : "";

    race(lock + "SELECT doses INTO n FROM stock; UPDATE stock SET doses = n - 1;");

    assertThat(server.query("SELECT doses FROM stock")).containsExactly("98");
  }

  @Test
  void aProcedureThatFindsABedFreeIsAloneInTakingIt() throws SQLException {
    setIsolation(server.either("serializable", "repeatable read"));
    server.execute(
        "CREATE TABLE beds (bed int)",
        "CREATE TABLE ward (asked int)",
        "INSERT INTO ward VALUES (0)");
    createProcedure(
        "SELECT count(*) INTO n FROM beds %s; UPDATE ward SET asked = 1; IF n = 0 THEN INSERT INTO beds VALUES (7); END IF;"
            .formatted(server.either("", "FOR UPDATE")));
    try (Connection counter = server.process().connect()) {
      counter.setAutoCommit(false);
      Sql.run(counter, "UPDATE ward SET asked = 2");
      whileADeliveryWaits(
          () -> {
            try {
              Sql.run(counter, "CALL work()");
              counter.commit();
            } catch (SQLException deadlock) {
              assertThat(deadlock.getSQLState()).startsWith("40");
              counter.rollback();
            }
          });
    }

    assertThat(server.query("SELECT bed FROM beds")).containsExactly("7");
  }

  @Test
  void aSnapshotFromBeforeAPauseCannotHoldTheStamp() throws SQLException {
    if (server == Server.POSTGRES) {
      Dialect dialect = server.dialect(server.process().url());
      StampTable.Shape stamp = dialect.stampTable("f");
      server.execute(stamp.definition(), "INSERT INTO f_owner VALUES (-1, 7)");
      Session session =
          new Logins(dialect, JdbcOptions.getDefaultInstance(), Ticker.systemTicker()).next();
      try (Connection delivery = Transactions.on(session, state -> session.cut())) {
        Transactions.of(delivery).isolateAtLeastAs(Session.Isolation.SNAPSHOT);
        Sql.run(delivery, "SELECT 1");
        server.execute(
            "BEGIN; %s; INSERT INTO f_owner VALUES (-3, 1); COMMIT".formatted(stamp.lockAlone()));

        assertThatThrownBy(() -> Sql.run(delivery, stamp.lockShared()))
            .hasMessageContaining("could not serialize");
      }
    }
  }

  private void race(String body) throws SQLException {
    createProcedure(body);
    try (Connection counter = server.process().connect()) {
      counter.setAutoCommit(false);
      Sql.run(counter, "CALL work()");
      whileADeliveryWaits(counter::commit);
    }
  }

  /** The update is offered again, as by a courier, if its wait times out. */
  private void whileADeliveryWaits(Sql.Action action) throws SQLException {
    Target target =
        connect(
            "{statements: {write: 'CALL work()'}%s}"
                .formatted(server.either("", ", trusted_code: ['work']")));
    var delivered =
        CompletableFuture.runAsync(
            () ->
                await()
                    .forever()
                    .until(
                        () -> !verdicts(target, write("a", 1, 0)).contains(Answer.Verdict.FAILED)),
            DatabaseCalls::inBackground);
    String waiters =
        server.either(
            "SELECT count(*) FROM pg_locks WHERE NOT granted",
            "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'innodb_row_lock_current_waits'");
    await().forever().until(() -> delivered.isDone() || !server.query(waiters).contains("0"));
    action.run();
    delivered.join();
  }

  private void createProcedure(String body) {
    server.execute(
        server
            .either(
                "CREATE PROCEDURE work() LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN %s END $$",
                "CREATE PROCEDURE work() BEGIN DECLARE n int; %s END")
            .formatted(body));
  }

  private void setIsolation(String level) throws SQLException {
    setDefault(
        server
            .either("default_transaction_isolation = '%s'", "TRANSACTION ISOLATION LEVEL %s")
            .formatted(level));
  }

  private void setDefault(String setting) throws SQLException {
    server.executeAsAdmin(server.either("ALTER DATABASE hospital SET ", "SET GLOBAL ") + setting);
  }

  private void alterSystem(List<String> changes, String sslAfterwards) throws SQLException {
    server.executeAsAdmin(changes.stream().map(it -> "ALTER SYSTEM " + it).toArray(String[]::new));
    server.executeAsAdmin("SELECT pg_reload_conf()");
    await()
        .forever()
        .ignoreExceptions()
        .until(() -> server.query("SHOW ssl").contains(sslAfterwards));
  }

  private Path givenToServer(Path file) throws SQLException, IOException {
    try (Connection admin = server.process().connectAsAdmin()) {
      Path data = Path.of(Sql.text(admin, "SHOW data_directory"));
      Path copy =
          Files.copy(file, data.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------"));
      return Files.setOwner(copy, Files.getOwner(data));
    }
  }

  private Target noting(String parameters, String expression) {
    return connect(
        server.process().url() + parameters,
        "{statements: {write: \"INSERT INTO seen VALUES (:token, %s)\"}}".formatted(expression));
  }

  private String valueOf(Target noting) {
    token++;
    assertThat(verdicts(noting, write("a", token, token - 1))).containsExactly(APPLIED);
    return server.query("SELECT it FROM seen WHERE token = ?", token).get(0);
  }
}
