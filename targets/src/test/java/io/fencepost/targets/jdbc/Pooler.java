package io.fencepost.targets.jdbc;

import static org.awaitility.Awaitility.await;

import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import io.fencepost.testbed.ServerProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** PgBouncer in transaction mode, with a single session that all its clients take turns in. */
final class Pooler implements AutoCloseable {
  private static final String SETTINGS =
      """
      [databases]
      hospital = host=127.0.0.1 port=%s user=fencepost
      [pgbouncer]
      listen_addr = 127.0.0.1
      listen_port = %s
      unix_socket_dir =
      auth_type = any
      pool_mode = transaction
      default_pool_size = 1
      """;

  private final String url;
  private final ServerProcess process;

  Pooler(DatabaseServer server, Path folder) throws IOException {
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    url = server.kind().url("127.0.0.1:" + port);
    Path file = Files.writeString(folder.resolve("ini"), SETTINGS.formatted(server.port(), port));
    String command = "PATH=$PATH:/usr/sbin exec pgbouncer \"$0\"";
    process =
        new ServerFolder(folder, folder.resolve("log"))
            .launch(List.of("sh", "-c", command, file.toString()), "KILL");
    await("an answer from pgbouncer, which must be installed")
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> connect().close());
  }

  String url() {
    return url;
  }

  /** As another program would, which gives its own name in its greeting. */
  Connection connect() throws SQLException {
    return DriverManager.getConnection(url + "&prepareThreshold=0&assumeMinServerVersion=12");
  }

  @Override
  public void close() {
    process.close();
  }
}
