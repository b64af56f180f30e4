package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Patients with three child tables, and the updates for them. An encounter's number and an active
 * one's bed are unique, and a diagnosis refers to an encounter of its patient.
 */
final class Charts {
  static final String ALLERGIES =
      "allergies: {table: allergies, parent_column: patient, key_column: substance, as_object: true, fields: {severity: severity}}";
  static final String ENCOUNTERS =
      "'/stay/encounters': {table: encounters, parent_column: patient, key_column: id, fields: {bed: bed, note: note}}";

  /** Its field sorts before that of the table which it refers to. */
  static final String DIAGNOSES =
      "'/diagnoses': {table: diagnoses, parent_column: patient, key_column: code, fields: {code: '/icd/code', encounter: encounter}}";

  private final Server server;
  private final Map<String, Long> tokens = new HashMap<>();
  private long lastToken;

  Charts(Server server) {
    this.server = server;
  }

  static String mapping(String... children) {
    return "columns: {table: patients, key_column: id, fields: {name: name}, children: {%s}}"
        .formatted(String.join(", ", children));
  }

  /** Makes the database anew. A trigger records each change of a child row. */
  void create() {
    server.empty();
    server.execute(
        "CREATE TABLE patients (id int PRIMARY KEY, name varchar(20))",
        """
        CREATE TABLE allergies (n SERIAL, patient int NOT NULL, substance varchar(12) NOT NULL,
          severity varchar(8) NOT NULL, reaction varchar(20), UNIQUE (patient, substance),
          FOREIGN KEY (patient) REFERENCES patients (id))""",
        """
        CREATE TABLE encounters (id bigint PRIMARY KEY, patient int NOT NULL, bed int, note text,
          CONSTRAINT one_a_bed UNIQUE (bed), UNIQUE (patient, id), FOREIGN KEY (patient) REFERENCES patients (id))""",
        """
        CREATE TABLE diagnoses (patient int, code varchar(8), encounter bigint, PRIMARY KEY (patient, code),
          FOREIGN KEY (patient, encounter) REFERENCES encounters (patient, id))""",
        "CREATE TABLE audit (n SERIAL, patient int, what varchar(99))");
    audit("allergies", "%1$s.substance, %1$s.severity");
    audit("encounters", "%1$s.id, %1$s.bed, %1$s.note");
    audit("diagnoses", "%1$s.code, %1$s.encounter");
  }

  /** What has happened to child rows since the last call, sorted. */
  List<String> takeChanges() {
    List<String> changes = server.query("SELECT concat(patient, ' ', what) FROM audit");
    server.execute("DELETE FROM audit");
    return changes.stream().sorted().toList();
  }

  List<String> rows() {
    return server
        .query(
            """
            SELECT concat_ws(' ', patient, substance, severity, reaction) FROM allergies
            UNION ALL SELECT concat_ws(' ', patient, 'encounter', id, bed, note) FROM encounters
            UNION ALL SELECT concat_ws(' ', patient, 'diagnosis', code, encounter) FROM diagnoses""")
        .stream()
        .sorted()
        .toList();
  }

  /** The patient's next update, from JSON with single quotes. */
  Write next(int patient, String part) {
    Long previous = tokens.put("" + patient, ++lastToken);
    return Write.newBuilder()
        .setEntity("" + patient)
        .setValue(ByteString.copyFromUtf8(OnEachServer.json(part)))
        .setPrevious(previous == null ? 0 : previous)
        .setToken(lastToken)
        .build();
  }

  private void audit(String table, String columns) {
    for (String change : List.of("INSERT", "UPDATE", "DELETE")) {
      String row = change.equals("DELETE") ? "OLD" : "NEW";
      String name = table + "_" + change;
      String head = "CREATE TRIGGER %s AFTER %s ON %s FOR EACH ROW ".formatted(name, change, table);
      String body =
          "INSERT INTO audit (patient, what) VALUES (%s.patient, concat_ws(' ', '%s', %s))"
              .formatted(row, change, columns.formatted(row));
      if (server == Server.MARIADB) {
        server.execute(head + body);
      } else {
        server.execute(
            "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$"
                .formatted(name, body),
            head + "EXECUTE FUNCTION " + name + "()");
      }
    }
  }
}
