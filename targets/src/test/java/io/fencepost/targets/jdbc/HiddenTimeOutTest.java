package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a department's code makes of Fencepost's short wait for a lock decides no update's fate. */
@ParameterizedClass
@EnumSource(Server.class)
class HiddenTimeOutTest extends OnEachServer {
  private static final int ACCOUNTS = 30;
  private static final String CALL =
      "{independent_entities: true, trusted_code: [charge], statements: {write: 'CALL charge(:entity)'}}";
  private static final String MAPPED =
      "{independent_entities: true, trusted_code: [charge], columns: {table: inbox, key_column: id, fields: {n: ''}}}";

  HiddenTimeOutTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() {
    server.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY, cents int CHECK (cents < 9))",
        "CREATE TABLE inbox (id int PRIMARY KEY, n int)",
        "INSERT INTO accounts SELECT seq, 0 FROM "
            + server.either("generate_series(1, %d) AS seq", "seq_1_to_%d").formatted(ACCOUNTS));
  }

  /** The locked row comes late in the batch, and by the second call nothing waits for locks. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void aLockedUpdateIsNeitherAppliedNorRejected(boolean swallows, boolean byTrigger)
      throws SQLException {
    createCharge(swallows, "");
    if (byTrigger) {
      addTrigger("inbox", "CALL charge(NEW.id)");
    }
    Target target = connect(byTrigger ? MAPPED : CALL);
    List<Write> pending = new ArrayList<>();
    IntStream.rangeClosed(1, ACCOUNTS).forEach(id -> pending.add(write("" + id, 1, 0, "1")));
    Write locked = pending.get(20);
    try (Connection clerk = server.process().connectAsAdmin()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, "SELECT 1 FROM accounts WHERE id = 21 FOR UPDATE");

      offerUntilLeft(1, target, pending);
      assertThat(pending).containsExactly(locked);
      assertThat(verdicts(target, locked).get(0)).isNotIn(APPLIED, STALE, REJECTED);
      clerk.rollback();
    }

    offerUntilLeft(0, target, pending);
    assertThat(server.query("SELECT cents FROM accounts")).hasSize(ACCOUNTS).containsOnly("1");
  }

  @Test
  void aSlowUpdateIsAppliedOnceAndASlowRefusalCounts() {
    createCharge(false, server.either("PERFORM pg_sleep(1.3);", "DO SLEEP(1.2);"));
    server.execute("UPDATE accounts SET cents = 8 WHERE id = 2");
    Target target = connect(CALL);

    // The first offer may run out of time for its probe.
    if (!verdicts(target, write("1", 1, 0)).equals(List.of(Verdict.APPLIED))) {
      assertThat(verdicts(target, write("1", 1, 0))).containsExactly(Verdict.APPLIED);
    }
    assertThat(verdicts(target, write("2", 1, 0))).containsExactly(REJECTED);
    assertThat(server.query("SELECT cents FROM accounts WHERE id = 1")).containsExactly("1");
  }

  /** A sequence counts the runs, since no rollback takes it back. */
  @Test
  void aRunThatHasHiddenADeadlockIsNotCommitted() {
    server.execute("CREATE SEQUENCE runs");
    createCharge(
        true,
        server.either(
            "IF who = 2 AND nextval('runs') = 1 THEN PERFORM pg_sleep(1); RAISE deadlock_detected; END IF;",
            "IF who = 2 AND nextval(runs) = 1 THEN ROLLBACK; SIGNAL SQLSTATE '40001'; END IF;"));
    Target target = connect(CALL);
    offer(target, write("3", 1, 0));

    offerUntilLeft(0, target, new ArrayList<>(List.of(write("2", 1, 0))));
    assertThat(server.query("SELECT cents FROM accounts WHERE id = 2")).containsExactly("1");
  }

  /** As a courier does, it takes out what has arrived, and puts what has failed behind the rest. */
  private static void offerUntilLeft(int left, Target target, List<Write> pending) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              Write[] writes = pending.toArray(Write[]::new);
              List<Verdict> given = verdicts(target, writes);
              assertThat(given).doesNotContain(REJECTED);
              for (int i = 0; i < writes.length; i++) {
                if (given.get(i) != Verdict.VERDICT_UNSPECIFIED) {
                  pending.remove(writes[i]);
                }
                if (given.get(i) == Verdict.FAILED) {
                  pending.add(writes[i]);
                }
              }
              return pending.size() <= left;
            });
  }

  private void createCharge(boolean swallows, String first) {
    String charge = first + " UPDATE accounts SET cents = cents + 1 WHERE id = who;";
    server.execute(
        server.either(
            "CREATE PROCEDURE charge(who int) LANGUAGE plpgsql AS $$ BEGIN %s EXCEPTION WHEN OTHERS THEN %s; END $$"
                .formatted(charge, swallows ? "NULL" : "RAISE 'The charge failed'"),
            "CREATE PROCEDURE charge(who int) BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION %s; %s END"
                .formatted(swallows ? "BEGIN END" : "RESIGNAL SQLSTATE '45000'", charge)));
  }
}
