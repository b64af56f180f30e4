package io.fencepost.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.testbed.DatabaseServer.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DatabaseServerTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void keepsItsCommitsThroughAFreezeAndAKillAndGoesBackToACopy(Kind kind) throws Exception {
    try (DatabaseServer server = DatabaseServer.start(kind, folder)) {
      server.execute("CREATE TABLE beds (number int)", "INSERT INTO beds VALUES (1)");
      server.copyTo(folder.resolve("copy"));

      server.freeze();
      var insert = CompletableFuture.runAsync(() -> server.execute("INSERT INTO beds VALUES (2)"));
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofMillis(300))
          .until(() -> !insert.isDone());
      server.thaw();
      insert.join();

      server.kill();
      assertThatThrownBy(server::connect).isInstanceOf(SQLException.class);
      server.restart();
      assertThat(beds(server)).isEqualTo(2);

      server.restoreFrom(folder.resolve("copy"));
      assertThat(beds(server)).isEqualTo(1);
    }
  }

  @Test
  void aFrozenServerEndsWithItsKilledOwner() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process owner =
        new ProcessBuilder(java, "-cp", classPath, Owner.class.getName(), folder.toString())
            .start();
    assertThat(owner.inputReader().readLine()).isEqualTo("frozen");
    List<Path> folders =
        owner.descendants().map(child -> Path.of("/proc/" + child.pid() + "/cwd")).toList();
    assertThat(folders).hasSizeGreaterThan(3);

    owner.destroyForcibly();

    await().atMost(Duration.ofMinutes(1)).until(() -> folders.stream().noneMatch(Files::exists));
  }

  static final class Owner {
    public static void main(String[] arguments) throws Exception {
      DatabaseServer.start(Kind.POSTGRES, Path.of(arguments[0])).freeze();
      System.out.println("frozen");
      System.in.read();
    }
  }

  private static int beds(DatabaseServer server) throws SQLException {
    try (Connection connection = server.connect();
        ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM beds")) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
