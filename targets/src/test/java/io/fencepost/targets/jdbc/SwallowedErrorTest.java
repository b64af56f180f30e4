package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler that takes any error may hide one that takes no time, and leaves no other trace. */
@ParameterizedClass
@EnumSource(Server.class)
class SwallowedErrorTest extends OnEachServer {
  private static final String OWN =
      "independent_entities: true, statements: {write: 'CALL charge(:entity)'}";

  SwallowedErrorTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() {
    server.execute("CREATE TABLE charges (id varchar(9) PRIMARY KEY)", "CREATE SEQUENCE runs");
  }

  /** A sequence outlasts the rollback, so the error comes only once. */
  @Test
  void anErrorThatPassesIsOutlasted() {
    createCharge(
        "IF who = 'b' THEN IF nextval(%s) = 1 THEN %s; END IF; END IF;"
            .formatted(
                server.either("'runs'", "runs"),
                server.either("RAISE deadlock_detected", "SIGNAL SQLSTATE '45000'")),
        server.either("OTHERS", "SQLEXCEPTION"));

    Target target = connect("{" + OWN + "}");
    offer(target, write("a", 1, 0)); // The first transaction may be run twice anyway.

    assertThat(verdicts(target, write("b", 2, 0), write("c", 3, 0))).containsOnly(APPLIED);
    assertThat(server.query("SELECT id FROM charges ORDER BY id")).containsExactly("a", "b", "c");
  }

  @Test
  void oneThatLastsHoldsItsUpdateUntilSomeoneVouches() {
    createCharge("", server.either("OTHERS", "SQLEXCEPTION"));
    server.execute("INSERT INTO charges VALUES ('b')");

    Target target = connect("{" + OWN + "}");

    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
    Answer answer = offerUntilFailed(target, write("b", 2, 0));
    assertThat(answer.getVerdict()).isNotEqualTo(APPLIED);
    assertThat(answer.getMessage()).contains("swallowed in charge", "trusted_code");
    assertThat(verdicts(connect("{trusted_code: [charge], " + OWN + "}"), write("b", 2, 0)))
        .containsExactly(APPLIED);
  }

  @Test
  void aHandlerThatNamesItsErrorNeedsNoWord() {
    createCharge("", server.either("unique_violation", "1062"));
    server.execute(
        "INSERT INTO charges VALUES ('b')",
        procedure("unused", "", server.either("OTHERS", "SQLEXCEPTION")));

    assertThat(verdicts(connect("{" + OWN + "}"), write("a", 1, 0), write("b", 2, 0)))
        .containsOnly(APPLIED);
  }

  @Test
  void noErrorIsSwallowedBehindATrigger() {
    createCharge("", server.either("OTHERS", "SQLEXCEPTION"));
    server.execute("CREATE TABLE t (id varchar(9))", "INSERT INTO charges VALUES ('b')");
    addTrigger("t", "CALL charge(NEW.id)");
    Target target =
        connect(
            "{independent_entities: true, statements: {write: 'INSERT INTO t VALUES (:entity)'}}");

    if (server == Server.MARIADB) {
      assertThatThrownBy(() -> offer(target, write("b", 1, 0)))
          .hasMessageContainingAll("charge has one", "trusted_code");
    } else {
      assertThat(offerUntilFailed(target, write("b", 1, 0)).getMessage())
          .contains("swallowed in charge");
    }
    assertThat(server.query("SELECT id FROM t")).isEmpty();
  }

  @Test
  void aHandlerThatTheTransactionDoesNotReachIsNotBlamed() {
    createCharge("", server.either("unique_violation", "1062"));
    server.execute(
        "INSERT INTO charges VALUES ('b')",
        procedure("unused", "", server.either("OTHERS", "SQLEXCEPTION")));
    Target target = connect("{events: {other: 'CALL unused(:entity)'}, " + OWN + "}");

    assertThat(verdicts(target, write("b", 1, 0))).containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", SQLWARNING BEGIN RESIGNAL; END",
        ", NOT FOUND, SQLSTATE '01000', 1265 RESIGNAL",
        "BEGIN SET who = IF(who = 'end', 'a', 'b'); RESIGNAL; END",
        "SIGNAL SQLSTATE '45000'"
      })
  void aHandlerThatRaisesAgainMayStandBehindATrigger(String handler) {
    assertThat(verdicts(behindTrigger(handler), write("a", 1, 0))).containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SIGNAL SQLSTATE '01000'",
        "BEGIN RESIGNAL SQLSTATE VALUE '01234'; END",
        "BEGIN DECLARE mild CONDITION FOR SQLSTATE '01000'; SIGNAL mild; END",
        "BEGIN /* ; RESIGNAL; */ END",
        "BEGIN SET who = '; RESIGNAL'; END",
        "BEGIN IF (who = 'b') THEN SET who = ''; RESIGNAL; END IF; END"
      })
  void oneThatOnlySeemsToMayNot(String handler) {
    Target target = behindTrigger(handler);

    assertThatThrownBy(() -> offer(target, write("a", 1, 0)))
        .hasMessageContaining("charge has one");
  }

  private Target behindTrigger(String handler) {
    assumeTrue(server == Server.MARIADB);
    server.execute(
        procedure("charge", "", "SQLEXCEPTION").replace("BEGIN END", handler),
        "CREATE TABLE t (id varchar(9))");
    addTrigger("t", "CALL charge(NEW.id)");
    return connect(
        "{independent_entities: true, statements: {write: 'INSERT INTO t VALUES (:entity)'}}");
  }

  /** On a slow machine a call may run out of time first, and then has no words about it. */
  private static Answer offerUntilFailed(Target target, Write write) {
    return await()
        .atMost(Duration.ofSeconds(90))
        .ignoreException(CompletionException.class)
        .until(() -> offer(target, write).get(0), it -> it.getMessage().contains("swallowed"));
  }

  private void createCharge(String first, String handled) {
    server.execute(procedure("charge", first, handled));
  }

  private String procedure(String name, String first, String handled) {
    return server
        .either(
            "CREATE PROCEDURE %1$s(who text) LANGUAGE plpgsql AS $$ BEGIN %2$s INSERT INTO charges VALUES (who); EXCEPTION WHEN %3$s THEN NULL; END $$",
            "CREATE PROCEDURE %1$s(who text) BEGIN DECLARE EXIT HANDLER FOR %3$s BEGIN END; %2$s INSERT INTO charges VALUES (who); END")
        .formatted(name, first, handled);
  }
}
