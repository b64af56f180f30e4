package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.targets.Target;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * MariaDB mixes up its sessions if a prepared statement meets a default that uses a sequence. That
 * takes a race, so these tests ask the server how each statement came.
 */
class SequenceDefaultsTest extends OnEachServer {
  private static final String MAPPED = "columns: {table: t, key_column: id, fields: {v: v}}";
  private static final String OWN =
      "statements: {write: 'REPLACE INTO t VALUES (:entity, :value.v)', delete: 'DELETE FROM t WHERE id = :entity'}";

  SequenceDefaultsTest() {
    super(Server.MARIADB);
  }

  @BeforeEach
  void createTables() {
    server.execute(
        "CREATE SEQUENCE numbers",
        "CREATE TABLE t (id varchar(9) PRIMARY KEY, v text)",
        """
        CREATE TABLE audit (n bigint DEFAULT NEXTVAL(numbers), command text)""");
  }

  @ParameterizedTest
  @ValueSource(strings = {MAPPED, OWN})
  void noWriteThatMayMeetOneIsPrepared(String way) {
    String note =
        "INSERT INTO audit (command) SELECT command FROM information_schema.processlist WHERE id = CONNECTION_ID()";
    addTrigger("t", note);
    server.execute("CREATE TRIGGER on_delete AFTER DELETE ON t FOR EACH ROW " + note);
    Target target = connect("{%s, events: {charge: '%s AND :token > 0'}}".formatted(way, note));

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, "{\"v\":\"x\"}", charge(1)),
                withPart("b", 2, 0, "{\"v\":\"y\"}"),
                withPart("a", 3, 1, "{\"v\":\"it's \\\\' ? \\\\\"}"),
                withPart("b", 4, 2, "")))
        .containsExactly(APPLIED, APPLIED, APPLIED, APPLIED);
    assertThat(server.query("SELECT DISTINCT command FROM audit")).containsExactly("Query");
    assertThat(server.query("SELECT v FROM t")).containsExactly("it's \\' ? \\");
  }

  @Test
  void aProcedureThatMayMeetOneIsNotRunUntilATriggerDrawsTheNumber() {
    server.execute("CREATE PROCEDURE put(what text) INSERT INTO audit (command) VALUES (what)");
    Target target = connect("{statements: {write: 'CALL put(:value.v)'}}");

    assertThat(problemsOf(target)).contains("default of n uses a sequence");
    assertThatThrownBy(() -> offer(target, withPart("a", 1, 0, "{}")))
        .hasMessageContaining("BEFORE INSERT trigger on audit");
    assertThat(server.query("SELECT n FROM audit")).isEmpty();

    server.execute(
        "ALTER TABLE audit ALTER n DROP DEFAULT",
        "CREATE TRIGGER draw BEFORE INSERT ON audit FOR EACH ROW SET NEW.n = NEXTVAL(numbers)");
    assertThat(verdicts(target, withPart("a", 1, 0, "{}"))).containsExactly(APPLIED);
    assertThat(server.query("SELECT n FROM audit")).containsExactly("1");
  }
}
