package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerEpochTest {
  @TempDir Path folder;

  @Test
  void aPromotionShowsButACrashDoesNot() throws IOException, SQLException {
    ServerFolder files = new ServerFolder(folder.resolve("pg/data"), folder.resolve("pg/log"));
    try (DatabaseServer server = DatabaseServer.install(DatabaseServer.Kind.POSTGRES, files)) {
      server.restart();
      ServerEpoch first = epochOf(server);
      server.restart();
      assertThat(epochOf(server)).isEqualTo(first);

      Files.createFile(files.data().resolve("standby.signal"));
      server.restart();
      try (Connection admin = server.connectAsAdmin()) {
        Sql.text(admin, "SELECT pg_promote()");
      }
      ServerEpoch promoted = epochOf(server);
      assertThat(promoted).isEqualTo(first.toBuilder().setTimeline(2).build());
    }
  }

  private static ServerEpoch epochOf(DatabaseServer server) {
    try (Target target = Server.connect(server.url(), "{}")) {
      return target.epoch().join().orElseThrow();
    }
  }
}
