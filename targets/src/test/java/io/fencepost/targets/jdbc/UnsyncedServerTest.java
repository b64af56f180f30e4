package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A server that does not sync its commits is down, from whichever moment that is so. */
@ParameterizedClass
@EnumSource(Server.class)
class UnsyncedServerTest extends OnEachServer {
  private static final String CHARGING =
      "{statements: {write: 'INSERT INTO charges VALUES (:token)'}}";

  UnsyncedServerTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute("CREATE TABLE charges (token bigint)");
  }

  @AfterEach
  void syncAgain() throws SQLException {
    setSyncing(true);
  }

  @Test
  void itConfirmsNothingOnOpenConnectionsOrNewOnesUntilItSyncsAgain() throws SQLException {
    Target open = connect(CHARGING);
    offer(open, write("a", 1, 0));
    setSyncing(false);

    for (Target target : List.of(open, connect(CHARGING))) {
      assertIsDownFor(target, List.of());
      assertIsDownFor(target, List.of(write("a", 2, 1)));
      assertIsDownFor(target, List.of(write("a", 1, 0)));
      assertIsDownFor(target, List.of(write("b", 3, 0), write("c", 4, 0)));
    }
    assertThat(server.query("SELECT token FROM charges")).containsExactly("1");
    assertThat(problemsOf(open)).contains(setting());

    setSyncing(true);
    assertThat(verdicts(open, write("a", 2, 1))).containsExactly(APPLIED);
    assertThat(server.query("SELECT token FROM charges")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aTransactionThatIsUnderWayIsNotCommitted() throws SQLException {
    Target target = connect(CHARGING);
    offer(target, write("a", 1, 0));
    server.execute(
        server.either(
            """
            CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              WHILE NOT pg_try_advisory_xact_lock(4711) LOOP PERFORM pg_sleep(0.01); END LOOP;
              RETURN NEW; END $$;
            CREATE TRIGGER gate BEFORE INSERT ON charges FOR EACH ROW EXECUTE FUNCTION gate()""",
            "CREATE TRIGGER gate BEFORE INSERT ON charges FOR EACH ROW WHILE IS_FREE_LOCK('gate') = 0 DO DO SLEEP(0.01); END WHILE"));
    String waiting =
        server.either(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'",
            "SELECT 1 FROM information_schema.processlist WHERE state = 'User sleep'");
    try (Connection gate = server.process().connectAsAdmin()) {
      Sql.run(gate, server.either("SELECT pg_advisory_lock(4711)", "DO GET_LOCK('gate', 60)"));
      var call = target.apply(List.of(write("a", 2, 1)));
      await().atMost(Duration.ofSeconds(30)).until(() -> !Sql.text(gate, waiting).isEmpty());
      setSyncing(false);
      Sql.run(gate, server.either("SELECT pg_advisory_unlock(4711)", "DO RELEASE_LOCK('gate')"));

      assertThatThrownBy(call::join).hasMessageContaining(setting());
    }
    assertThat(server.query("SELECT token FROM charges")).containsExactly("1");
  }

  private void assertIsDownFor(Target target, List<Write> writes) {
    assertThatThrownBy(target.apply(writes)::join, "%s", writes).hasMessageContaining(setting());
  }

  private String setting() {
    return server.either("fsync", "innodb_flush_log_at_trx_commit");
  }

  private void setSyncing(boolean syncs) throws SQLException {
    if (server == Server.POSTGRES) {
      String value = syncs ? "on" : "off";
      server.executeAsAdmin("ALTER SYSTEM SET fsync = " + value, "SELECT pg_reload_conf()");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> server.query("SHOW fsync").contains(value));
    } else {
      server.executeAsAdmin("SET GLOBAL innodb_flush_log_at_trx_commit = " + (syncs ? 1 : 2));
    }
  }
}
