package io.fencepost.harness.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.harness.workload.Chart;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link DepartmentSchema} has recorded by itself. An audit row or an order names its
 * write, and lacks the name, weight and note, so those are drawn again. The rows of the patients
 * are read whole.
 */
final class DepartmentLedger implements Ledger {
  /** A row of {@code audit} or of {@code orders}. */
  private record Entry(
      int patient,
      long id,
      int run,
      Stay stay,
      long token,
      long previous,
      String drug,
      long micros) {
    boolean isOfSameWrite(Entry other) {
      return patient == other.patient && id == other.id && run == other.run;
    }
  }

  private final String url;
  private final Draws draws;
  private final int database;
  private final Writing writing;

  DepartmentLedger(String url, Draws draws, int database) {
    this.url = url;
    this.draws = draws;
    this.database = database;
    this.writing = draws.writingOf(database);
  }

  @Override
  public long position() {
    throw new UnsupportedOperationException("a department's history is only read whole");
  }

  @Override
  public void history(long afterPosition, Consumer<AppliedWrite> visitor) {
    if (!writing.hasAudit()) {
      SqlRows.forEach(url, orders(), DepartmentLedger::entry, it -> visitor.accept(ordered(it)));
    } else if (!writing.hasOrders()) {
      SqlRows.forEach(url, audit(), DepartmentLedger::entry, it -> visitor.accept(audited(it)));
    } else {
      pairAuditWithOrders(visitor);
    }
  }

  @Override
  public void scan(Consumer<StoredEntity> visitor) {
    if (isEmpty()) {
      return; // There may be no fence yet.
    }
    String token =
        writing.hasOrders()
            ? "(SELECT token FROM fencepost_fence WHERE entity = concat('patient/', id))"
            : Long.toString(NO_TOKEN);
    SqlRows.forEach(
        url,
        "SELECT id, write_id, run, bed, mother, name, weight, note, %s FROM %s"
            .formatted(token, DepartmentSchema.patients(database)),
        DepartmentLedger::stored,
        visitor);
  }

  @Override
  public boolean keepsSums() {
    return false;
  }

  @Override
  public void close() {}

  private boolean isEmpty() {
    String any = "SELECT id FROM " + DepartmentSchema.patients(database) + " LIMIT 1";
    try (var rows = new SqlRows<>(url, any, row -> row.getLong(1))) {
      return rows.next() == null;
    }
  }

  /**
   * A patient's audit rows and orders must name the same writes in the same order. One that lacks
   * its partner is passed on alone, and so is something that nobody sent.
   */
  private void pairAuditWithOrders(Consumer<AppliedWrite> visitor) {
    try (var audit = new SqlRows<>(url, audit(), DepartmentLedger::entry);
        var orders = new SqlRows<>(url, orders(), DepartmentLedger::entry)) {
      @Nullable Entry change = audit.next();
      @Nullable Entry order = orders.next();
      while (change != null || order != null) {
        if (change != null && order != null && change.isOfSameWrite(order)) {
          visitor.accept(withOrder(audited(change), order));
          change = audit.next();
          order = orders.next();
        } else if (change != null && (order == null || change.patient() <= order.patient())) {
          visitor.accept(audited(change));
          change = audit.next();
        } else if (order != null) {
          visitor.accept(ordered(order).toBuilder().clearValueHash().build());
          order = orders.next();
        }
      }
    }
  }

  private AppliedWrite audited(Entry entry) {
    byte[] part =
        draws.mayHaveDrawn(entry.id())
            ? draws.chart(entry.id(), entry.run(), database, entry.stay()).bytes()
            : new byte[0];
    return AppliedWrite.newBuilder()
        .setEntity(Draws.key(entry.patient()))
        .setToken(NO_TOKEN)
        .setPrevious(NO_TOKEN)
        .setValueHash(RunningHash.ofValue(wrap(part)))
        .setAppliedAtMicros(entry.micros())
        .build();
  }

  private AppliedWrite ordered(Entry order) {
    return withOrder(audited(order), order);
  }

  private AppliedWrite withOrder(AppliedWrite write, Entry order) {
    ByteString event = wrap(Chart.order(order.id(), order.run(), order.drug()));
    return write.toBuilder()
        .setToken(order.token())
        .setPrevious(order.previous())
        .setEventsHash(
            writing.sendsOrders() ? RunningHash.withEvent(0, Draws.EVENT_TYPE, event) : 0)
        .setAppliedAtMicros(Math.max(write.getAppliedAtMicros(), order.micros()))
        .build();
  }

  private String audit() {
    return entries("bed, mother, 0, 0, ''", "audit");
  }

  private String orders() {
    return entries("NULL, NULL, token, previous, drug", "orders");
  }

  /** PostgreSQL knows when a row was committed, until it has frozen it. MariaDB does not. */
  private String entries(String ownColumns, String table) {
    String seconds =
        AuditTable.isPostgres(url)
            ? "extract(epoch FROM coalesce(pg_xact_commit_timestamp(xmin), at))"
            : "UNIX_TIMESTAMP(at)";
    return "SELECT patient, write_id, run, %s, floor(%s * 1000000) FROM %s ORDER BY patient, id"
        .formatted(ownColumns, seconds, table);
  }

  private static Entry entry(ResultSet row) throws SQLException {
    return new Entry(
        row.getInt(1),
        row.getLong(2),
        row.getInt(3),
        stay(row),
        row.getLong(6),
        row.getLong(7),
        row.getString(8),
        row.getLong(9));
  }

  private static StoredEntity stored(ResultSet row) throws SQLException {
    Chart chart =
        new Chart(
            row.getLong(2),
            row.getInt(3),
            stay(row),
            row.getString(6),
            row.getString(7),
            row.getString(8));
    return StoredEntity.newBuilder()
        .setEntity(Draws.key(row.getInt(1)))
        .setToken(row.getLong(9))
        .setValue(wrap(chart.bytes()))
        .build();
  }

  private static Stay stay(ResultSet row) throws SQLException {
    return new Stay(orNone(row, 4), orNone(row, 5));
  }

  private static int orNone(ResultSet row, int column) throws SQLException {
    int number = row.getInt(column);
    return row.wasNull() ? Stay.NONE : number;
  }

  private static ByteString wrap(byte[] bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
