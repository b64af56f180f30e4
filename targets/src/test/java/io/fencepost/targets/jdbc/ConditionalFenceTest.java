package io.fencepost.targets.jdbc;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.postgres.Postgres;
import io.fencepost.targets.jdbc.session.ConnectionPool;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class ConditionalFenceTest extends OnEachServer {
  ConditionalFenceTest(Server server) {
    super(server);
  }

  @Test
  void aTransactionThatIsReplayedAfterItsSuccessorCannotTurnTheFenceBack() throws SQLException {
    offer(connect("{}"), write("a", 1, 0), write("a", 2, 1), write("a", 3, 2));
    String url = server.process().url();
    Dialect dialect =
        url.startsWith("jdbc:postgresql:")
            ? new Postgres(url, "")
            : new MariaDb(url, /* hostsAreEqual= */ false);
    FenceTable fence = dialect.fenceTable("fencepost_parts", true);

    try (ConnectionPool pool = new ConnectionPool(dialect, JdbcOptions.getDefaultInstance(), 1);
        Connection connection = pool.borrow()) {
      assertThatThrownBy(
              () -> {
                fence.advance(
                    connection,
                    Map.of("a", new FenceTable.Entry(1, null)),
                    List.of(write("a", 2, 1)));
                Sql.flush(connection);
              })
          .as("Advancing from a token that is gone")
          .isInstanceOf(SQLException.class);
      Transactions.of(connection).abandon();
      connection.commit();
    }

    assertThat(server.query("SELECT token FROM fencepost_parts")).containsExactly("3");
  }
}
