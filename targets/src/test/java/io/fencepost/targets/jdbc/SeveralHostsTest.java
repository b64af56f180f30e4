package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.mariadb.Hosts;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.session.ConnectionPool;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  void aPoolOutwaitsAHostThatFallsSilent(@TempDir Path folder) throws SQLException {
    try (DatabaseServer first = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder)) {
      MariaDb dialect = MariaDb.at(behind(first.port()).url() + "&connectTimeout=5000");
      try (ConnectionPool pool = new ConnectionPool(dialect, JdbcOptions.getDefaultInstance(), 2);
          Connection before = pool.borrow()) {
        assertThat(portOf(before)).isEqualTo(first.port());
        first.freeze();
        try (Connection after = pool.borrow()) {
          assertThat(portOf(after)).isEqualTo(server.process().port());
        } finally {
          first.thaw();
        }
      }
    }
  }

  @Test
  void aPoolDoesNotTryAFailedHostForEachConnection() throws IOException, SQLException {
    try (BrokenHost broken = new BrokenHost();
        ConnectionPool pool =
            new ConnectionPool(behind(broken.port()), JdbcOptions.getDefaultInstance(), 2);
        Connection one = pool.borrow();
        Connection another = pool.borrow()) {
      assertThat(one).isNotSameAs(another);
      assertThat(broken.tries).as("the tries of the failed host").hasValue(1);
    }
  }

  @Test
  void aFailedHostGetsItsPlaceBack() throws IOException, SQLException {
    AtomicLong nanos = new AtomicLong();
    Ticker clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    try (BrokenHost broken = new BrokenHost()) {
      Hosts hosts = new Hosts(behind(broken.port()), clock);
      hosts.connect(new Properties()).close();
      nanos.addAndGet(Hosts.TRIED_LAST.toNanos());
      hosts.connect(new Properties()).close();
      assertThat(broken.tries).as("the tries of the failed host").hasValue(2);
    }
  }

  @Test
  void aReadOnlyHostIsTheLastResort(@TempDir Path folder) throws SQLException {
    try (DatabaseServer first = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder);
        Connection admin = first.connectAsAdmin()) {
      Sql.run(admin, "SET GLOBAL read_only = 1");
      assertThat(portChosenBy(new Hosts(behind(first.port()), Ticker.systemTicker())))
          .as("the host of a primary under maintenance")
          .isEqualTo(first.port());
      assertThat(behind(first.port(), "failover").hostsAreEqual()).isFalse();
      Hosts hosts = new Hosts(behind(first.port(), "loadbalance"), Ticker.systemTicker());
      assertThat(portChosenBy(hosts)).as("the chosen host").isEqualTo(server.process().port());
      server.process().kill();
      assertThat(portChosenBy(hosts)).as("the only host that answers").isEqualTo(first.port());
      server.start();
      assertThat(portChosenBy(hosts)).as("a host that is back").isEqualTo(server.process().port());
    }
  }

  @Test
  void noReplicaIsWrittenTo() {
    assertThat(MariaDb.at("jdbc:mysql:replication://primary:1,replica:2/lab?user=a,b").url())
        .isEqualTo("jdbc:mariadb://primary:1/lab?user=a,b");
  }

  @Test
  void norIsOneByAnAccountThatMayWriteToAReadOnlyServer() throws SQLException {
    server.executeAsAdmin("CREATE OR REPLACE USER mighty", "GRANT ALL ON *.* TO mighty");
    Target target =
        closeLater(
            Targets.connect(
                Server.database(server.process().url("mighty"), "{}"), new Owner(7, 1)));
    offer(target, write("a", 1, 0));
    server.executeAsAdmin(
        "CREATE TABLE tries (id serial)",
        "CREATE DEFINER = mighty TRIGGER tried AFTER UPDATE ON fencepost_parts FOR EACH ROW INSERT INTO tries VALUES ()");
    server.executeAsAdmin("SET GLOBAL read_only = 1");
    try {
      assertThatThrownBy(() -> offer(target, write("a", 2, 1)), "A write to a replica")
          .hasMessageContaining("read-only");
      assertThatThrownBy(() -> target.markPause().join(), "A pause's mark on a replica")
          .hasMessageContaining("read-only");
      assertThatThrownBy(() -> target.createTables().join()).hasMessageContaining("read-only");
    } finally {
      server.executeAsAdmin("SET GLOBAL read_only = 0");
    }
    // A rollback gives no serial number back.
    assertThat(server.query("INSERT INTO tries VALUES () RETURNING id"))
        .as("The first number that no statement on the replica drew")
        .containsExactly("1");
  }

  private MariaDb behind(int firstPort) {
    return behind(firstPort, "sequential");
  }

  private MariaDb behind(int firstPort, String mode) {
    return MariaDb.at(
        server.process().url().replace("://", ":" + mode + "://127.0.0.1:" + firstPort + ","));
  }

  private static int portChosenBy(Hosts hosts) throws SQLException {
    try (Connection connection = hosts.connect(new Properties())) {
      return portOf(connection);
    }
  }

  private static int portOf(Connection connection) throws SQLException {
    return Integer.parseInt(Sql.text(connection, "SELECT @@port"));
  }

  /** Counts each connection, and then closes it. */
  private static final class BrokenHost implements AutoCloseable {
    final AtomicInteger tries = new AtomicInteger();
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    BrokenHost() throws IOException {
      DatabaseCalls.inBackground(this::refuseAll);
    }

    int port() {
      return listener.getLocalPort();
    }

    private void refuseAll() {
      try {
        while (true) {
          Socket client = listener.accept();
          tries.incrementAndGet();
          client.close();
        }
      } catch (IOException closed) {
        // The test is over.
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
    }
  }
}
