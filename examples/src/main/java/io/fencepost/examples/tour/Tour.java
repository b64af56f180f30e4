package io.fencepost.examples.tour;

import static io.fencepost.examples.tour.Checks.check;
import static io.fencepost.examples.tour.Checks.checkSoon;
import static io.fencepost.examples.tour.Checks.isRefused;

import io.fencepost.client.Fencepost;
import io.fencepost.examples.Dispensary;
import io.fencepost.examples.Order;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Follows docs/migrating.md there and back, and judges the {@link Dispensary} by the tables. */
public final class Tour {
  private static final int DIFFERS = 3;
  private static final String OLD_DISPENSE =
      "UPDATE prescriptions SET tablets_left = tablets_left - 1 WHERE patient_id = 9";
  private static final String OLD_CHARGE =
      "INSERT INTO charges VALUES (NULL, 9, 'by hand', 'ASPIRIN', 1)";

  private final Hospital hospital;
  private final Department pharmacy;
  private final Department billing;

  private Tour(Hospital hospital) {
    this.hospital = hospital;
    pharmacy = hospital.pharmacy;
    billing = hospital.billing;
  }

  public static void main(String[] arguments) throws Exception {
    System.out.println(
        "Starting three nodes, PostgreSQL for pharmacy and admissions, and MariaDB for billing.");
    Hospital hospital = new Hospital();
    try {
      new Tour(hospital).run();
    } catch (Exception failure) {
      hospital.printLogs();
      throw failure;
    }
  }

  private void run() throws Exception {
    moveIn();
    dispenseThroughAnOutage();
    parkAndRetry();
    findABypass();
    try (Fencepost fencepost = Fencepost.connect(hospital.endpoints())) {
      new WardTour(hospital, fencepost).run();
    }
    moveBack();
    System.out.println("\nAll is well.");
  }

  private void moveIn() throws Exception {
    System.out.println("\n1. Shut out the old writers, and adopt pharmacy's rows");
    for (Department department : List.of(pharmacy, billing)) {
      department.runScript("existing.sql");
      department.runScript("account.sql");
      department.runScript("guard.sql");
    }
    check(
        "the old application has lost its rights in both databases",
        isRefused("denied", () -> pharmacy.asOldApplication(OLD_DISPENSE))
            && isRefused("denied", () -> billing.asOldApplication(OLD_CHARGE)));
    check(
        "the guard triggers stop even an administrator",
        isRefused("through Fencepost", () -> pharmacy.asAdministrator(OLD_DISPENSE))
            && isRefused("through Fencepost", () -> billing.asAdministrator(OLD_CHARGE)));
    hospital.add(pharmacy, pharmacy.url(), " --import");
    hospital.add(billing, billing.url(), "");
    hospital.run("import pharmacy");
    try (Fencepost fencepost = Fencepost.connect(hospital.endpoints())) {
      String part = fencepost.get("patient/7").part("pharmacy").orElseThrow();
      check("patient/7 has its row as its part: " + part, part.contains("300"));
    }
  }

  private void dispenseThroughAnOutage() throws Exception {
    System.out.printf(
        "%n2. %d cabinets send %d orders for those 300 tablets. MariaDB is killed after %d%n",
        Cabinets.COUNT, Cabinets.COUNT * Cabinets.ORDERS_EACH, Cabinets.MISHAP_AFTER_ORDERS);
    List<String> dispensed = new Cabinets(hospital.endpoints(), 7).rush(billing.server()::kill);
    check("300 were dispensed, and each of those was then sent again", dispensed.size() == 300);
    checkSoon(
        "prescriptions has 0 tablets left, while MariaDB is still down",
        () -> tabletsLeft(7) == 0 && !billing.server().answers());
    check(
        "the column that is not mapped is as it was",
        pharmacy
            .query("SELECT prescriber FROM prescriptions WHERE patient_id = 7")
            .equals(List.of("Dr Okafor")));
    billing.server().restart();
    checkSoon("MariaDB is back, and charges has 300 rows", () -> charges(7).size() == 300);
    check(
        "one for each order: none lost, none doubled",
        Set.copyOf(charges(7)).equals(Set.copyOf(dispensed)));
  }

  private void parkAndRetry() throws Exception {
    System.out.println("\n3. Billing has no tariff for patient/8's drug, and rejects the charge");
    try (Fencepost fencepost = Fencepost.connect(hospital.endpoints())) {
      Dispensary dispensary = new Dispensary(fencepost);
      dispensary.dispense(new Order("night", 1, 8, 2));
      dispensary.dispense(new Order("night", 2, 8, 2));
      dispensary.dispense(new Order("night", 3, 9, 2));
    }
    checkSoon(
        "patient/8's two charges wait, but not its prescription, nor patient/9's charge",
        () -> charges(8).isEmpty() && tabletsLeft(8) == 296 && charges(9).size() == 1);
    System.out.println("  $ fencepost database parked billing");
    List<String> parked = List.of("database", "parked", "billing");
    checkSoon(
        "it lists patient/8, with MariaDB's own words about the constraint has_tariff",
        () -> hospital.fencepost(0, parked).matches("(?s).*patient/8 .*has_tariff.*"));
    billing.asAdministrator("INSERT INTO tariffs VALUES ('APIXABAN')");
    hospital.run("database retry billing");
    checkSoon(
        "with the tariff added, both charges arrive, in order",
        () -> charges(8).equals(List.of("night/1", "night/2")));
  }

  private void findABypass() throws Exception {
    System.out.println("\n4. An administrator turns the guard off, and edits a prescription");
    pharmacy.asAdministrator("SET session_replication_role = replica; " + OLD_DISPENSE);
    check(
        "it exits with 3, and lists patient/9 as different",
        hospital.run(DIFFERS, "database verify pharmacy").matches("(?s).*patient/9 +different.*"));
    hospital.run("database resync pharmacy --replace-changed");
    check("the row is as Fencepost has it again", tabletsLeft(9) == 298);
  }

  private void moveBack() throws Exception {
    System.out.println("\n9. The way back, for pharmacy and billing");
    for (Department department : List.of(pharmacy, billing)) {
      hospital.run("database remove " + department.name() + " --yes");
      department.runScript("way-back.sql");
    }
    pharmacy.asOldApplication(OLD_DISPENSE);
    billing.asOldApplication(OLD_CHARGE);
    check(
        "the old application goes on from where Fencepost stopped",
        tabletsLeft(9) == 297 && charges(9).size() == 2 && charges(7).size() == 300);
  }

  private int tabletsLeft(int patientId) throws SQLException {
    String sql = "SELECT tablets_left FROM prescriptions WHERE patient_id = " + patientId;
    return Integer.parseInt(pharmacy.query(sql).get(0));
  }

  private List<String> charges(int patientId) throws SQLException {
    return billing.query(
        "SELECT order_ref FROM charges WHERE patient_id = " + patientId + " ORDER BY id");
  }
}
