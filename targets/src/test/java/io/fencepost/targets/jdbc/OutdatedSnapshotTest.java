package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import io.fencepost.targets.TargetConformance;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MariaDB refuses to read a table that is newer than the transaction's snapshot. */
class OutdatedSnapshotTest extends OnEachServer {
  OutdatedSnapshotTest() {
    super(Server.MARIADB);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{columns: {table: t, key_column: id, fields: {n: n}}}",
        """
        {statements: {write: "INSERT INTO t VALUES (:entity, :value.n)", keys: "SELECT id FROM t WHERE id > :after",
          read: "SELECT JSON_OBJECT('n', n) FROM t WHERE id = :entity"}}"""
      })
  void aReadThatWaitsForATableToBeFilledAndRenamedFindsItsRows(String options) throws SQLException {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u LIKE t");
    Target target = connect(options);
    offer(target, TargetConformance.write("1", 1, 0, "{\"n\":7}"));
    List<HeldRow> usual = target.read(List.of("1"), true).join();
    try (Connection other = server.process().connect()) {
      other.setAutoCommit(false);
      Sql.run(other, "INSERT INTO u VALUES (1, 7)");
      var swap = CompletableFuture.runAsync(() -> server.execute("RENAME TABLE t TO v, u TO t"));
      awaitWaiters(1, swap);
      CompletableFuture<List<HeldRow>> read = target.read(List.of("1"), true);
      awaitWaiters(2, read);
      other.commit();
      swap.join();
      assertThat(read.join()).isEqualTo(usual);
    }
  }

  private void awaitWaiters(int count, CompletableFuture<?> last) {
    String sql = "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
    while (!last.isDone() && server.query(sql).size() < count) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aCallBeginsAgainIfAnotherNodeMakesATableMeanwhile() {
    server.execute("CREATE TABLE old (id int)");
    String url = server.process().url();
    Database database = Database.newBuilder().setName("lab").setAddress(url).build();
    AtomicInteger tries = new AtomicInteger();
    DatabaseCalls.Work<Integer> readBoth =
        connection -> {
          MariaDb.at(url).beginSnapshot(connection);
          Sql.run(connection, "SELECT * FROM old");
          if (tries.incrementAndGet() == 1) {
            server.execute("CREATE TABLE new (id int)");
          }
          Sql.run(connection, "SELECT * FROM new");
          return tries.get();
        };

    try (DatabaseCalls calls = new DatabaseCalls(MariaDb.at(url), database)) {
      assertThat(calls.submit(readBoth).join()).isEqualTo(2);
    }
  }
}
