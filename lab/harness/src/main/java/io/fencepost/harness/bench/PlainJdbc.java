package io.fencepost.harness.bench;

import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.check.DepartmentSchema;
import io.fencepost.harness.crew.Background;
import io.fencepost.harness.workload.Chart;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.harness.workload.WriteIds;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a department's schema takes from a program that promises nothing: batches of plain
 * statements, with no fence, no guard and no order between connections. It overwrites the rows, so
 * it comes after the verdict.
 */
final class PlainJdbc {
  private static final List<Integer> CONNECTIONS = List.of(1, 8, 16);
  private static final int BATCH_ROWS = 1_000;
  private static final Duration LONGEST_TRIAL = Duration.ofSeconds(3);

  private static final String UPDATE =
      "UPDATE %s SET write_id = ?, run = 0, name = ?, weight = ?, note = ?, bed = ?,"
          + " mother = ? WHERE id = ?";
  private static final String CALL = "CALL set_patient(?, ?, 1, ?, 0, ?, ?, ?)";
  private static final String ORDER =
      "INSERT INTO orders (patient, token, previous, write_id, run, drug) VALUES (?, ?, 1, ?, 0, ?)";

  /** One connection at a time writes it. */
  private static final class Patient {
    final long id;
    @Nullable Long bed;
    @Nullable Long mother;

    Patient(long id, @Nullable Long bed, @Nullable Long mother) {
      this.id = id;
      this.bed = bed;
      this.mother = mother;
    }
  }

  private final String url;
  private final Draws draws;
  private final int database;
  private final String table;
  private final Writing writing;
  private final List<Patient> patients = new ArrayList<>();
  private final AtomicLong writes = new AtomicLong();

  /** Counts down, since the traffic's beds count up. */
  private final AtomicLong newBed = new AtomicLong();

  private PlainJdbc(String url, Draws draws, int database) {
    this.url =
        url
            + (AuditTable.isPostgres(url)
                ? "&reWriteBatchedInserts=true"
                : "&useServerPrepStmts=true");
    this.draws = draws;
    this.database = database;
    this.table = DepartmentSchema.patients(database);
    this.writing = draws.writingOf(database);
  }

  /** Rows a second, by the number of connections. A short run gets short trials. */
  static Map<Integer, Long> measure(String url, Draws draws, int database, double runSeconds) {
    long trialNanos = Math.min(LONGEST_TRIAL.toNanos(), (long) (runSeconds * 1e9 / 8));
    PlainJdbc jdbc = new PlainJdbc(url, draws, database);
    jdbc.readPatients();
    Collections.shuffle(jdbc.patients, new Random(0));
    Map<Integer, Long> rates = new LinkedHashMap<>();
    for (int connections : CONNECTIONS) {
      if (jdbc.patients.size() >= connections) {
        rates.put(connections, jdbc.rowsPerSecond(connections, trialNanos));
      }
    }
    return rates;
  }

  private void readPatients() {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT id, bed, mother FROM " + table + " ORDER BY id")) {
      while (rows.next()) {
        patients.add(new Patient(rows.getLong(1), orNull(rows, 2), orNull(rows, 3)));
      }
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot read the patients at " + url, e);
    }
  }

  private long rowsPerSecond(int connections, long trialNanos) {
    int size = patients.size() / connections;
    List<CompletableFuture<Double>> rates =
        IntStream.range(0, connections)
            .mapToObj(at -> patients.subList(at * size, (at + 1) * size))
            .map(own -> Background.call(() -> rowsPerSecond(own, trialNanos)))
            .toList();
    return Math.round(rates.stream().mapToDouble(CompletableFuture::join).sum());
  }

  /** The first batch prepares the statements, and is not timed. */
  private double rowsPerSecond(List<Patient> own, long trialNanos) throws SQLException {
    SplittableRandom random = new SplittableRandom(own.get(0).id);
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      commitBatch(connection, own, random);
      long beganNanos = System.nanoTime();
      long rows = 0;
      do {
        rows += commitBatch(connection, own, random);
      } while (System.nanoTime() - beganNanos < trialNanos);
      return rows * 1e9 / (System.nanoTime() - beganNanos);
    }
  }

  /**
   * No row comes twice in a batch. PostgreSQL would then check its foreign key again, and wait for
   * a mother whom another connection is moving.
   */
  private int commitBatch(Connection connection, List<Patient> own, SplittableRandom random)
      throws SQLException {
    int rows = Math.min(BATCH_ROWS, own.size());
    int first = random.nextInt(own.size());
    boolean calls = writing == Writing.PROCEDURE;
    try (PreparedStatement write =
            connection.prepareStatement(calls ? CALL : UPDATE.formatted(table));
        PreparedStatement order =
            writing.sendsOrders() ? connection.prepareStatement(ORDER) : null) {
      for (int row = 0; row < rows; row++) {
        Patient patient = own.get((first + row) % own.size());
        long id = WriteIds.of(0, writes.incrementAndGet());
        Chart chart = draws.chart(id, 0, database, Stay.NOWHERE);
        BigDecimal weight = new BigDecimal(chart.weight());
        if (writing.hasBeds()) {
          move(patient, own, random);
        }
        if (calls) {
          add(write, Draws.key((int) patient.id), id, id, chart.name(), weight, chart.note());
        } else {
          add(
              write,
              id,
              chart.name(),
              weight,
              chart.note(),
              patient.bed,
              patient.mother,
              patient.id);
        }
        if (order != null) {
          add(order, patient.id, id, id, chart.name());
        }
      }
      write.executeBatch();
      if (order != null) {
        order.executeBatch();
      }
    }
    connection.commit();
    return rows;
  }

  /** As often as in the traffic, but so that no connection waits for another. */
  private void move(Patient patient, List<Patient> own, SplittableRandom random) {
    if (random.nextDouble() < Stay.MOVING_SHARE) {
      patient.bed = newBed.decrementAndGet();
    }
    if (random.nextDouble() < Stay.NEW_MOTHER_SHARE) {
      patient.mother = own.get(random.nextInt(own.size())).id;
    }
  }

  private static @Nullable Long orNull(ResultSet row, int column) throws SQLException {
    long number = row.getLong(column);
    return row.wasNull() ? null : number;
  }

  private static void add(PreparedStatement statement, @Nullable Object... values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        statement.setNull(i + 1, Types.BIGINT);
      } else {
        statement.setObject(i + 1, values[i]);
      }
    }
    statement.addBatch();
  }
}
