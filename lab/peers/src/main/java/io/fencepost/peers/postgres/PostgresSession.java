package io.fencepost.peers.postgres;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.harness.workload.Draws;
import io.fencepost.peers.Part;
import io.fencepost.peers.Session;
import io.fencepost.peers.StoredRecord;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** A pool of connections to the primary, with as many threads. */
final class PostgresSession implements Session {
  private static final int ROWS_FETCHED_AT_ONCE = 1_000;

  private interface Work<T> {
    T on(Backend backend) throws SQLException;
  }

  private interface RowVisitor {
    void visit(ResultSet row) throws SQLException;
  }

  private final HostAndPort primary;
  private final Draws draws;
  private final ExecutorService threads;

  /** Last in, first out, so that the server's busy processes are few and warm. */
  private final Deque<Backend> idle = new ConcurrentLinkedDeque<>();

  PostgresSession(HostAndPort primary, Draws draws, int connections) throws SQLException {
    this.primary = primary;
    this.draws = draws;
    this.threads =
        Executors.newFixedThreadPool(
            connections,
            new ThreadFactoryBuilder().setNameFormat("postgres-%d").setDaemon(true).build());
    for (int i = 0; i < connections; i++) {
      idle.push(new Backend(primary, draws));
    }
  }

  @Override
  public String description() {
    return "PostgreSQL %s, a primary and two synchronous standbys (ANY 1)"
        .formatted(Schema.ask(primary, "SHOW server_version").orElse("").split(" ", -1)[0]);
  }

  @Override
  public CompletableFuture<StoredRecord> read(int entity) {
    return submit(backend -> backend.read(entity));
  }

  @Override
  public CompletableFuture<Long> update(int entity, Change change) {
    return submit(backend -> backend.update(entity, change));
  }

  @Override
  public CompletableFuture<Long> patch(int entity, List<Part> parts) {
    return submit(backend -> backend.patch(entity, parts));
  }

  @Override
  public void forEachRecord(ObjIntConsumer<StoredRecord> visitor) {
    scan(
        "SELECT " + Backend.COLUMNS + ", entity FROM record",
        row -> {
          int entity = row.getInt("entity");
          visitor.accept(Backend.record(row, draws.homes(entity)), entity);
        });
  }

  @Override
  public void forEachOutboxEntry(Consumer<OutboxEntry> visitor) {
    scan(
        "SELECT entity, version, database, part FROM outbox",
        row ->
            visitor.accept(
                new OutboxEntry(
                    row.getInt(1), row.getLong(2), new Part(row.getInt(3), row.getBytes(4)))));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    try {
      for (Backend backend : idle) {
        backend.close();
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  private <T> CompletableFuture<T> submit(Work<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          Backend backend = idle.pop();
          try {
            return work.on(backend);
          } catch (SQLException e) {
            throw failure(e);
          } finally {
            idle.push(backend);
          }
        },
        threads);
  }

  private void scan(String query, RowVisitor visitor) {
    try (Connection connection = Schema.connect(primary);
        PreparedStatement statement = connection.prepareStatement(query)) {
      connection.setAutoCommit(false); // Otherwise the driver fetches every row first.
      statement.setFetchSize(ROWS_FETCHED_AT_ONCE);
      ResultSet rows = statement.executeQuery();
      while (rows.next()) {
        visitor.visit(rows);
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  private static IllegalStateException failure(SQLException cause) {
    return new IllegalStateException("PostgreSQL: " + cause.getMessage(), cause);
  }
}
