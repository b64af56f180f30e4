package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** PostgreSQL reports a deadlock after its own time-out, whatever a delivery's wait for locks. */
class HiddenDeadlockTest extends OnEachServer {
  /** A sequence counts the runs, since no rollback takes it back. */
  private static final String CHARGE =
      """
      CREATE PROCEDURE charge(who int) LANGUAGE plpgsql AS $$ BEGIN
        IF who = 2 AND nextval('runs') = 1 THEN
          PERFORM pg_advisory_xact_lock(1);
          WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP END LOOP;
          PERFORM pg_advisory_xact_lock(2);
        END IF;
        PERFORM pg_sleep(%s);
        INSERT INTO charges VALUES (who);
      EXCEPTION WHEN OTHERS THEN PERFORM nextval('swallowed'); END $$""";

  private static final String CLOSE_THE_CIRCLE =
      """
      DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 1)
          LOOP PERFORM pg_sleep(0.005); END LOOP;
        PERFORM pg_advisory_xact_lock(1);
      END $$""";

  private final ExecutorService clerksThread = Executors.newSingleThreadExecutor();

  HiddenDeadlockTest() {
    super(Server.POSTGRES);
  }

  @AfterEach
  void putBack() throws SQLException {
    clerksThread.shutdown();
    server.executeAsAdmin("ALTER DATABASE hospital RESET deadlock_timeout");
  }

  /** Updates that outlast the time-out by themselves must still arrive. */
  @ParameterizedTest
  @CsvSource({"200ms, 0", "200ms, 0.3", "1s, 1.05"})
  void noUpdateIsAppliedWithoutItsEffect(String timeOut, double seconds) throws Exception {
    server.executeAsAdmin("ALTER DATABASE hospital SET deadlock_timeout = '%s'".formatted(timeOut));
    server.execute(
        "CREATE TABLE charges (id int)",
        "CREATE SEQUENCE runs",
        "CREATE SEQUENCE swallowed",
        CHARGE.formatted(seconds));
    Target target =
        connect(
            "{independent_entities: true, trusted_code: [charge], statements: {write: 'CALL charge(:entity)'}}");
    deliver(target, "1");

    try (Connection clerk = server.process().connectAsAdmin()) {
      Sql.run(
          clerk,
          "SET deadlock_timeout = '1min'; SET statement_timeout = '30s'; SELECT pg_advisory_lock(2)");
      Future<String> circle = clerksThread.submit(() -> Sql.ask(clerk, CLOSE_THE_CIRCLE));
      deliver(target, "2");
      circle.get();
    }

    assertThat(server.query("SELECT is_called FROM swallowed")).containsExactly("t");
    assertThat(server.query("SELECT id FROM charges ORDER BY id")).containsExactly("1", "2");
  }

  private static void deliver(Target target, String entity) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> verdicts(target, write(entity, 1, 0)).contains(APPLIED));
  }
}
