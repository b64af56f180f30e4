package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A URL may name several hosts, but a session that is lost stays lost. */
class SeveralHostsTest extends OnEachServer {
  SeveralHostsTest() {
    super(Server.MARIADB);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mariadb:sequential",
        "mariadb:failover",
        "mysql:loadbalance",
        "mariadb:replication"
      })
  void theDriverDoesNotReplaceALostSession(String mode) throws SQLException {
    String url = MariaDb.at(server.process().url().replace("mariadb:", mode + ":")).url();
    try (Connection connection = DriverManager.getConnection(url)) {
      server.execute("KILL " + Sql.text(connection, "SELECT CONNECTION_ID()"));
      assertThatThrownBy(() -> Sql.run(connection, "DO SLEEP(5)")).isInstanceOf(SQLException.class);
      assertThat(connection.isValid(1)).as("a session in place of the lost one").isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&connectTimeout=5000"})
  void aSilentFirstHostIsPassedOver(String parameter) throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String hosts = ":sequential://127.0.0.1:" + silent.getLocalPort() + ",";
      String url = server.process().url().replace("://", hosts) + parameter;
      assertThat(verdicts(connect(url, "{}"), write("a", 1, 0))).containsExactly(APPLIED);
    }
  }

  @Test
  void noReplicaIsWrittenTo() {
    assertThat(MariaDb.at("jdbc:mysql:replication://primary:1,replica:2/lab?user=a,b").url())
        .isEqualTo("jdbc:mariadb://primary:1/lab?user=a,b");
  }
}
