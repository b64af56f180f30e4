package io.fencepost.targets.jdbc.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The test uses the session between its transactions, as a pooler would let others do. */
@ParameterizedClass
@EnumSource(Server.class)
class TransactionsTest extends OnEachServer {
  private Session session;
  private Connection lent;

  TransactionsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void logIn() throws SQLException {
    Dialect dialect = server.dialect(server.process().url());
    session = new Logins(dialect, JdbcOptions.getDefaultInstance(), Ticker.systemTicker()).next();
    lent = Transactions.on(session, state -> {});
  }

  @AfterEach
  void logOut() throws SQLException {
    session.connection().close();
  }

  @Test
  void eachBringsItsSettingsWhateverItBeginsWith() throws SQLException {
    String shown =
        server.either(
            "SELECT current_setting('lock_timeout') || ' ' || current_setting('transaction_isolation')",
            "SELECT CONCAT_WS(' ', @@lock_wait_timeout, @@tx_isolation, @@character_set_client)");
    String wanted = server.either("1500ms read committed", "3 READ-COMMITTED utf8mb4");
    for (DatabaseCalls.Work<String> first :
        List.<DatabaseCalls.Work<String>>of(it -> Sql.ask(it, shown), it -> Sql.text(it, shown))) {
      asAnother(
          server.either(
              "SET lock_timeout = 0; SET default_transaction_isolation = serializable",
              "SET lock_wait_timeout = 99, SESSION tx_isolation = 'SERIALIZABLE', character_set_client = utf8mb3"));
      assertThat(first.run(lent)).isEqualTo(wanted);
      lent.commit();
    }
  }

  @Test
  void noneLeavesASettingBehind() throws SQLException {
    String all =
        server.either(
            "SELECT string_agg(name || '=' || setting, ' ' ORDER BY name) FROM pg_settings",
            """
            SELECT GROUP_CONCAT(variable_name, '=', session_value ORDER BY variable_name)
            FROM information_schema.system_variables
            WHERE session_value <> global_value AND variable_name <> 'AUTOCOMMIT'""");
    String before = asAnother(all);

    server.dialect(server.process().url()).waitForLocks(lent, 0);
    assertThat(Sql.ask(lent, all)).isNotEqualTo(before);
    lent.commit();
    assertThat(asAnother(all)).as("after a commit").isEqualTo(before);

    server.dialect(server.process().url()).beginSnapshot(lent);
    lent.close();
    assertThat(asAnother(all)).as("after a read").isEqualTo(before);
  }

  @Test
  void onlyASnapshotIsBlindToLaterCommits() throws SQLException {
    server.execute("CREATE TABLE t (n int)");
    String count = "SELECT count(*) FROM t";
    // The server would end a transaction that waited two seconds for a login.
    try (Connection another = server.process().connect()) {
      server.dialect(server.process().url()).beginSnapshot(lent);
      assertThat(Sql.text(lent, count)).isEqualTo("0");
      Sql.run(another, "INSERT INTO t VALUES (1)");
      assertThat(Sql.text(lent, count)).isEqualTo("0");
      lent.rollback();

      assertThat(Sql.text(lent, count)).isEqualTo("1");
      Sql.run(another, "INSERT INTO t VALUES (2)");
      assertThat(Sql.text(lent, count)).isEqualTo("2");
    }
  }

  @Test
  void noneIsLeftOpenByAServerThatChainsThem() throws SQLException {
    if (server == Server.MARIADB) {
      asAnother("SET completion_type = CHAIN");
      Sql.run(lent, "DO 1");
      lent.commit();
      assertThat(Sql.ask(session.connection(), "SELECT @@in_transaction"))
          .as("a transaction after the commit")
          .isEqualTo("0");
    }
  }

  private String asAnother(String sql) throws SQLException {
    String answer = Sql.ask(session.connection(), sql);
    Sql.run(session.connection(), "COMMIT");
    return answer;
  }
}
