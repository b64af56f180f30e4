package io.fencepost.targets.jdbc;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.ConnectionPool;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The tests cut a connection as a call's deadline does, so as not to wait for that. */
@Timeout(120)
class GivenUpCallsTest {
  private static final String AWAITING_STANDBY =
      "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  private static final String SLEEPING =
      "SELECT id FROM information_schema.processlist WHERE state = 'User sleep'";

  private final Server postgres = Server.POSTGRES;
  private final Server mariaDb = Server.MARIADB;

  @Test
  void commitsThatAwaitAStandbyKeepTheirPlacesUntilTheirServerIsGone() throws Exception {
    postgres.empty();
    postgres.execute("CREATE TABLE t (n int)");
    postgres.requireStandby("absent");
    try (ConnectionPool pool = poolOf(postgres, 3)) {
      for (int waiting = 1; waiting <= 2; waiting++) {
        giveUp(pool.borrow(), "INSERT INTO t VALUES (1)", postgres, AWAITING_STANDBY, waiting);
      }

      assertThatThrownBy(pool::borrow, "A third commit")
          .hasMessageContaining("still at work on 2 of");

      postgres.process().restart();
      pool.distrust();
      try (Connection one = pool.borrow();
          Connection two = pool.borrow();
          Connection three = pool.borrow()) {
        assertThat(List.of(one, two, three)).doesNotHaveDuplicates();
      }
    } finally {
      postgres.requireStandby("");
    }
  }

  @Test
  void aRowThatSuchACommitKeepsLockedIsAnOutageAndNotThatEntitysFailure() throws Exception {
    postgres.empty();
    try (Target target = postgres.connect("{}")) {
      target.apply(List.of(write("a", 1, 0))).join();
      postgres.requireStandby("absent");
      try (ConnectionPool pool = poolOf(postgres, 1)) {
        giveUp(
            pool.borrow(), "UPDATE fencepost_parts SET token = 2", postgres, AWAITING_STANDBY, 1);
      }
      String late = " AND query_start < now() - interval '" + Dialect.STANDBY_SECONDS + " s'";
      patiently().until(() -> !postgres.query(AWAITING_STANDBY + late).isEmpty());

      assertThatThrownBy(target.apply(List.of(write("a", 2, 1)))::join, "A write of that row")
          .hasMessageContaining("synchronous standby");
    } finally {
      postgres.requireStandby("");
    }
  }

  @Test
  void mariaDbIsToldToEndWorkThatWasGivenUp() throws Exception {
    mariaDb.empty();
    try (ConnectionPool pool = poolOf(mariaDb, 2)) {
      long before = kills();
      giveUp(pool.borrow(), "DO SLEEP(60)", mariaDb, SLEEPING, 1);
      assertThat(kills()).as("the kills sent unasked").isEqualTo(before);

      pool.borrow().close();

      assertThat(mariaDb.query(SLEEPING)).isEmpty();
    }
  }

  /** To a client, a restarted server is like another one that has taken over the address. */
  @Test
  void aSessionWithTheSameNumberOnAnotherServerIsLeftAlone() throws Exception {
    mariaDb.empty();
    List<Connection> strangers = new ArrayList<>();
    mariaDb.process().restart();
    for (int i = 0; i < 10; i++) {
      mariaDb.query("SELECT 1");
    }
    try (ConnectionPool pool = poolOf(mariaDb, 2)) {
      Connection own = pool.borrow();
      String number = Sql.ask(own, "SELECT CONNECTION_ID()");
      giveUp(own, "DO SLEEP(60)", mariaDb, SLEEPING, 1);
      mariaDb.process().restartWith("--server-id=2");
      Connection stranger;
      do {
        strangers.add(stranger = mariaDb.process().connect());
      } while (!Sql.ask(stranger, "SELECT CONNECTION_ID()").equals(number));
      start(stranger, "SELECT SLEEP(60)");
      patiently().until(() -> mariaDb.query(SLEEPING).contains(number));

      pool.borrow().close();

      assertThat(kills()).as("the kills that the new server got").isZero();
    } finally {
      mariaDb.process().restart();
      for (Connection stranger : strangers) {
        stranger.close();
      }
    }
  }

  private long kills() {
    String sql =
        "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'COM_KILL'";
    return Long.parseLong(mariaDb.query(sql).get(0));
  }

  /** Once the query has that many rows. */
  private static void giveUp(Connection lent, String sql, Server server, String query, int rows)
      throws SQLException {
    FutureTask<Boolean> call = start(lent, sql);
    patiently().until(() -> server.query(query).size() == rows);
    Transactions.of(lent).cut();
    assertThatThrownBy(call::get).hasCauseInstanceOf(SQLException.class);
    lent.close();
  }

  private static FutureTask<Boolean> start(Connection connection, String sql) {
    FutureTask<Boolean> call =
        new FutureTask<>(
            () -> {
              Sql.run(connection, sql);
              connection.commit();
              return true;
            });
    DatabaseCalls.inBackground(call);
    return call;
  }

  private static ConnectionPool poolOf(Server server, int size) {
    return new ConnectionPool(
        server.dialect(server.process().url()), JdbcOptions.getDefaultInstance(), size);
  }

  private static ConditionFactory patiently() {
    return await().atMost(Duration.ofMinutes(1));
  }
}
