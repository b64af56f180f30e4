package io.fencepost.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A real database's history: a table to which a trigger adds every change to the rows, in the
 * change's own transaction. It is read in plain SQL, so that the verdict owes nothing to the code
 * that it judges.
 */
public final class AuditTable implements Ledger {
  /** Entities whose keys begin so are left out of the history. Whoever writes them checks them. */
  public static final String NOT_OF_WORKLOAD = "probe/";

  public static final String IS_OF_WORKLOAD = "entity NOT LIKE '" + NOT_OF_WORKLOAD + "%'";

  private final String url;

  AuditTable(String url) {
    this.url = url;
  }

  /** To be called before the first update. */
  public static void install(String url) {
    // The target makes its own table, on first use.
    try (Target target = Targets.connect(Database.newBuilder().setAddress(url).build())) {
      target.read(List.of("none"), /* withValues= */ false).join();
    }
    String script = isPostgres(url) ? "audit-postgres.sql" : "audit-mariadb.sql";
    runScript(url, Resources.getResource(AuditTable.class, script));
  }

  /** Makes a department's own table with its history, before any cluster has the database. */
  public static void installOwn(String url, Writing writing) {
    String script =
        "%s-%s.sql".formatted(writing.label(), isPostgres(url) ? "postgres" : "mariadb");
    runScript(url, Resources.getResource(AuditTable.class, script));
  }

  /**
   * The options that have a database write what {@link #installOwn} has made. Those for parts
   * declare that the audit of {@link #install} ties no entities, although it reads their table.
   */
  public static URL optionsFor(Writing writing) {
    return Resources.getResource(AuditTable.class, writing.label() + ".json");
  }

  /** Its statements have an empty line between them. */
  public static void runScript(String url, URL script) {
    try {
      execute(url, Splitter.on("\n\n").splitToList(Resources.toString(script, UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void execute(String url, List<String> statements) {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot audit " + url + ": " + e.getMessage(), e);
    }
  }

  public static boolean isPostgres(String url) {
    return url.startsWith("jdbc:postgresql:");
  }

  @Override
  public long position() {
    AtomicLong last = new AtomicLong();
    SqlRows.forEach(
        url, "SELECT max(place) FROM fencepost_audit", row -> row.getLong(1), last::set);
    return last.get();
  }

  @Override
  public void history(long afterPosition, Consumer<AppliedWrite> visitor) {
    SqlRows.forEach(
        url,
        "SELECT entity, token, value, previous, applied_micros FROM fencepost_audit"
            + (" WHERE place > " + afterPosition + " AND " + IS_OF_WORKLOAD + " ORDER BY place"),
        row ->
            AppliedWrite.newBuilder()
                .setEntityBytes(bytes(row, 1))
                .setToken(row.getLong(2))
                .setValueHash(RunningHash.ofValue(bytes(row, 3)))
                .setPrevious(row.getLong(4))
                .setAppliedAtMicros(row.getLong(5))
                .build(),
        visitor);
  }

  @Override
  public void scan(Consumer<StoredEntity> visitor) {
    SqlRows.forEach(
        url,
        "SELECT entity, token, value FROM fencepost_audited_rows WHERE " + IS_OF_WORKLOAD,
        row ->
            StoredEntity.newBuilder()
                .setEntityBytes(bytes(row, 1))
                .setToken(row.getLong(2))
                .setValue(bytes(row, 3))
                .build(),
        visitor);
  }

  @Override
  public boolean keepsSums() {
    return false;
  }

  @Override
  public void close() {}

  private static ByteString bytes(ResultSet row, int column) throws SQLException {
    byte[] bytes = row.getBytes(column);
    return bytes == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes);
  }
}
