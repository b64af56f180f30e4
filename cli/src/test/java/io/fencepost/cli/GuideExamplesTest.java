package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.DatabaseServer.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Takes the options that docs/databases.md shows through import, verify and resync. So it does
 * those of docs/migrating.md, each on the server on which the tour does not.
 */
@ParameterizedClass
@EnumSource(Kind.class)
final class GuideExamplesTest {
  private static final int DIFFERS = 3;
  private static final int LOST = 5;
  private static final int HELD_BACK = 4;
  private static final String PATIENTS =
      "SELECT concat_ws(' ', id, name, weight_kg, allergy) FROM pharmacy.patients ORDER BY id";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> spec.nodes(1).shards(1).databases("records"));

  private final Kind kind;
  private final String clinic;
  private final String billing;
  private DatabaseServer server;

  @TempDir Path folder;

  GuideExamplesTest(Kind kind) {
    this.kind = kind;
    clinic = "clinic-" + kind.name().toLowerCase(Locale.ROOT);
    billing = "billing-" + kind.name().toLowerCase(Locale.ROOT);
  }

  @BeforeEach
  void startServer() {
    server = DatabaseServer.start(kind, folder.resolve("server"));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  /** One story, since each server takes seconds to install. */
  @Test
  void theExamplesLoseNothing() throws Exception {
    Fencepost client = CLUSTER.connect();
    String mapping = example("columns");
    String withWholePart = withColumn(mapping, "everything", "");
    if (kind == Kind.MARIADB) {
      pharmacyMovesOutAndInAgain(client);
    } else {
      billingMovesIn(client);
    }
    createPatients();

    aWholePartThatIsNullIsNotAdopted(withWholePart);
    set(mapping).assertSucceeded();
    run("import", clinic).assertSucceeded();
    database("verify", clinic).assertSucceeded();

    set(withWholePart).assertSucceeded();
    database("resync", clinic, "--replace-changed").assertSucceeded();
    assertThat(query("SELECT count(everything) FROM pharmacy.patients")).containsExactly("2");

    aChangeOfMappingThatWouldEraseDataIsRefused(withWholePart);
    client.patch("patient/1", Patch.create().increment(clinic, "/body/weight", 1));
    awaitDelivery(clinic);
    assertThat(query(PATIENTS)).containsExactly("1 Ada 71 nuts", "2 Bo 80 latex");

    server.execute("UPDATE pharmacy.patients SET name = 'Someone else' WHERE id = 1");
    assertThat(database("verify", clinic).exitCode()).isEqualTo(DIFFERS);
    assertThat(database("resync", clinic).exitCode())
        .as("A resync of a changed row")
        .isEqualTo(DIFFERS);
    assertThat(query(PATIENTS)).containsExactly("1 Someone else 71 nuts", "2 Bo 80 latex");
    database("resync", clinic, "--replace-changed").assertSucceeded();
    assertThat(query(PATIENTS)).containsExactly("1 Ada 71 nuts", "2 Bo 80 latex");

    aColumnWithDataIsMappedOnceThePartsHaveIt(client, withWholePart);
    aTableThatLacksAParkedUpdateDoesNotAgree(client);
    anUpdateIsGivenUpAndARowIsReconciled(client);
    aSecondAddressDoesNotLetAnotherDatabaseShareTheTable(mapping);
    statementsWriteDeleteAndRestore(client);
    theReadyMadeTableIsImportedAndRestored(client);
  }

  private void pharmacyMovesOutAndInAgain(Fencepost client) throws Exception {
    String left = "SELECT concat_ws(' ', patient_id, tablets_left, prescriber) FROM prescriptions";
    server.execute(
        "CREATE TABLE prescriptions"
            + " (patient_id int PRIMARY KEY, drug_code text, tablets_left int, prescriber text)",
        "INSERT INTO prescriptions VALUES (1, 'A', 9, 'Okafor'), (2, 'B', 9, 'Okafor')");
    String account =
        ofTheTour("billing/account.sql").replace("CREATE USER", "CREATE USER IF NOT EXISTS");
    for (int tablets = 8; tablets >= 7; tablets--) {
      asAdministrator(
          account.replace("INSERT ON charges", "SELECT, INSERT, UPDATE, DELETE ON prescriptions")
              + "GRANT CREATE, SELECT, INSERT, UPDATE ON fencepost_fence_deleted TO fencepost_nodes;\n");
      addAsTheGuideSays("pharmacy", "--import");
      run("import", "pharmacy").assertSucceeded();
      client.patch("patient/1", Patch.create().increment("pharmacy", "/tabletsLeft", -1));
      client.update("patient/2", record -> Change.delete("pharmacy"));
      awaitDelivery("pharmacy");
      server.execute("UPDATE prescriptions SET tablets_left = 0");
      assertThat(database("verify", "pharmacy").exitCode()).isEqualTo(DIFFERS);
      database("resync", "pharmacy", "--replace-changed").assertSucceeded();
      assertThat(query(left)).containsExactly("1 " + tablets + " Okafor");

      database("remove", "pharmacy", "--yes").assertSucceeded();
      asAdministrator(
          ofTheTour("billing/way-back.sql")
              .replaceAll("(?m)^.*(guard_|only_fencepost|ward_app).*\n", ""));
    }
  }

  private void billingMovesIn(Fencepost client) throws Exception {
    server.execute(
        "CREATE TABLE charges (patient_id int, order_ref text, drug_code text, tablets int)");
    asAdministrator(
        ofTheTour("pharmacy/account.sql")
            .replace("SELECT, INSERT, UPDATE, DELETE ON prescriptions", "INSERT ON charges"));
    addAsTheGuideSays("billing");
    String charge =
        "{\"charge\": {\"patientId\": 1, \"orderRef\": \"o\", \"drugCode\": \"A\", \"tablets\": 2}}";
    client.update("patient/1", record -> Change.put("billing", charge));
    awaitDelivery("billing");
    assertThat(query("SELECT charges::text FROM charges")).containsExactly("(1,o,A,2)");
    database("verify", "billing").assertSucceeded();
    assertThat(database("resync", "billing").err()).contains("cannot be resynced");

    database("remove", "billing", "--yes").assertSucceeded();
    server.execute("DROP TABLE charges");
  }

  private void addAsTheGuideSays(String name, String... flags) throws IOException {
    Path password = Files.writeString(CLUSTER.processes().passwordFile(name), "example");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "add",
                name,
                server.url().replaceAll("\\?.*", ""),
                options(ofTheTour(name + "/options.json")),
                "--password-file=" + password));
    arguments.addAll(List.of(flags));
    database(arguments.toArray(String[]::new)).assertSucceeded();
  }

  private void aWholePartThatIsNullIsNotAdopted(String mapping) throws Exception {
    database("add", clinic, server.url(), "--import", options(mapping)).assertSucceeded();
    CommandRun refused = run("import", clinic);
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.out()).contains("patient/1", "whole part is NULL");
    database("resync", clinic);
    assertThat(query(PATIENTS)).containsExactly("1 Ada 70 nuts", "2 Bo 80 latex");
  }

  private void aChangeOfMappingThatWouldEraseDataIsRefused(String mapping) throws IOException {
    for (String change :
        List.of(
            withColumn(mapping, "allergy", "allergy"),
            mapping.replace("/body/weight", "weight"),
            mapping.replace("patient/", "person/"))) {
      for (CommandRun refused :
          List.of(set(change, "--force"), database("check", clinic, options(change)))) {
        assertThat(refused.exitCode()).as(change).isOne();
        assertThat(refused.out()).containsPattern("PROBLEM +new columns");
      }
    }
  }

  private void aColumnWithDataIsMappedOnceThePartsHaveIt(Fencepost client, String mapping)
      throws Exception {
    client.patch("patient/1", Patch.create().add(clinic, "/allergy", "\"nuts\""));
    client.patch("patient/2", Patch.create().add(clinic, "/allergy", "\"latex\""));
    awaitDelivery(clinic);
    set(withColumn(mapping, "allergy", "allergy"), "--overwrite-columns").assertSucceeded();
    database("verify", clinic).assertSucceeded();
    assertThat(query(PATIENTS)).containsExactly("1 Ada 71 nuts", "2 Bo 80 latex");
  }

  private void aTableThatLacksAParkedUpdateDoesNotAgree(Fencepost client) {
    server.execute("ALTER TABLE pharmacy.patients ADD CONSTRAINT light CHECK (weight_kg < 100)");
    client.patch("patient/2", Patch.create().increment(clinic, "/body/weight", 100));
    eventually().until(() -> CLUSTER.statusOf(clinic).parked() == 1);
    for (String command : List.of("verify", "resync")) {
      CommandRun run = database(command, clinic);
      assertThat(run.out()).as(command).contains("LACKS").doesNotContain("agrees");
      assertThat(run.exitCode()).isEqualTo(HELD_BACK);
    }

    server.execute("ALTER TABLE pharmacy.patients DROP CONSTRAINT light");
    database("retry", clinic).assertSucceeded();
    awaitDelivery(clinic);
    database("verify", clinic).assertSucceeded();
  }

  private void anUpdateIsGivenUpAndARowIsReconciled(Fencepost client) throws SQLException {
    server.execute(
        "ALTER TABLE pharmacy.patients ADD CONSTRAINT human CHECK (weight_kg < 900)",
        "INSERT INTO pharmacy.patients VALUES (3, 'Cy', NULL, NULL, '{\"name\":\"Cy\"}')");
    long token =
        client.patch("patient/1", Patch.create().add(clinic, "/body/weight", "7100")).version();
    client.patch("patient/1", Patch.create().add(clinic, "/body/weight", "72"));
    long version = client.patch("patient/3", Patch.create().add(clinic, "/n", "1")).version();
    eventually().until(() -> CLUSTER.statusOf(clinic).parked() == 2);
    assertThat(database("parked", clinic).out()).contains("REJECTED", "UNADOPTED_ROW");

    database("give-up", clinic, "patient/1", "--token=" + token, "--reason=Unit", "--yes")
        .assertSucceeded();
    assertThat(database("reconcile", clinic, "patient/3").out()).contains("\"name\":\"Cy\"");
    server.execute("UPDATE pharmacy.patients SET everything = NULL WHERE id = 3");
    assertThat(database("reconcile", clinic, "patient/3").out())
        .contains("row_not_shown", "whole part is NULL");
    String decision = "--value={\"name\":\"Cy\",\"n\":1}";
    database("reconcile", clinic, "patient/3", "--if-version=" + version, decision)
        .assertSucceeded();
    awaitDelivery(clinic);

    assertThat(database("parked", clinic, "--given-up").out()).contains("patient/1");
    assertThat(query(PATIENTS)).containsExactly("1 Ada 72 nuts", "2 Bo 180 latex", "3 Cy");
    database("verify", clinic).assertSucceeded();
  }

  private void theReadyMadeTableIsImportedAndRestored(Fencepost client) throws SQLException {
    String lab = "lab-" + clinic;
    database("add", lab, server.url()).assertSucceeded();
    server.execute("INSERT INTO fencepost_parts VALUES ('sample/1', 0, '{\"n\":1}')");
    run("import", lab).assertSucceeded();
    client.patch("sample/1", Patch.create().increment(lab, "/n", 1));
    awaitDelivery(lab);

    server.execute("UPDATE fencepost_parts SET value = '0' WHERE entity = 'sample/1'");
    assertThat(database("verify", lab).exitCode()).isEqualTo(DIFFERS);
    database("resync", lab, "--rate=20000", "--replace-changed").assertSucceeded();
    assertThat(query("SELECT value FROM fencepost_parts WHERE entity = 'sample/1'"))
        .containsExactly("{\"n\":2}");
    database("remove", lab, "--yes").assertSucceeded();
  }

  private void aSecondAddressDoesNotLetAnotherDatabaseShareTheTable(String mapping)
      throws IOException {
    String sameServer = server.url().replace("127.0.0.1:", "127.0.0.1:0");
    CommandRun refused =
        database("add", "beds", sameServer, "--import", options(mapping), "--fence-table=beds");
    assertThat(refused.out()).contains(clinic + " is mapped to this very table");
    assertThat(refused.exitCode()).isOne();

    // Without --import its rows are a problem too, but this one is named first.
    assertThat(database("add", "beds", sameServer, options(mapping), "--force").err())
        .contains("--force does not pass");
    String silent = server.url().replaceFirst(":\\d+/", ":1/");
    assertThat(database("add", "beds", silent, options(mapping), "--force").err())
        .contains("to tell them apart");

    database(
            "add",
            "beds",
            silent,
            options(mapping.replace("patients", "beds")),
            "--force",
            "--empty")
        .assertSucceeded();
    assertThat(database("set", "beds", options(mapping), "--overwrite-columns", "--force").err())
        .contains("to tell them apart");
    database("set", "beds", options(mapping), "--overwrite-columns", "--force", "--separate-table")
        .assertSucceeded();
    CommandRun besideASilentOne = database("set", clinic, sameServer);
    assertThat(besideASilentOne.out()).doesNotContain("PROBLEM");
    assertThat(besideASilentOne.err()).contains("to tell them apart");
    assertThat(database("set", clinic, server.url() + "&tcpKeepAlive=true").err())
        .as("The answer to a change of a parameter")
        .contains("to tell them apart");
    database("remove", "beds", "--yes").assertSucceeded();
  }

  private void statementsWriteDeleteAndRestore(Fencepost client) throws Exception {
    String accounts = "SELECT concat_ws(' ', entity, sum(amount)) FROM charges GROUP BY entity";
    createCharges();
    database("add", billing, server.url(), options(example("statements")), "--fence-table=bills")
        .assertSucceeded();
    client.update("patient/1", record -> Change.put(billing, charge(5, 5)));
    client.update("patient/1", record -> Change.put(billing, charge(7, 12)));
    client.update("patient/2", record -> Change.put(billing, charge(9, 9)));
    client.update("patient/2", record -> Change.delete(billing));
    awaitDelivery(billing);
    assertThat(query(accounts)).containsExactly("patient/1 12");
    database("verify", billing).assertSucceeded();

    server.execute("DELETE FROM charges", "DELETE FROM bills WHERE entity LIKE 'patient/%'");
    // Until their confirmations are logged, they only seem to lag.
    eventually().until(() -> database("verify", billing).exitCode() == DIFFERS);
    assertThat(database("resync", billing, "--without-rewind").out())
        .containsPattern("patient/2 +undecided");
    assertThat(database("resync", billing, "--deletions=skip", "--without-rewind").exitCode())
        .isEqualTo(LOST);
    assertThat(database("lost", billing, "--accept", "--yes").out())
        .contains("patient/1", "patient/2");
    database("verify", billing).assertSucceeded();
    assertThat(query(accounts)).containsExactly("patient/1 12");
  }

  private void createPatients() throws SQLException {
    asAdministrator(
        "CREATE SCHEMA pharmacy;\nGRANT ALL ON %s TO fencepost"
            .formatted(either("SCHEMA pharmacy", "pharmacy.*")));
    server.execute(
        "CREATE TABLE pharmacy.patients"
            + " (id int PRIMARY KEY, name text, weight_kg int, allergy text, everything json)",
        "INSERT INTO pharmacy.patients VALUES (1, 'Ada', 70, 'nuts', NULL), (2, 'Bo', 80, 'latex', NULL)");
  }

  private void createCharges() {
    String close = "DELETE FROM charges WHERE entity = e;";
    String total = either("(part::json->>'total')::int", "JSON_VALUE(part, '$.total')");
    server.execute(
        "CREATE TABLE charges (entity text, amount int)",
        procedure("add_charge(e text, token bigint, n int)", "INSERT INTO charges VALUES (e, n);"),
        procedure("close_account(e text)", close),
        procedure(
            "set_account(e text, part text)",
            close + "INSERT INTO charges VALUES (e, " + total + ");"));
  }

  private String procedure(String head, String body) {
    return either(
            "CREATE PROCEDURE %s LANGUAGE sql AS $$ %s $$", "CREATE PROCEDURE %s BEGIN %s END")
        .formatted(head, body);
  }

  private String either(String postgres, String mariaDb) {
    return kind == Kind.POSTGRES ? postgres : mariaDb;
  }

  private static String charge(int amount, int total) {
    return "{\"last\": {\"amount\": %d}, \"total\": %d}".formatted(amount, total);
  }

  private static String example(String way) throws IOException {
    Matcher block =
        Pattern.compile("(?s)\n    (\\{\"" + way + "\".*?)\n\n")
            .matcher(Files.readString(Path.of("../docs/databases.md")));
    assertThat(block.find()).as("the guide shows %s", way).isTrue();
    return block.group(1);
  }

  /** {@code TourTest} sees to it that the guide shows these scripts. */
  private static String ofTheTour(String file) throws IOException {
    return Files.readString(Path.of("../examples/src/main/resources", file));
  }

  private void asAdministrator(String script) throws SQLException {
    try (Connection admin = server.connectAsAdmin();
        Statement statement = admin.createStatement()) {
      for (String sql : script.split(";\n", 0)) {
        statement.execute(sql);
      }
    }
  }

  private static String withColumn(String mapping, String column, String field) {
    return mapping.replace(
        "\"fields\": {", "\"fields\": {\"%s\": \"%s\", ".formatted(column, field));
  }

  private static void awaitDelivery(String database) {
    eventually().until(() -> CLUSTER.statusOf(database), it -> it.complete() && it.pending() == 0);
  }

  private List<String> query(String sql) throws SQLException {
    List<String> found = new ArrayList<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        found.add(rows.getString(1));
      }
    }
    return found;
  }

  private String options(String json) throws IOException {
    return "--options=" + Files.writeString(folder.resolve("options.json"), json);
  }

  private CommandRun set(String mapping, String... flags) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("set", clinic, options(mapping)));
    arguments.addAll(List.of(flags));
    return database(arguments.toArray(String[]::new));
  }

  private static CommandRun database(String... arguments) {
    List<String> all = new ArrayList<>(List.of("database"));
    all.addAll(List.of(arguments));
    return run(all.toArray(String[]::new));
  }

  private static CommandRun run(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--dir=" + CLUSTER.processes().directory());
    return CommandRun.here(all.toArray());
  }
}
