package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On MariaDB a transaction can end within a procedure, and no error need say so. */
class HiddenRollbackTest extends OnEachServer {
  private static final String OWN = "statements: {write: 'SELECT :entity'},";

  HiddenRollbackTest() {
    super(Server.MARIADB);
  }

  /** A sequence outlasts the rollback, which therefore comes only once. */
  @ParameterizedTest
  @CsvSource({"true, 1, 2", "true, 2, 2", "false, 2, 2", "false, 4, 2", "false, 1, ''"})
  void aBatchThatWasRolledBackUnseenIsRunAgain(boolean isOwn, int cents, String part) {
    Target target =
        charging(
            isOwn, "IF n = " + cents + " THEN IF nextval(runs) = 1 THEN ROLLBACK; END IF; END IF");
    offer(target, withPart("a", 1, 0, "1"));

    assertThat(
            verdicts(
                target,
                withPart("a", 2, 1, part, charge(1)),
                withPart("a", 3, 2, "3", charge(2)),
                withPart("a", 4, 3, "4", charge(4))))
        .containsOnly(APPLIED);
    assertThat(server.query("SELECT cents FROM charges ORDER BY cents"))
        .containsExactly("1", "2", "4");
  }

  /** The ready-made table has an event's token in another table than a part's. */
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
  void aLaterPartHidesNoRollback(boolean isOwn, int cents) {
    Target target =
        charging(
            isOwn, "IF n = " + cents + " THEN IF nextval(runs) = 1 THEN ROLLBACK; END IF; END IF");
    offer(target, withPart("a", 1, 0, "1"), withPart("b", 1, 0, "1"));

    assertThat(
            verdicts(
                target,
                onlyEvents(withPart("a", 2, 1, "", charge(1))),
                onlyEvents(withPart("b", 3, 1, "", charge(2))),
                withPart("a", 4, 2, "4"),
                withPart("b", 5, 3, "5")))
        .containsOnly(APPLIED);
    assertThat(server.query("SELECT cents FROM charges ORDER BY cents")).containsExactly("1", "2");
  }

  private static Write onlyEvents(Write write) {
    return write.toBuilder().setKind(Write.Kind.TOKEN_ONLY).build();
  }

  @Test
  void whatFollowsAProceduresOwnCommitIsKept() {
    Target target = charging(/* isOwn= */ true, "IF n = 1 THEN COMMIT; END IF");

    assertThat(verdicts(target, withPart("a", 1, 0, "1", charge(1), charge(2))))
        .containsOnly(APPLIED);
    assertThat(server.query("SELECT cents FROM charges ORDER BY cents")).containsExactly("1", "2");
  }

  private Target charging(boolean isOwn, String ending) {
    server.execute(
        "CREATE SEQUENCE runs",
        "CREATE TABLE charges (cents int)",
        "CREATE PROCEDURE charge(n int) BEGIN INSERT INTO charges VALUES (n); %s; END"
            .formatted(ending));
    return connect(
        "{%s connections: 1, events: {charge: 'CALL charge(:value.cents)'}}"
            .formatted(isOwn ? OWN : ""));
  }
}
