package io.fencepost.targets.jdbc;

import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A department's database whose triggers and events notice how its updates are run. */
record Ward(Server server, Way way, Habit habit) {
  static final int INFECTIOUS = 1;

  enum Way {
    READY_MADE,
    COLUMNS,
    STATEMENTS
  }

  /** What a trigger does beside the one that keeps the history. */
  enum Habit {
    NOTHING,
    KEEPS_INFECTIOUS_ROWS,
    // MariaDB has no triggers of the other kinds, and lets none write its own table.
    COUNTS_PATIENTS,
    ISOLATES_BEFORE_THE_ROW,
    ISOLATES_AFTER_THE_ROW,
    ISOLATES_AFTER_THE_STATEMENT,
    ISOLATES_AT_THE_COMMIT
  }

  static Stream<Ward> all() {
    List<Ward> wards = new ArrayList<>();
    for (Way way : Way.values()) {
      Stream.of(Habit.values()).forEach(it -> wards.add(new Ward(Server.POSTGRES, way, it)));
      wards.add(new Ward(Server.MARIADB, way, Habit.NOTHING));
      wards.add(new Ward(Server.MARIADB, way, Habit.KEEPS_INFECTIOUS_ROWS));
    }
    return wards.stream();
  }

  /** Makes the database anew. */
  Target open() {
    server.empty();
    server.execute(
        "CREATE TABLE patients (entity varchar(20) PRIMARY KEY, room int, state int, dose int)",
        "CREATE TABLE history (place SERIAL, entity varchar(20), what text)",
        "CREATE TABLE orders (id SERIAL, entity varchar(20), token bigint, seen text)",
        "CREATE TABLE items (entity varchar(20), token bigint, of_order bigint)");
    new PartsTable(server.dialect(server.process().url()), "fencepost_parts")
        .definition()
        .forEach(server::execute);
    keepHistory();
    addHabit();
    return server.connect(options());
  }

  /** Without the numbers that were drawn, since a rollback leaves gaps in them. */
  List<String> contents(boolean inOrder) {
    return Stream.of(
            "SELECT concat(entity, ' is ', %s) FROM %s p ORDER BY 1".formatted(text("p"), table()),
            "SELECT concat(entity, ' had ', what) FROM history ORDER BY entity, place",
            // One statement isolates a whole room, in no sure order.
            "SELECT what FROM history WHERE %s AND what NOT LIKE '%%/2/%%' AND what NOT LIKE '%%state\": 2%%' ORDER BY place"
                .formatted(inOrder),
            "SELECT concat_ws(' ', entity, token, 'ordered with', seen) FROM orders ORDER BY id",
            "SELECT concat_ws(' ', i.token, 'is on', o.token) FROM items i LEFT JOIN orders o ON o.id = of_order ORDER BY 1",
            "SELECT concat_ws(' ', entity, token, %s) FROM fencepost_%s ORDER BY 1"
                .formatted(
                    way == Way.STATEMENTS ? "''" : "applied", either("parts_applied", "fence")))
        .flatMap(sql -> server.query(sql).stream())
        .toList();
  }

  private String options() {
    String forParts =
        switch (way) {
          case READY_MADE -> "";
          case COLUMNS ->
              "columns: {table: patients, key_column: entity, fields: {room: room, state: state, dose: dose}},";
          case STATEMENTS ->
              """
              statements: {
                write: "INSERT INTO patients VALUES (:entity, :value.room, :value.state, :value.dose) %s room = :value.room, state = :value.state, dose = :value.dose",
                delete: "DELETE FROM patients WHERE entity = :entity",
                read: "SELECT %s('room', room, 'state', state, 'dose', dose) FROM patients WHERE entity = :entity",
                keys: "SELECT entity FROM patients WHERE entity > :after ORDER BY entity LIMIT :limit"},
              """
                  .formatted(
                      server.either(
                          "ON CONFLICT (entity) DO UPDATE SET", "ON DUPLICATE KEY UPDATE"),
                      server.either("json_build_object", "json_object"));
        };
    return """
        {%s
        events: {
          order: "INSERT INTO orders (entity, token, seen) VALUES (:entity, :token, (SELECT %s FROM %s p WHERE entity = :entity))",
          line: "INSERT INTO items VALUES (:entity, :token, (SELECT max(id) FROM orders))",
          isolate: "%s p.entity = :value"}}
        """
        .formatted(forParts, text("p"), table(), isolateWhere());
  }

  /**
   * Before each row, where a trigger does not keep PostgreSQL's updates from sharing statements.
   */
  private void keepHistory() {
    for (String change : List.of("INSERT", "UPDATE", "DELETE")) {
      String row = change.equals("DELETE") ? "OLD" : "NEW";
      String token =
          either("%s.token", "(SELECT token FROM fencepost_fence WHERE entity = %s.entity)");
      addTrigger(
          "note_" + change,
          "BEFORE " + change + " ON %s FOR EACH ROW",
          note(row, "'%s', %s, %s".formatted(change, token.formatted(row), text(row))));
    }
  }

  private void addHabit() {
    String roomMate =
        "%s = %d AND %s = %s AND p.entity <> NEW.entity"
            .formatted(field("NEW", "state"), INFECTIOUS, field("NEW", "room"), field("p", "room"));
    String isolate = isolateWhere() + roomMate;
    switch (habit) {
      case NOTHING -> {}
      case KEEPS_INFECTIOUS_ROWS ->
          addTrigger(
              "habit",
              "BEFORE UPDATE ON %s FOR EACH ROW",
              "IF %1$s = %2$d THEN %3$s NEW.%4$s = OLD.%4$s; END IF"
                  .formatted(
                      field("OLD", "state"),
                      INFECTIOUS,
                      server.either("", "SET"),
                      either("value", "dose")));
      case COUNTS_PATIENTS ->
          addTrigger(
              "habit",
              "AFTER INSERT OR UPDATE ON %s FOR EACH ROW",
              note(
                  "NEW",
                  "(SELECT count(*) FROM %s p WHERE %s = 0)"
                      .formatted(table(), field("p", "room"))));
      case ISOLATES_BEFORE_THE_ROW ->
          addTrigger("habit", "BEFORE UPDATE ON %s FOR EACH ROW", isolate);
      case ISOLATES_AFTER_THE_ROW ->
          addTrigger("habit", "AFTER INSERT OR UPDATE ON %s FOR EACH ROW", isolate);
      case ISOLATES_AFTER_THE_STATEMENT ->
          addTrigger(
              "habit",
              "AFTER UPDATE ON %s REFERENCING NEW TABLE AS changed FOR EACH STATEMENT WHEN (pg_trigger_depth() = 0)",
              "%s EXISTS (SELECT FROM changed WHERE %s)"
                  .formatted(isolateWhere(), roomMate.replace("NEW", "changed")));
      case ISOLATES_AT_THE_COMMIT ->
          addTrigger("habit", "AFTER UPDATE ON %s INITIALLY DEFERRED FOR EACH ROW", isolate);
    }
  }

  private void addTrigger(String name, String when, String body) {
    String head =
        "CREATE %s TRIGGER %s %s "
            .formatted(
                when.contains("DEFERRED") ? "CONSTRAINT" : "", name, when.formatted(table()));
    if (server == Server.MARIADB) {
      server.execute(head + body);
    } else {
      server.execute(
          "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN %s; END $$"
              .formatted(name, body, when.contains("DELETE") ? "OLD" : "NEW"),
          head + "EXECUTE FUNCTION " + name + "()");
    }
  }

  private static String note(String row, String what) {
    return "INSERT INTO history (entity, what) VALUES (%s.entity, concat_ws(' ', %s))"
        .formatted(row, what);
  }

  private String isolateWhere() {
    String json =
        server.either(
            "CAST(jsonb_set(CAST(value AS jsonb), '{state}', '2') AS json)",
            "json_set(value, '$.state', 2)");
    return "UPDATE %s p SET %s WHERE ".formatted(table(), either("value = " + json, "state = 2"));
  }

  private String field(String row, String name) {
    String inJson = server.either("(%s.value->>'%s')::int", "json_value(%s.value, '$.%s')");
    return either(inJson, "%s.%s").formatted(row, name);
  }

  private String text(String row) {
    return either("concat_ws('', %s.value)", "concat_ws('/', %1$s.room, %1$s.state, %1$s.dose)")
        .formatted(row);
  }

  private String table() {
    return either("fencepost_parts", "patients");
  }

  private String either(String ifReadyMade, String otherwise) {
    return way == Way.READY_MADE ? ifReadyMade : otherwise;
  }
}
