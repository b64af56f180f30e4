package io.fencepost.peers.postgres;

import static io.fencepost.peers.postgres.Schema.eachPart;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import io.fencepost.harness.workload.Draws;
import io.fencepost.peers.Part;
import io.fencepost.peers.Session.Change;
import io.fencepost.peers.StoredRecord;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One connection, for one thread at a time. An update is two round trips: BEGIN with the locking
 * read, and then the write, the outbox's rows and COMMIT. A patch is one, and so is a read.
 */
final class Backend implements AutoCloseable {
  static final String COLUMNS = "version, " + eachPart("#");

  private static final String UNIQUE_VIOLATION = "23505";
  private static final String READ = "SELECT " + COLUMNS + " FROM record WHERE entity = ?";

  // These take the same parameters, in which a part that does not change is null.
  private static final String INSERT =
      "INSERT INTO record (" + COLUMNS + ", entity) VALUES (?, " + eachPart("?") + ", ?)";
  private static final String UPDATE =
      "UPDATE record SET version = ?, " + eachPart("# = coalesce(?, #)") + " WHERE entity = ?";
  private static final String UPSERT =
      INSERT
          + " ON CONFLICT (entity) DO UPDATE SET version = record.version + 1, "
          + eachPart("# = coalesce(excluded.#, record.#)")
          + " RETURNING version, entity";

  private final Connection connection;
  private final Draws draws;
  private final PreparedStatement read;
  private final PreparedStatement lock;

  // By the number of changed parts, less one.
  private final List<PreparedStatement> inserts = new ArrayList<>();
  private final List<PreparedStatement> updates = new ArrayList<>();
  private final List<PreparedStatement> patches = new ArrayList<>();

  Backend(HostAndPort primary, Draws draws) throws SQLException {
    this.connection = Schema.connect(primary);
    this.draws = draws;
    this.read = connection.prepareStatement(READ);
    this.lock = connection.prepareStatement("BEGIN; " + READ + " FOR UPDATE");
    for (int parts = 1; parts <= Draws.HOME_DATABASES; parts++) {
      String commit = "; INSERT INTO outbox VALUES " + repeat("(?, ?, ?, ?)", parts) + "; COMMIT";
      inserts.add(connection.prepareStatement(INSERT + commit));
      updates.add(connection.prepareStatement(UPDATE + commit));
      patches.add(
          connection.prepareStatement(
              "WITH saved AS (%s) INSERT INTO outbox SELECT * FROM saved, (VALUES %s) AS parts RETURNING version"
                  .formatted(UPSERT, repeat("(?, ?)", parts))));
    }
  }

  /** Reads a row that starts with {@link #COLUMNS}. */
  static StoredRecord record(ResultSet row, int[] homes) throws SQLException {
    List<Part> parts = new ArrayList<>();
    for (int home = 0; home < homes.length; home++) {
      byte[] bytes = row.getBytes(2 + home);
      if (bytes != null) {
        parts.add(new Part(homes[home], bytes));
      }
    }
    return new StoredRecord(row.getLong(1), parts);
  }

  StoredRecord read(int entity) throws SQLException {
    read.setInt(1, entity);
    try (ResultSet rows = read.executeQuery()) {
      return rows.next() ? record(rows, draws.homes(entity)) : StoredRecord.EMPTY;
    }
  }

  long update(int entity, Change change) throws SQLException {
    try {
      return attempt(entity, change);
    } catch (SQLException e) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("ROLLBACK");
      }
      if (!UNIQUE_VIOLATION.equals(e.getSQLState())) {
        throw e;
      }
      // There was no row to lock, and another first write won. Now there is one.
      return update(entity, change);
    }
  }

  long patch(int entity, List<Part> parts) throws SQLException {
    PreparedStatement patch = patches.get(parts.size() - 1);
    int index = bindRecord(patch, entity, draws.homes(entity), 1, parts);
    for (Part part : parts) {
      patch.setInt(++index, part.database());
      patch.setBytes(++index, part.bytes());
    }
    try (ResultSet rows = patch.executeQuery()) {
      rows.next();
      return rows.getLong(1);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private long attempt(int entity, Change change) throws SQLException {
    int[] homes = draws.homes(entity);
    StoredRecord record = lock(entity, homes);
    List<Part> parts = change.of(record).join();
    long version = record.version() + 1;
    PreparedStatement write = (record.version() == 0 ? inserts : updates).get(parts.size() - 1);
    int index = bindRecord(write, entity, homes, version, parts);
    for (Part part : parts) {
      write.setLong(++index, version);
      write.setInt(++index, entity);
      write.setInt(++index, part.database());
      write.setBytes(++index, part.bytes());
    }
    write.execute();
    return version;
  }

  private StoredRecord lock(int entity, int[] homes) throws SQLException {
    lock.setInt(1, entity);
    lock.execute();
    lock.getMoreResults(); // The first result is that of BEGIN.
    try (ResultSet rows = lock.getResultSet()) {
      return rows.next() ? record(rows, homes) : StoredRecord.EMPTY;
    }
  }

  /** Returns the index of the last parameter that it set. */
  private static int bindRecord(
      PreparedStatement statement, int entity, int[] homes, long version, List<Part> parts)
      throws SQLException {
    byte[][] byHome = new byte[Draws.HOME_DATABASES][];
    parts.forEach(part -> byHome[Ints.indexOf(homes, part.database())] = part.bytes());
    int index = 0;
    statement.setLong(++index, version);
    for (byte[] bytes : byHome) {
      statement.setBytes(++index, bytes);
    }
    statement.setInt(++index, entity);
    return index;
  }

  private static String repeat(String row, int times) {
    return String.join(", ", Collections.nCopies(times, row));
  }
}
