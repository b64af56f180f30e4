package io.fencepost.examples.tour;

import static io.fencepost.examples.tour.Checks.check;
import static io.fencepost.examples.tour.Checks.checkSoon;

import io.fencepost.client.Fencepost;
import io.fencepost.examples.Admissions;
import io.fencepost.testbed.DatabaseServer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** Follows docs/hospital.md, and judges {@link Admissions} by the tables. */
final class WardTour {
  private static final int FIRST_STAY = 2_000;
  private static final int STAYS = 20;

  private final Hospital hospital;
  private final Fencepost fencepost;
  private final Admissions clerk;
  private Department tables;

  WardTour(Hospital hospital, Fencepost fencepost) {
    this.hospital = hospital;
    this.fencepost = fencepost;
    clerk = new Admissions(fencepost);
    tables = hospital.admissions;
  }

  void run() throws Exception {
    for (String script : List.of("existing.sql", "history.sql", "account.sql")) {
      tables.runScript(script);
    }
    DatabaseServer standby = hospital.startStandby();
    mapChildRows(
        tables.url().replace("/hospital", ",127.0.0.1:%d/hospital".formatted(standby.port())));
    passABedOn();
    merge();
    failOver(new Department("admissions", standby));
  }

  private void mapChildRows(String url) throws Exception {
    System.out.println("\n5. Admissions keeps allergies and encounters in child tables");
    hospital.add(tables, url, " --import");
    hospital.add(new Department("beds", tables.server()), url, "");
    hospital.run("import admissions");
    String part = fencepost.get("patient/7").part("admissions").orElseThrow();
    check("patient/7 has its rows as its part: " + part, part.contains("latex"));
    clerk.noteAllergy(7, "nuts", "severe");
    checkSoon(
        "a new allergy is one INSERT, and no other child row is touched",
        () ->
            tables
                .query("SELECT concat(change, ' ', child->>'substance') FROM audit")
                .equals(List.of("INSERT nuts")));
  }

  private void passABedOn() throws Exception {
    System.out.println("\n6. Two patients want bed B7");
    clerk.admit(8, 1008, "B7");
    check(
        "the second is refused, and nothing is saved", isRefused(() -> clerk.admit(9, 1009, "B7")));
    clerk.discharge(8, 1008);
    clerk.admit(9, 1009, "B7");
    checkSoon(
        "after a discharge, the unique index lets the second have it",
        () -> inBed("B7").equals(List.of("9")));
  }

  private void merge() throws Exception {
    System.out.println("\n7. patient/8 proves to be patient/7");
    clerk.merge(8, 7);
    clerk.merge(8, 7);
    checkSoon(
        "merged twice, patient/7 has each encounter and allergy of both once",
        () ->
            childrenOf(7, "id", "encounters").equals(List.of("7", "8", "1008"))
                && childrenOf(7, "substance", "allergies")
                    .equals(List.of("latex", "nuts", "penicillin")));
    check(
        "a late allergy for patient/8 is refused",
        isRefused(() -> clerk.noteAllergy(8, "eggs", "mild")));
  }

  private void failOver(Department standby) throws Exception {
    System.out.printf(
        "%n8. The standby falls behind, %d patients pass through bed B9, and PostgreSQL is killed%n",
        STAYS);
    checkSoon("the standby has the merge", () -> changesIn(standby).equals(changesIn(tables)));
    standby.server().stopFollowing();
    IntStream.range(0, STAYS).forEach(this::stay);
    checkSoon("the primary has confirmed each stay", () -> finishedIn(tables) == STAYS);
    List<String> changes = changesIn(tables);
    tables.server().kill();
    check("the standby has none of them", finishedIn(standby) == 0);
    standby.server().promote();
    tables = standby;
    clerk.admit(10, 3_000, "B9");
    checkSoon(
        "once promoted, it gets them with no command, and then a new admission to that bed",
        () -> inBed("B9").equals(List.of("10")));
    List<String> now = changesIn(tables);
    check(
        "its audit table has each change once, in the same order",
        now.subList(0, now.size() - 1).equals(changes));
    String claim = "SELECT value FROM fencepost_nodes.fencepost_parts WHERE entity = 'bed/B9'";
    checkSoon(
        "the table of beds is up to date too", () -> tables.query(claim).equals(List.of("3000")));
    hospital.run("database verify admissions");
  }

  private void stay(int number) {
    clerk.admit(100 + number, FIRST_STAY + number, "B9");
    clerk.discharge(100 + number, FIRST_STAY + number);
  }

  private List<String> inBed(String bed) throws SQLException {
    return tables.query(
        "SELECT patient_id FROM encounters WHERE status = 'active' AND bed = '%s'".formatted(bed));
  }

  private List<String> childrenOf(int patient, String column, String table) throws SQLException {
    return tables.query(
        "SELECT %s FROM %s WHERE patient_id = %d ORDER BY 1".formatted(column, table, patient));
  }

  private static int finishedIn(Department server) throws SQLException {
    return server
        .query("SELECT id FROM encounters WHERE status = 'finished' AND bed = 'B9'")
        .size();
  }

  private static List<String> changesIn(Department server) throws SQLException {
    return server.query("SELECT concat(change, child) FROM audit ORDER BY place");
  }

  private static boolean isRefused(Runnable call) {
    try {
      call.run();
      return false;
    } catch (Admissions.NotAllowedException refusal) {
      return true;
    }
  }
}
