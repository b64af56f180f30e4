package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** MariaDB refuses to read a table that is newer than the transaction's snapshot. */
class OutdatedSnapshotTest extends OnEachServer {
  OutdatedSnapshotTest() {
    super(Server.MARIADB);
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
