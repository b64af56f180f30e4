package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MariaDB's stored code runs only if it cannot cut a value unseen, or is vouched for. */
class CuttingCodeTest extends OnEachServer {
  private static final String CALL = "statements: {write: 'CALL p(:value.dose)'}";
  private static final String STORE = "INSERT INTO t VALUES (n)";
  private static final Write TOO_LARGE = write("a", 1, 0, json("{'dose':500}"));

  CuttingCodeTest() {
    super(Server.MARIADB);
  }

  @BeforeEach
  void createTables() {
    server.execute("CREATE TABLE t (dose tinyint)", "CREATE TABLE log (id int PRIMARY KEY, n int)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "NO_ENGINE_SUBSTITUTION | INSERT INTO t VALUES (n) | was not made in a strict",
        "TRADITIONAL | INSERT IGNORE INTO t VALUES (n) | has the word IGNORE",
        "TRADITIONAL | SET STATEMENT sql_mode = '' FOR INSERT INTO t VALUES (n) | has the word sql_mode",
        "TRADITIONAL | EXECUTE IMMEDIATE CONCAT('INSERT IG', 'NORE INTO t VALUES (?)') USING n | has the word EXECUTE",
        "TRADITIONAL | INSERT INTO t SELECT d FROM JSON_TABLE(n, '$' COLUMNS (d tinyint PATH '$')) j | has the word JSON_TABLE",
        "TRADITIONAL | SET @n = CAST(CONCAT('2,', n) AS SIGNED); INSERT INTO t VALUES (@n) | has the word @n",
        "TRADITIONAL | SELECT n INTO@`n`; INSERT INTO t VALUES (@`n`) | has the word @",
        "TRADITIONAL | DECLARE c CURSOR FOR SELECT n; OPEN c; FETCH c INTO n; INSERT INTO t VALUES (n) | has the word CURSOR",
        "TRADITIONAL | FOR it IN (SELECT n AS m) DO INSERT INTO t VALUES (it.m); END FOR | has the word FOR",
        "TRADITIONAL | SELECT sum(CAST(CONCAT('2,', n) AS SIGNED)) INTO n; INSERT INTO t VALUES (n) | has SELECT ... INTO"
      })
  void updatesAreKeptUntilTheCodeIsStrict(String mode, String body, String why) {
    server.execute("SET sql_mode = " + mode, procedure("q", body));
    server.execute(procedure("p", "CALL q(n)"));
    Target target = connect("{" + CALL + "}");

    assertThat(problemsOf(target)).contains("q " + why, "\"trusted_code\": [\"q\"]");
    for (int time = 0; time < 3; time++) {
      assertThatThrownBy(() -> offer(target, TOO_LARGE)).hasMessageContaining("trusted_code");
    }

    server.execute(procedure("q", STORE));
    assertThat(verdicts(target, TOO_LARGE)).containsExactly(REJECTED);
    assertThat(server.query("SELECT dose FROM t")).isEmpty();
  }

  /** The refusal of SELECT ... INTO names this as the way out. */
  @ParameterizedTest
  @ValueSource(strings = {"sum(%s) FROM log", "m FROM (SELECT DISTINCT %s AS m FROM log) AS q"})
  void whatAQueryCutsOnItsWayToAnAssignmentIsRejected(String query) {
    String cut = query.formatted("CAST(CONCAT(id, ',5') AS SIGNED)");
    server.execute(
        "INSERT INTO log VALUES (2, 2)",
        procedure("p", "SET n = (SELECT %s); INSERT INTO t VALUES (n)".formatted(cut)));

    assertThat(verdicts(connect("{" + CALL + "}"), TOO_LARGE)).containsExactly(REJECTED);
  }

  @Test
  void ordinaryCodeNeedsNoTrust() {
    server.execute(
        procedure(
            "p",
            """
            DECLARE other int; DECLARE EXIT HANDLER FOR 1205 RESIGNAL;
            SET other = (SELECT count(*) FROM log WHERE id IN (1, 2) FOR UPDATE);
            IF SUBSTRING_INDEX(USER(), '@', 1) <> @@hostname THEN INSERT INTO t VALUES (n); END IF"""),
        "CREATE TRIGGER copy AFTER INSERT ON t FOR EACH ROW INSERT INTO log VALUES (1, NEW.dose)");
    Target target = connect("{" + CALL + "}");

    assertThat(problemsOf(target)).isEmpty();
    assertThat(verdicts(target, write("a", 1, 0, json("{'dose':5}")))).containsExactly(APPLIED);
  }

  @Test
  void aLaxTriggerIsNoticedAsSoonAsItIsMade() {
    Target target = connect("{columns: {table: log, key_column: id, fields: {n: dose}}}");
    assertThat(verdicts(target, write("1", 1, 0, "{}"))).containsExactly(APPLIED);
    server.execute(
        "SET sql_mode = ''",
        "CREATE TRIGGER copy AFTER UPDATE ON log FOR EACH ROW INSERT INTO t VALUES (NEW.n)");

    assertThatThrownBy(() -> offer(target, write("1", 2, 1, json("{'dose':500}"))))
        .hasMessageContaining("copy was not made in a strict");
  }

  @Test
  void codeThatCannotBeSeenThroughRunsOnceItIsTrusted() throws SQLException {
    server.executeAsAdmin(
        procedure("p", STORE),
        "CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW SET NEW.dose = NEW.dose");
    Target both = connect("{trusted_code: [p, 'hospital.fire'], " + CALL + "}");

    assertThat(problemsOf(connect("{" + CALL + "}"))).contains("p cannot be read");
    assertThat(problemsOf(connect("{trusted_code: [p], statements: {write: 'DELETE FROM t'}}")))
        .contains("fire has another account's rights", "[\"p\", \"fire\"]");
    assertThat(problemsOf(both)).isEmpty();
    assertThat(verdicts(both, write("a", 1, 0, json("{'dose':5}")))).containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"STR_TO_DATE(:value.born, '%Y-%m-%d')", "CAST(:value.born AS DATE)"})
  void aCompoundStatementMayTestADateButNotStoreABadOne(String date) {
    server.execute("CREATE TABLE births (day date, remark text)");
    String sql =
        "IF :value.tests AND %1$s IS NULL THEN INSERT INTO births (remark) VALUES (:value.born); ELSE INSERT INTO births (day) VALUES (%1$s); DELETE FROM log; END IF";
    Target target = connect("{statements: {write: \"%s\"}}".formatted(sql.formatted(date)));

    assertThat(
            verdicts(
                target,
                write("a", 1, 0, json("{'tests':true,'born':'unknown'}")),
                write("b", 1, 0, json("{'tests':false,'born':'unknown'}"))))
        .containsExactly(APPLIED, REJECTED);
    assertThat(server.query("SELECT remark FROM births")).containsExactly("unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET @n = %s; INSERT INTO t VALUES (@n)",
        "FOR it IN (SELECT %s AS n) DO INSERT INTO t VALUES (it.n); END FOR",
        "DECLARE n int; SELECT m INTO n FROM (SELECT %s AS m UNION SELECT 9 LIMIT 1) AS q; " + STORE
      })
  void aCompoundStatementKeepsNoCutValueInAVariable(String body) {
    String sql = body.formatted("CAST(:value.dose AS SIGNED)");
    Target target = connect("{statements: {write: 'BEGIN NOT ATOMIC %s; END'}}".formatted(sql));

    assertThat(verdicts(target, write("a", 1, 0, json("{'dose':'2,5'}"))))
        .containsExactly(REJECTED);
  }

  private static String procedure(String name, String body) {
    return "CREATE OR REPLACE PROCEDURE %s(n int) SQL SECURITY INVOKER BEGIN %s; DELETE FROM log; END"
        .formatted(name, body);
  }
}
