package io.fencepost.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.ControlFile.Dial;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** MariaDB shows a commit to other sessions before it is durable. */
class MariaDbPowerLossTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String TOKEN = "SELECT token FROM fencepost_parts FOR UPDATE";
  private static final String COMMITTING =
      "SELECT count(*) FROM information_schema.processlist WHERE info = 'COMMIT'";

  @TempDir Path folder;

  @Test
  void aRivalCourierIsNotToldOfAnUpdateThatAPowerLossTakesBack() throws IOException {
    ServerFolder files = new ServerFolder(folder.resolve("data"), folder.resolve("log"));
    try (DatabaseServer server = DatabaseServer.install(DatabaseServer.Kind.MARIADB, files);
        Target courier = connect(server);
        Target rival = connect(server)) {
      VolatileDisk disk = new VolatileDisk(files.data(), folder.resolve("undo"), true);
      disk.settle();
      ControlFile control = new ControlFile(folder.resolve("control"));
      control.watchDisk(files.data(), folder.resolve("undo"));
      server.launch(Shim.environment(folder.resolve("shim"), control));
      await(server::answers);
      courier.apply(update(1)).join();
      rival.apply(update(1)).join();

      control.set(Dial.SYNCS_HANG, 1);
      CompletableFuture<List<Answer>> first = courier.apply(update(2));
      await(() -> number(server, TOKEN) == 2);
      CompletableFuture<List<Answer>> second = rival.apply(update(2));
      await(() -> second.isDone() || number(server, COMMITTING) == 2);
      server.kill();
      long confirmed = Math.max(tokenIn(first), tokenIn(second));
      disk.losePower(0, new Random(1));
      server.restart();

      assertThat(number(server, TOKEN)).as("The token that outlasted the power loss").isOne();
      assertThat(confirmed).as("Confirmed before the power loss").isLessThan(2);
    }
  }

  private static long tokenIn(CompletableFuture<List<Answer>> call) {
    return call.handle((answers, failure) -> failure == null ? answers.get(0).getToken() : 0L)
        .join();
  }

  private static Target connect(DatabaseServer server) {
    return Targets.connect(Database.newBuilder().setAddress(server.url()).build());
  }

  private static List<Write> update(long token) {
    ByteString value = ByteString.copyFromUtf8(Long.toString(token));
    Write.Builder write = Write.newBuilder().setEntity("a").setValue(value);
    return List.of(write.setToken(token).setPrevious(token - 1).build());
  }

  private static long number(DatabaseServer server, String sql) {
    try (Connection connection = server.connect();
        ResultSet row = connection.createStatement().executeQuery(sql)) {
      assertThat(row.next()).isTrue();
      return row.getLong(1);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Polling.until(PATIENCE, condition)).isTrue();
  }
}
