package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a server would change or leave out in a department's SQL, without any error. */
class SilentChangesTest {
  private static final String READING =
      """
      {statements: {write: 'DELETE FROM t WHERE id = :entity', read: "%s",
        keys: 'SELECT id FROM t WHERE id > :after ORDER BY id LIMIT :limit'}}""";

  @Nested
  class OnPostgres extends OnEachServer {
    OnPostgres() {
      super(Server.POSTGRES);
    }

    @ParameterizedTest
    @ValueSource(
        strings = {
          "UPDATE t SET due = 1 WHERE id = :entity",
          "SELECT pg_notify(id, id) FROM t WHERE id = :entity FOR UPDATE"
        })
    void anEventThatAPolicyKeepsFromTheMappedRowIsRejected(String sql) {
      server.execute("CREATE TABLE t (id text PRIMARY KEY, n int, due int)");
      Target target =
          connect(
              "{columns: {table: t, key_column: id, fields: {n: ''}}, events: {e: '%s'}}"
                  .formatted(sql));
      assertThat(verdicts(target, write("a", 1, 0, "1"))).containsExactly(APPLIED);
      server.execute(
          "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "CREATE POLICY shown ON t FOR SELECT USING (true)");
      Write.Builder event =
          write("a", 2, 1).toBuilder().clearValue().setKind(Write.Kind.TOKEN_ONLY);
      event.addEventsBuilder().setType("e").setValue(ByteString.copyFromUtf8("1"));

      assertThat(verdicts(target, event.build())).containsExactly(REJECTED);
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        value = {
          "(SELECT a > b FROM (VALUES (:value.a, :value.b)) AS v(a, b)) | true",
          "(SELECT a > COALESCE(x, b) FROM (SELECT :value.a, :value.x, :value.b) AS v(a, x, b)) | true",
          "(SELECT a > COALESCE(x, y, b) OR lower(z) = z FROM (SELECT :value.a, :value.x, :value.y, :value.z, :value.b) AS v(a, x, y, z, b)) | true",
          "(SELECT concat(a > COALESCE(x, b), COALESCE(y, $$007$$)) FROM (SELECT :value.a, :value.x, :value.y, :value.b) AS v(a, x, y, b)) | t007",
          ":value.a > 10 | true",
          "(:value.a) > 10::smallint | true",
          "10::bigint < :value.a | true",
          ":value.a NOT BETWEEN 9 AND 10 | true",
          "3 BETWEEN :value.b AND :value.a | true",
          ":value.b IN (2, 3) | false",
          "3 = :value.b | false",
          "':value.a || :value.b' | 10.22.5",
          "jsonb_build_object(2.5, 7) ->> :value.b | 7",
          "round(:value.b) | 3",
          "abs(:value.c) | 9007199254740993"
        })
    void aNumberIsNeitherTextNorAFloat(String expression, String expected) {
      server.execute("CREATE TABLE t (it text)");

      offer(
          connect("{statements: {write: 'INSERT INTO t VALUES (%s)'}}".formatted(expression)),
          write("a", 1, 0, json("{'a':10.2,'b':2.5,'c':-9007199254740993}")));

      assertThat(server.query("SELECT it FROM t")).containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
        strings = {"$$[1, 2, 3]$$::jsonb - :value.n", "substring($$E11.9$$ FROM :value.n)"})
    void aNumberThatMayBeAPositionOrANameIsRejected(String expression) {
      server.execute("CREATE TABLE t (it text)");
      Target target =
          connect("{statements: {write: 'INSERT INTO t VALUES (%s)'}}".formatted(expression));

      assertThat(
              verdicts(
                  target, write("a", 1, 0, json("{'n':2}")), write("b", 1, 0, json("{'n':'2'}"))))
          .containsExactly(REJECTED, APPLIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COALESCE(:value.dose, 0)", "10 - :value.dose", ":value.dose * 2"})
    void aFractionIsNotRoundedOnItsWayToAnInteger(String expression) {
      server.execute("CREATE TABLE t (dose int)");
      Target target =
          connect("{statements: {write: 'INSERT INTO t VALUES (%s)'}}".formatted(expression));

      assertThat(verdicts(target, write("a", 1, 0, json("{'dose':0.4}"))))
          .containsExactly(REJECTED);
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        value = {
          "INSERT INTO t (it) VALUES (%s * 100) | true",
          "INSERT INTO t (it) VALUES (COALESCE(%s, 0)) | true",
          "UPDATE t SET n = n - %s | true",
          "UPDATE t SET it = %s / 2 WHERE n = :token + 1 | true",
          "SELECT CASE WHEN true THEN %s ELSE 0 END | true",
          "INSERT INTO t (it) VALUES (%s * 100.0) | false",
          "INSERT INTO t VALUES (%s, %<s > 38) | false",
          "UPDATE t SET n = %s WHERE n = %<s | false",
          "SELECT make_interval(0, %s) | false"
        })
    void aCheckAsksForTheTypeOfANumberThatIsTakenForAnInteger(String sql, boolean asks) {
      server.execute("CREATE TABLE t (n int, it text)");
      String options = "{events: {e: '%s'}}".formatted(sql);

      assertThat(problemsOf(connect(options.formatted(":value.it"))))
          .matches(asks ? ".*Write :value.it::int if it is always whole.*" : "");
      assertThat(problemsOf(connect(options.formatted(":value.it::int")))).isEmpty();
    }

    @Test
    void aProcedureWithSeveralFormsGetsANumberInThatForNumbers() {
      server.execute("CREATE TABLE t (it text)");
      for (String form : List.of("p(it numeric)", "p(it text)", "q(it text)")) {
        server.execute(
            "CREATE PROCEDURE %s LANGUAGE sql AS $$ INSERT INTO t VALUES (pg_typeof(it) || ' ' || it) $$"
                .formatted(form));
      }

      offer(
          connect("{statements: {write: 'CALL p(:value.it)'}}"),
          write("a", 1, 0, json("{'it':10.2}")),
          write("b", 1, 0, json("{'it':'007'}")));
      offer(
          connect("{statements: {write: 'CALL q(:value.it)'}}"),
          write("c", 1, 0, json("{'it':1e3}")));

      assertThat(server.query("SELECT it FROM t"))
          .containsExactlyInAnyOrder("numeric 10.2", "text 007", "text 1e3");
    }

    @Test
    void aKeyIsListedWithoutItsPadding() {
      server.execute("CREATE TABLE t (id char(9))", "INSERT INTO t VALUES ('a'), ('b')");
      Target target = connect(READING.formatted("SELECT 1 FROM t WHERE id = :entity"));
      offer(target);

      assertThat(target.ownKeys("", 9).join()).containsExactly("a", "b");
    }
  }

  @Nested
  class OnMariaDb extends OnEachServer {
    OnMariaDb() {
      super(Server.MARIADB);
    }

    @ParameterizedTest
    @ValueSource(
        strings = {
          "INSERT IGNORE INTO t VALUES (:value.dose)",
          "INSERT IGNORE INTO t VALUES (LENGTH(CONVERT(IF(:value.dose > 9, 'Ł', 'L') USING latin1)))",
          "INSERT INTO t SELECT n FROM JSON_TABLE(:value, '$' COLUMNS (n tinyint PATH '$.dose')) AS j"
        })
    void aStrictServerCutsNoValueEither(String sql) {
      server.execute("CREATE TABLE t (dose tinyint)");
      Target target = connect("{statements: {write: \"%s\"}}".formatted(sql));

      assertThat(
              verdicts(
                  target,
                  write("a", 1, 0, json("{'dose':500}")),
                  write("b", 1, 0, json("{'dose':5}"))))
          .containsExactly(REJECTED, APPLIED);
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        value = {
          "NO_ENGINE_SUBSTITUTION | BEGIN NOT ATOMIC INSERT INTO t VALUES (1, :value.dose); DELETE FROM t WHERE id = 0; END",
          "ORACLE | BEGIN NOT ATOMIC INSERT INTO t VALUES (1, :value.dose); DELETE FROM t WHERE id = 0; END; -- done",
          "STRICT_ALL_TABLES | IF TRUE THEN INSERT IGNORE INTO t VALUES (1, :value.dose + 0.001); DELETE FROM t WHERE id = 0; END IF",
          "STRICT_ALL_TABLES | INSERT IGNORE INTO t SELECT 1, IF(seq = 99, :value.dose, 5) FROM seq_1_to_99"
        })
    void noLaterStatementOrEarlierWarningHidesACut(String mode, String sql) {
      server.execute("CREATE TABLE t (id int PRIMARY KEY, dose decimal(3,1))");
      String url = server.process().url() + "&sessionVariables=sql_mode=" + mode;
      Target target = connect(url, "{statements: {write: \"%s\"}}".formatted(sql));

      assertThat(verdicts(target, write("a", 1, 0, json("{'dose':500}"))))
          .containsExactly(REJECTED);
      assertThat(verdicts(target, write("b", 1, 0, json("{'dose':5}")))).containsExactly(APPLIED);
      assertThat(server.query("SELECT dose FROM t")).containsExactly("5.0");
    }

    @Test
    void aReadThatCutsAValueOrItsKeyGivesNoPart() {
      server.execute(
          "CREATE TABLE t (id int, dose text)", "INSERT INTO t VALUES (1, '2,5'), (2, '3')");
      Target target =
          connect(READING.formatted("SELECT CAST(dose AS SIGNED) FROM t WHERE id = :entity"));
      offer(target);

      assertThat(target.read(List.of("1", "2", "2b", "ward/7", "x".repeat(400)), true).join())
          .extracting(it -> it.getUnfit().isEmpty() ? it.getValue().toStringUtf8() : "unfit")
          .containsExactly("unfit", "3", "unfit", "", "");
      assertThat(target.ownKeys("", 9).join()).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(
        strings = {
          "WITH v (n, it) AS (VALUES (1, :value.a), (2, :value.b)) SELECT * FROM v",
          "SELECT * FROM (VALUES (1, (SELECT :value.a)), /* ) */ (2, :value.b) ORDER BY 1) AS v",
          "SELECT 1, '' FROM DUAL WHERE FALSE UNION ALL VALUES (1, :value.a), (2, :value.b)",
          "SELECT 1, '' FROM DUAL WHERE FALSE UNION VALUES (GREATEST(1, LENGTH(:entity)), :value.a), (2, :value.b)",
          "VALUES (1, :value.a), (2, ''), (2, NULL) ON DUPLICATE KEY UPDATE it = COALESCE(VALUES(it), (:value.b))"
        })
    void aParameterInAListOfValuesArrivesWhole(String rows) {
      server.execute("CREATE TABLE t (n int PRIMARY KEY, it text)");

      offer(
          connect("{statements: {write: \"INSERT INTO t %s\"}}".formatted(rows)),
          write("a", 1, 0, json("{'a':'120','b':80.5}")));

      assertThat(server.query("SELECT it FROM t ORDER BY n")).containsExactly("120", "80.5");
    }

    @ParameterizedTest
    @ValueSource(
        strings = {
          "JSON_OBJECT('urgent', :value.flag, 'at', :value.at)",
          "json_array(:value.flag, COALESCE(:value.flag, FALSE), :value.flag + 1, :value.flag IS NULL)",
          "JSON_SET('{}', '$.a', :value.flag)",
          "CONCAT(:value.flag, 'TIME(?)', :value.at)",
          "TIMESTAMP(:value.at)",
          "time /* ( */ ( :value.at )",
          "TIMESTAMP(:value.at, '1:00:00')",
          "TIMESTAMP(DATE(:value.at))",
          "MICROSECOND(TIMESTAMP(DATE_ADD(:value.at, INTERVAL 1 HOUR)))",
          "MICROSECOND(TIME((SELECT :value.at)))",
          "TIME(DATE_FORMAT(:value.at, '%H:%i'))",
          "TIME((SELECT CAST('10:00' AS TIME) FROM DUAL WHERE :value.at > ''))",
          "MICROSECOND(TIME(TIMESTAMP(COALESCE(:value.at, '2020-01-01'))))",
          "JSON_ARRAY(TIME(:value.at), :value.flag, TIMESTAMP(:value.at))"
        })
    void aParameterMeansWhatItsLiteralMeans(String expression) {
      server.execute("CREATE TABLE t (id int, it text)", "CREATE TABLE by_hand LIKE t");
      List<String> flags = List.of("true", "false", "null", "1", "true");
      List<String> fractions = List.of("", ".25", ".123456", ".5", "");
      Write[] writes = new Write[flags.size()];
      for (int i = 0; i < writes.length; i++) {
        String at = "'2027-01-01 10:00:00%s'".formatted(fractions.get(i));
        writes[i] = write("" + i, 1, 0, json("{'flag':%s,'at':%s}".formatted(flags.get(i), at)));
        String literal = expression.replace(":value.flag", flags.get(i)).replace(":value.at", at);
        server.execute("INSERT INTO by_hand VALUES (%d, %s)".formatted(i, literal));
      }
      List<String> wanted = server.query("SELECT it FROM by_hand ORDER BY id");

      for (String form : List.of("%s", "BEGIN NOT ATOMIC %s; END")) {
        server.execute("DELETE FROM t");
        String sql = form.formatted("INSERT INTO t VALUES (:entity, %s)".formatted(expression));
        String options = "{fence_table: f%d, statements: {write: \"%s\"}}";
        offer(connect(options.formatted(form.length(), sql)), writes);

        assertThat(server.query("SELECT it FROM t ORDER BY id")).isEqualTo(wanted);
      }
    }

    @Test
    void aProcedureMayBeCalledTimeAndChangeItsArgument() {
      server.execute(
          "CREATE TABLE t (it text)",
          "CREATE PROCEDURE time(at text) INSERT INTO t VALUES (at)",
          "CREATE PROCEDURE p(INOUT flag bool, more text) INSERT INTO t VALUES (CONCAT_WS('', flag, more))");
      Write write = write("a", 1, 0, json("{'flag':true,'at':'about 1.5'}"));

      offer(connect("{statements: {write: 'CALL time(:value.at)'}}"), write);
      offer(
          connect(
              "{fence_table: other, statements: {write: 'CALL p(:value.flag, JSON_ARRAY(:value.flag))'}}"),
          write("b", 1, 0, "{}"),
          write);

      assertThat(server.query("SELECT it FROM t"))
          .containsExactlyInAnyOrder("about 1.5", "[null]", "1[true]");
    }

    @Test
    void aListOfValuesInAUnionMayHaveSeveralParametersInARow() {
      server.execute("CREATE TABLE t (id text, it text)");

      offer(
          connect(
              "{statements: {write: \"INSERT INTO t SELECT 'x', 'y' UNION VALUES (:entity, :value.a), (:entity, :value.b)\"}}"),
          write("a", 1, 0, json("{'a':'120','b':'80'}")));

      assertThat(server.query("SELECT CONCAT(id, it) FROM t"))
          .containsExactlyInAnyOrder("xy", "a120", "a80");
    }

    @Test
    void aReadFindsItsEntityInAListOfValues() {
      server.execute("CREATE TABLE t (id varchar(9), n int)", "INSERT INTO t VALUES ('ada', 7)");
      Target target =
          connect(
              READING.formatted(
                  "WITH v (id) AS (VALUES (:entity)) SELECT n FROM t NATURAL JOIN v"));
      offer(target);

      assertThat(target.read(List.of("ada"), true).join().get(0).getValue().toStringUtf8())
          .isEqualTo("7");
    }

    @Test
    void aFullPartitionOfHistoryRejectsNothing() {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, n int) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME LIMIT 1 PARTITIONS 2",
          "INSERT INTO t VALUES (1, 0)");
      Target target =
          connect("{statements: {write: 'UPDATE t SET n = :token WHERE id = :entity'}}");

      for (int token = 1; token < 5; token++) {
        assertThat(verdicts(target, write("1", token, token - 1))).containsExactly(APPLIED);
      }
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 30001})
    void aDepartmentsOwnWarningRejectsNothing(int number) {
      Target target =
          connect(
              "{statements: {write: \"IF :token > 0 THEN SIGNAL SQLSTATE '01000' SET MYSQL_ERRNO = %d; END IF\"}}"
                  .formatted(number));

      assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
    }

    @Test
    void aDeletionThatIgnoresALockIsNotApplied() throws SQLException {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY)",
          "CREATE TABLE child (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)",
          "INSERT INTO t VALUES (1)",
          "INSERT INTO child VALUES (1)");
      Target target = connect("{statements: {write: 'DELETE IGNORE FROM t WHERE id = :entity'}}");
      try (Connection clerk = server.process().connectAsAdmin()) {
        clerk.setAutoCommit(false);
        Sql.run(clerk, "SELECT 1 FROM child FOR UPDATE");

        assertThat(verdicts(target, write("1", 1, 0))).doesNotContain(APPLIED);
      }
    }

    @ParameterizedTest
    @ValueSource(
        strings = {
          "{statements: {write: 'CALL outer_one(:entity)'}}",
          "{statements: {write: 'SELECT f(:entity)'}}",
          "{statements: {write: 'INSERT INTO inbox VALUES (:entity, 0)'}}",
          "{statements: {write: \"IF TRUE THEN CALL p(:entity); IF :entity IN (SELECT id FROM t) THEN SIGNAL SQLSTATE '45000'; END IF; END IF\"}}",
          "{columns: {table: inbox, key_column: id, fields: {n: ''}}}"
        })
    void noStoredProgramSkipsALockedRow(String options) throws SQLException {
      String body =
          "DELETE /* all */ QUICK IGNORE FROM t WHERE id = %s; DELETE FROM t WHERE id = 0;";
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, n int)",
          "CREATE TABLE inbox LIKE t",
          "CREATE TABLE child (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)",
          "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)",
          "INSERT INTO child VALUES (1), (2), (3)",
          "CREATE PROCEDURE p(it int) BEGIN %s END".formatted(body.formatted("it")),
          "CREATE PROCEDURE outer_one(it int) CALL p(it)",
          "CREATE FUNCTION f(it int) RETURNS int BEGIN %s RETURN 1; END"
              .formatted(body.formatted("it")),
          "CREATE TRIGGER fire AFTER INSERT ON inbox FOR EACH ROW "
              + "BEGIN %s END".formatted(body.formatted("NEW.id")));
      Target target = connect("{trusted_code: [p, f, fire], " + options.substring(1));
      Write[] writes = {write("1", 1, 0, "7"), write("2", 1, 0, "7"), write("3", 1, 0, "7")};
      try (Connection clerk = server.process().connectAsAdmin()) {
        clerk.setAutoCommit(false);
        Sql.run(clerk, "SELECT 1 FROM child WHERE id = 1 FOR UPDATE");

        // By the second time, a delivery has stopped waiting for locks.
        for (int time = 0; time < 2; time++) {
          assertThat(verdicts(target, writes).get(0)).isNotIn(APPLIED, STALE, REJECTED);
        }
        clerk.rollback();
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> verdicts(target, writes).stream().allMatch(Set.of(APPLIED, STALE)::contains));
      assertThat(server.query("SELECT id FROM child")).isEmpty();
    }

    @Test
    void aTableThatIsVersionedByTransactionKeepsEachUpdateOfABatch() {
      server.execute(
          """
          CREATE TABLE t (id int PRIMARY KEY, n int, s bigint unsigned AS ROW START INVISIBLE,
            e bigint unsigned AS ROW END INVISIBLE, PERIOD FOR SYSTEM_TIME (s, e)) WITH SYSTEM VERSIONING""");

      offer(
          connect("{columns: {table: t, key_column: id, fields: {n: ''}}}"),
          write("1", 1, 0, "5"),
          write("1", 2, 1, "50"),
          write("1", 3, 2, "10"));

      assertThat(server.query("SELECT n FROM t FOR SYSTEM_TIME ALL ORDER BY s"))
          .containsExactly("5", "50", "10");
    }

    @Test
    void aReadThatGivesNullWithAWarningIsNoAbsence() {
      server.execute("CREATE TABLE t (id varchar(9), more text)", "INSERT INTO t VALUES ('a', '')");
      Target target =
          connect(
              READING.formatted("SELECT JSON_MERGE_PATCH(more, '{}') FROM t WHERE id = :entity"));
      offer(target);

      assertThat(target.read(List.of("a"), true).join().get(0).getUnfit()).contains("warning");
    }
  }
}
