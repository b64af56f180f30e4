package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update counts as applied only if it has run on the row that was expected. */
@ParameterizedClass
@EnumSource(Server.class)
class ArrivalsTest extends OnEachServer {
  private static final String UPDATE = "write: 'UPDATE t SET v = :value.v WHERE id = :entity'";
  private static final String CALL = "write: 'CALL put(:entity, :value.v)'";

  ArrivalsTest(Server server) {
    super(server);
  }

  /** The procedure passes over a negative value. */
  @BeforeEach
  void createTables() {
    server.execute(
        "CREATE TABLE t (id varchar(9) PRIMARY KEY, v int)",
        "CREATE TABLE bills (v int)",
        """
        CREATE PROCEDURE put(who varchar(9), n int) %s BEGIN IF n >= 0 THEN
          DELETE FROM t WHERE id = who; INSERT INTO t VALUES (who, n); END IF; END %s"""
            .formatted(server.either("LANGUAGE plpgsql AS $$", ""), server.either("$$", "")));
  }

  @Test
  void statementsWithoutAReadWaitForTheOperatorsWord() {
    Database worded = Server.database(server.process().url(), "{statements: {%s}}".formatted(CALL));
    Database.Builder silent = worded.toBuilder();
    silent.getJdbcBuilder().getStatementsBuilder().clearUnguarded();
    Target target = closeLater(Targets.connect(silent.build()));

    assertThat(problemsOf(target)).contains("Add read and keys", "\"unguarded\": true");
    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(() -> offer(target, part("a", 1, 0, 1))).hasMessageContaining("unguarded");
    }
    assertThat(server.query("SELECT v FROM t")).isEmpty();

    assertThat(verdicts(closeLater(Targets.connect(worded)), part("a", 1, 0, 1)))
        .containsExactly(APPLIED);
  }

  @Test
  void anUpdateThatMeetsNoRowIsRejectedUntilTheRowIsThere() {
    server.execute("INSERT INTO t VALUES ('a', 1), ('c', 0)");
    Target target = connect("{statements: {%s}}".formatted(UPDATE));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("b", 2, 0, 2), part("c", 3, 0, 3)))
        .containsExactly(APPLIED, REJECTED, APPLIED);
    assertThat(verdicts(target, withPart("d", 4, 0, ""))).containsExactly(APPLIED);

    server.execute("INSERT INTO t VALUES ('b', 0)");
    assertThat(verdicts(target, part("b", 2, 0, 2))).containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatTheReadDoesNotFindIsRejected(boolean isUnguarded) {
    Target target = connect("{%s}".formatted(reading(isUnguarded)));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("b", 2, 0, -1), part("c", 3, 0, 3)))
        .containsExactly(APPLIED, REJECTED, APPLIED);
  }

  @Test
  void soIsOneThatLeavesTheEarlierPart() {
    Target target = connect("{%s}".formatted(reading(/* isUnguarded= */ false)));
    offer(target, part("a", 1, 0, 1));

    assertThat(verdicts(target, part("a", 2, 1, -1), part("b", 3, 0, 1), part("b", 4, 3, -1)))
        .containsExactly(REJECTED, APPLIED, REJECTED);
  }

  @Test
  void aChangeOfANestedFieldThatTheReadLeavesOutPasses() {
    String object = server.either("json_build_object", "JSON_OBJECT");
    String nested =
        reading(/* isUnguarded= */ false)
            .replace(":value.v", ":value.dose.v")
            .replace("('v', v)", "('dose', %s('v', v))".formatted(object));
    Target target = connect("{%s}".formatted(nested));

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, json("{'dose':{'v':1}}")),
                withPart("a", 2, 1, json("{'dose':{'v':1,'by':'x'}}")),
                withPart("a", 3, 2, json("{'dose':{'v':1}}")),
                withPart("a", 4, 3, json("{'dose':{'v':-1}}"))))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED);
  }

  @Test
  void aPartWithNothingForTheReadNeedsNoRow() {
    Target target = connect("{%s}".formatted(reading(/* isUnguarded= */ false)));

    assertThat(verdicts(target, withPart("a", 1, 0, json("{'v':null,'note':'x'}"))))
        .containsExactly(APPLIED);
    assertThat(verdicts(target, withPart("b", 2, 0, json("{'note':'x'}"))))
        .containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartIsJudgedAfterItsDeferredTriggers(boolean isUnguarded) {
    assumeTrue(server != Server.MARIADB);
    server.execute(
        "CREATE TABLE inbox (id varchar(9), v int)",
        "CREATE FUNCTION file() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL put(NEW.id, NEW.v); RETURN NULL; END $$",
        "CREATE CONSTRAINT TRIGGER file AFTER INSERT ON inbox INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION file()");
    String options =
        reading(isUnguarded).replace(CALL, "write: 'INSERT INTO inbox VALUES (:entity, :value.v)'");
    Target target = connect("{%s}".formatted(options));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("a", 2, 1, 2), part("b", 3, 0, -1)))
        .containsExactly(APPLIED, APPLIED, REJECTED);
    assertThat(server.query("SELECT v FROM t")).containsExactly("2");
    if (!isUnguarded) {
      assertThat(verdicts(target, part("a", 4, 2, -1))).containsExactly(REJECTED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionsEventWaitsForItsRow(boolean isMapped) {
    Target target =
        connect(
            "{%s, events: {charge: 'INSERT INTO bills SELECT v FROM t WHERE id = :entity'}}"
                .formatted(
                    isMapped
                        ? "columns: {table: t, key_column: id, fields: {v: v}}"
                        : reading(/* isUnguarded= */ false)));
    offer(target, part("a", 1, 0, 9));
    server.execute("DELETE FROM t");
    Write discharge = withPart("a", 2, 1, "", charge(1));

    assertThat(verdicts(target, discharge)).containsExactly(ROW_CHANGED);

    server.execute("INSERT INTO t VALUES ('a', 9)");
    assertThat(verdicts(target, discharge)).containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM bills")).containsExactly("9");
    assertThat(server.query("SELECT v FROM t")).isEmpty();
  }

  private String reading(boolean isUnguarded) {
    return """
        statements: {%s, unguarded: %s, delete: 'DELETE FROM t WHERE id = :entity',
          read: "SELECT %s('v', v) FROM t WHERE id = :entity",
          keys: 'SELECT id FROM t WHERE id > :after ORDER BY id LIMIT :limit'}"""
        .formatted(CALL, isUnguarded, server.either("json_build_object", "JSON_OBJECT"));
  }

  private static Write part(String entity, long token, long previous, int value) {
    return withPart(entity, token, previous, "{\"v\":%d}".formatted(value));
  }
}
