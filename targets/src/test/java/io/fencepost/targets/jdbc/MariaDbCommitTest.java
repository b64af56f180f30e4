package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Answer;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit counts only if it is safe, and an update is repeated only if it was rolled back. */
class MariaDbCommitTest extends OnEachServer {
  private static final String CLOSE_GATE = "SELECT GET_LOCK('gate', 60)";

  private Target target;

  MariaDbCommitTest() {
    super(Server.MARIADB);
  }

  /** The procedure stops after its write while someone else holds the gate. */
  @BeforeEach
  void createProcedure() {
    server.execute(
        "CREATE TABLE charges (token bigint)",
        """
        CREATE PROCEDURE book(it bigint) BEGIN
          INSERT INTO charges VALUES (it); DO GET_LOCK('gate', 60), RELEASE_LOCK('gate'); END""");
    target = connect("{connections: 1, statements: {write: 'CALL book(:token)'}}");
  }

  @Test
  void oneWhoseWaitForTheReplicaIsCancelledConfirmsNothing() throws SQLException {
    server.process().restartWith("--log-bin=log", "--server-id=1", "--sync-binlog=1");
    try {
      offer(target, write("a", 1, 0));
      server.executeAsAdmin(
          "SET GLOBAL rpl_semi_sync_master_timeout = 4000000000",
          "SET GLOBAL rpl_semi_sync_master_enabled = 1");
      for (String point : List.of("AFTER_SYNC", "AFTER_COMMIT")) {
        server.executeAsAdmin("SET GLOBAL rpl_semi_sync_master_wait_point = " + point);
        for (String offer : List.of("the write", "its repeat")) {
          var call = target.apply(List.of(write(point, 2, 0)));
          server.executeAsAdmin("KILL QUERY " + awaitSessionIn("Waiting for semi-sync%"));
          assertThatThrownBy(call::join, "%s, %s", offer, point)
              .hasMessageContaining("interrupted");
        }
      }
    } finally {
      server.executeAsAdmin("SET GLOBAL rpl_semi_sync_master_enabled = 0", "SHUTDOWN");
      await().atMost(Duration.ofSeconds(30)).until(() -> !server.process().isRunning());
    }
  }

  @Test
  void noneCountsOnceTheServerIsReadOnlyWhateverTheAccountMayDo() throws SQLException {
    server.executeAsAdmin(
        "CREATE USER mighty@'127.0.0.1'", "GRANT ALL ON *.* TO mighty@'127.0.0.1'");
    Target mighty =
        connect(server.process().url("mighty"), "{statements: {write: 'CALL book(:token)'}}");
    try (Connection gate = server.process().connectAsAdmin()) {
      Sql.run(gate, CLOSE_GATE);
      var call = mighty.apply(List.of(write("a", 1, 0)));
      awaitSessionIn("User lock");
      Sql.run(gate, "SET GLOBAL read_only = 1");
      Sql.run(gate, "DO RELEASE_LOCK('gate')");

      assertThatThrownBy(call::join).hasMessageContaining("read-only");
      assertThat(server.query("SELECT token FROM charges")).isEmpty();
    } finally {
      server.executeAsAdmin("SET GLOBAL read_only = 0", "DROP USER mighty@'127.0.0.1'");
    }
  }

  @Test
  void aTableThatHasJustLostItsTransactionsIsNotWritten() {
    offer(target, write("a", 1, 0));
    server.execute("ALTER TABLE charges ENGINE = MyISAM");

    assertThatThrownBy(() -> offer(target, write("a", 2, 1)))
        .hasMessageContaining("no transactions");
    assertThat(server.query("SELECT token FROM charges")).containsExactly("1");
  }

  /** Nobody can tell afterwards whether the update reached such a table. */
  @Test
  void anInterruptedUpdateIsParkedIfSuchATableIsWithinReachAfterwards() throws SQLException {
    offer(target, write("a", 1, 0));
    try (Connection gate = server.process().connect()) {
      Sql.run(gate, CLOSE_GATE);
      var call = target.apply(List.of(write("a", 2, 1)));
      String session = awaitSessionIn("User lock");
      Sql.run(gate, "CREATE TABLE gate (n int) ENGINE = MyISAM");
      Sql.run(gate, "KILL " + session);

      Answer answer = call.join().get(0);
      assertThat(answer.getVerdict()).isEqualTo(REJECTED);
      assertThat(answer.toString()).contains("may have taken effect");
    }
    server.execute("DROP TABLE gate");
    assertThat(verdicts(target, write("a", 2, 1)))
        .as("The operator's retry")
        .containsExactly(APPLIED);
  }

  @Test
  void noIdleTimeOutOfTheServersOutlastsFenceposts() {
    String url =
        server.process().url()
            + "&sessionVariables=idle_write_transaction_timeout=99,idle_readonly_transaction_timeout=99";
    String longest =
        "GREATEST(@@idle_write_transaction_timeout, @@idle_readonly_transaction_timeout)";

    offer(
        connect(url, "{statements: {write: 'CALL book(%s)'}}".formatted(longest)),
        write("a", 1, 0));

    assertThat(server.query("SELECT token FROM charges"))
        .containsExactly("" + Dialect.IDLE_SECONDS);
  }

  private String awaitSessionIn(String state) {
    String sql = "SELECT id FROM information_schema.processlist WHERE state LIKE ?";
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> server.query(sql, state), found -> !found.isEmpty())
        .get(0);
  }
}
