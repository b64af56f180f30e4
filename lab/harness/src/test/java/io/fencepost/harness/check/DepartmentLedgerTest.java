package io.fencepost.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Chart;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.RunningHash;
import io.fencepost.testbed.DatabaseServer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plays a patient's three updates into each schema by hand, and then plants faults in it. */
class DepartmentLedgerTest {
  /** In the statement, {@code $2} is the second update's id. */
  private record Planted(Rule noticedAs, String sql) {}

  private static final List<Planted> IN_ROWS =
      List.of(
          new Planted(Rule.STORE_DISAGREES, "UPDATE patients_0 SET weight = weight + 0.1"),
          new Planted(Rule.STORE_DISAGREES, "UPDATE patients_0 SET note = 'other'"));

  private static final List<Planted> IN_AUDIT =
      List.of(
          new Planted(Rule.MISSING_WRITE, "DELETE FROM audit WHERE write_id = $2"),
          new Planted(Rule.NEVER_SENT, "UPDATE audit SET bed = 9 WHERE write_id = $2"),
          new Planted(Rule.NEVER_SENT, "UPDATE audit SET write_id = -1 WHERE write_id = $2"),
          new Planted(Rule.OUT_OF_ORDER, "UPDATE audit SET id = 1000 WHERE write_id = $2"),
          new Planted(Rule.APPLIED_TWICE, "UPDATE patients_0 SET run = run"));

  private static final List<Planted> IN_ORDERS =
      List.of(
          new Planted(Rule.MISSING_WRITE, "DELETE FROM orders WHERE write_id = $2"),
          new Planted(Rule.WRONG_TOKEN, "UPDATE orders SET token = 25 WHERE write_id = $2"),
          new Planted(Rule.OUT_OF_ORDER, "UPDATE orders SET id = 1000 WHERE write_id = $2"),
          new Planted(Rule.STORE_DISAGREES, "UPDATE fencepost_fence SET token = 20"),
          new Planted(
              Rule.APPLIED_TWICE,
              "INSERT INTO orders (patient, token, previous, write_id, run, drug) SELECT patient,"
                  + " token, previous, write_id, run, drug FROM orders WHERE write_id = $2"));

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource(DatabaseServer.Kind.class)
  void everyPlantedFaultIsNoticed(DatabaseServer.Kind kind) {
    try (DatabaseServer server = DatabaseServer.start(kind, folder)) {
      for (Writing writing : Writing.values()) {
        if (writing.isDepartment()) {
          server.execute("CREATE DATABASE hospital_" + writing.label());
          plantEach(server.url().replace("/hospital", "/hospital_" + writing.label()), writing);
        }
      }
    }
  }

  private static void plantEach(String url, Writing writing) {
    Workload workload =
        Workload.parse(
            """
            {"name": "w", "seed": 1, "entities": 1, "clients": 1, "duration": 1,
             "databases": [{"name": "records", "kind": "postgres", "write": "%s"}],
             "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"hot": 1},
                          "touches": [1, 1], "bytes": [10, 20]}]}
            """
                .formatted(writing.label()));
    DepartmentSchema.install(url, 0, writing);
    AuditTable.execute(url, List.of("CREATE TABLE fencepost_fence (entity text, token bigint)"));
    assertThat(rulesBrokenBy("SELECT 1", url, workload)).as(writing.label()).isEmpty();

    List<Planted> faults = new ArrayList<>(IN_ROWS);
    faults.addAll(writing.hasAudit() ? IN_AUDIT : List.of());
    faults.addAll(writing.hasOrders() ? IN_ORDERS : List.of());
    if (writing.sendsOrders()) {
      faults.add(new Planted(Rule.NEVER_SENT, "UPDATE orders SET drug = 'other'"));
    }
    for (Planted fault : faults) {
      List<Rule> broken = rulesBrokenBy(fault.sql(), url, workload);
      assertThat(broken).as("%s: %s", writing, fault).isNotEmpty();
      // With two histories, a row that has lost its partner is something that nobody sent.
      if (writing != Writing.WARD && !(writing.hasAudit() && IN_ROWS.contains(fault))) {
        assertThat(broken).as("%s: %s", writing, fault).contains(fault.noticedAs());
      }
    }
  }

  private static List<Rule> rulesBrokenBy(String fault, String url, Workload workload) {
    Draws draws = new Draws(workload);
    Writing writing = draws.writingOf(0);
    List<String> sql = new ArrayList<>();
    sql.addAll(writing.hasOrders() ? List.of("DELETE FROM orders") : List.of());
    sql.addAll(writing.hasAudit() ? List.of("DELETE FROM audit") : List.of());
    sql.addAll(List.of("DELETE FROM patients_0", "DELETE FROM fencepost_fence"));
    History history = History.inMemory();
    long fromMicros = HistoryClock.nowMicros();
    long digest = 0;
    for (int number = 1; number <= 3; number++) {
      long id = WriteIds.of(0, number);
      long token = 10L * number;
      long micros = fromMicros + token;
      Stay stay = writing.hasBeds() ? new Stay(number, Stay.NONE) : Stay.NOWHERE;
      Operation update =
          history.begin(new Call(id, Op.UPDATE, Conduct.NORMAL, 0, 0, micros), 0, micros);
      update.recordShown(token - 10, digest, micros + 1);
      update.recordStay(stay);
      update.recordSent(micros + 2);
      update.recordToken(token);
      update.recordEnded(Outcome.SUCCEEDED, Code.CODE_UNSPECIFIED, micros + 3);
      Chart chart = draws.chart(id, 0, 0, stay);
      digest = RecordDigest.term(0, RunningHash.ofValue(ByteString.copyFrom(chart.bytes())));
      sql.addAll(delivery(draws, chart, token));
    }
    sql.add("INSERT INTO fencepost_fence VALUES ('patient/0', 30)");
    sql.add(fault.replace("$2", Long.toString(WriteIds.of(0, 2))));
    AuditTable.execute(url, sql);

    var circumstances =
        new Circumstances(
            fromMicros, HistoryClock.nowMicros() + 1_000_000, List.of(), List.of(), true, 0);
    return Checker.check(workload, history, StoreContents.read(draws, List.of(url)), circumstances)
        .verdict()
        .violations()
        .stream()
        .map(Verdict.Violation::rule)
        .toList();
  }

  private static List<String> delivery(Draws draws, Chart chart, long token) {
    if (draws.writingOf(0) == Writing.PROCEDURE) {
      return List.of(
          "CALL set_patient('patient/0', %d, %d, %d, 0, '%s', %s, '%s')"
              .formatted(
                  token, token - 10, chart.id(), chart.name(), chart.weight(), chart.note()));
    }
    String write =
        token == 10
            ? "INSERT INTO patients_0 VALUES (0, %d, 0, %s, NULL, '%s', %s, '%s')"
            : "UPDATE patients_0 SET write_id = %d, bed = %s, name = '%s', weight = %s, note = '%s'";
    Object bed = chart.stay().bed() == Stay.NONE ? "NULL" : chart.stay().bed();
    List<String> sql = new ArrayList<>();
    sql.add(write.formatted(chart.id(), bed, chart.name(), chart.weight(), chart.note()));
    for (byte[] event : draws.events(chart.id(), 0, new int[] {0}, 0)) {
      String drug = new String(event, StandardCharsets.US_ASCII).replaceAll(".*:\"|\"}", "");
      sql.add(
          "INSERT INTO orders (patient, token, previous, write_id, run, drug) VALUES (0, %d, %d, %d, 0, '%s')"
              .formatted(token, token - 10, chart.id(), drug));
    }
    return sql;
  }
}
