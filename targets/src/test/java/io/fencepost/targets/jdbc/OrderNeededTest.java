package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A database is ordered wherever its entities may meet, and not where they plainly cannot. */
@ParameterizedClass
@EnumSource(Server.class)
class OrderNeededTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: t, key_column: id, fields: {bed: bed}}}";
  private static final String CALL = own("CALL p(:entity, :value.bed)");
  private static final String COUNTING = "INSERT INTO log (id, bed) SELECT :entity, count(*) FROM ";
  private static final String MOVE = "UPDATE stays SET bed = there WHERE id = who";
  private static final String PARTED =
      "CREATE TABLE parted (id text, mother text) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF parted DEFAULT";
  private static final String SIBLINGS =
      "CREATE TABLE base (id varchar(9), bed int); ALTER TABLE t INHERIT base; ALTER TABLE stays INHERIT base";

  private record Schema(String options, List<String> sql) {
    Schema(String options, String... sql) {
      this(options, List.of(sql));
    }

    Schema declared() {
      String others = options.equals("{}") ? "}" : ", " + options.substring(1);
      return new Schema("{independent_entities: true" + others, sql);
    }
  }

  OrderNeededTest(Server server) {
    super(server);
  }

  @BeforeEach
  void allowOtherSchema() throws SQLException {
    if (server == Server.MARIADB) {
      server.executeAsAdmin("GRANT ALL ON wards.* TO fencepost");
    }
  }

  @AfterEach
  void dropOtherSchema() {
    server.execute("DROP SCHEMA IF EXISTS wards" + server.either(" CASCADE", ""));
  }

  @Test
  void everyWayToAKeyOrToASharedRowNeedsOrder() {
    Stream<Schema> onBoth =
        Stream.of(
            new Schema(
                "{}", trigger("fencepost_parts", "UPDATE stays SET bed = 1 WHERE id = NEW.entity")),
            new Schema(
                MAPPED.replace("table: t", "table: 'north-ward 1'"),
                "ALTER TABLE stays RENAME TO "
                    + server.either("\"north-ward 1\"", "`north-ward 1`")),
            new Schema(MAPPED, "DROP TABLE t", "CREATE VIEW t AS SELECT * FROM stays"),
            new Schema(
                MAPPED, "DROP TABLE t", "CREATE TABLE t (id int PRIMARY KEY, bed serial UNIQUE)"),
            new Schema(
                MAPPED.replace("}}}", "}}, events: {e: 'INSERT INTO stays VALUES (:entity, 1)'}}"),
                "ALTER TABLE stays ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE"),
            new Schema(own("UPDATE t SET bed = bed - 1 WHERE id = :value.drug")),
            new Schema(own("UPDATE log SET id = :entity WHERE bed = :value.bed")),
            new Schema(own("DELETE FROM t WHERE id = :entity OR bed = :value.bed")),
            new Schema(
                own(
                    "INSERT INTO log (id, bed) SELECT :entity, count(*) FROM log WHERE bed = :value.bed")),
            new Schema(
                own(
                    "INSERT INTO log (id, bed) SELECT :entity, count(*) FROM log WHERE n = :entity")),
            new Schema(own("UPDATE log SET id = :value.other WHERE id = :entity")),
            new Schema(
                own(
                    "INSERT INTO log (id, bed) SELECT :entity, count(*) FROM log me JOIN log mate ON mate.bed = me.bed WHERE me.id = :entity")),
            new Schema(
                own(
                    server.either(
                        "INSERT INTO stays VALUES (:entity, 1) ON CONFLICT DO NOTHING",
                        "INSERT IGNORE INTO stays VALUES (:entity, 1)"))),
            new Schema(own(COUNTING + "(SELECT 1 AS one) AS a, log WHERE bed = one")),
            new Schema(own(COUNTING + "t JOIN stays ON t.id = stays.id, log")),
            new Schema(own(COUNTING + "log WHERE id = RIGHT(:entity, 2)")),
            new Schema(
                own("UPDATE t SET bed = 1 WHERE bed > 0 AND (id = :entity OR id = :value.x)")),
            new Schema(own("UPDATE t SET bed = 1 WHERE NOT id = :entity")),
            new Schema(own("DELETE FROM t WHERE NOT (bed = 1 AND id = :entity)")),
            new Schema(own("DELETE FROM t WHERE (id = :entity) IS FALSE")),
            new Schema(own("DELETE FROM t WHERE id = LEFT(:entity, 3)")),
            new Schema(own("DELETE FROM t WHERE id = SUBSTR(:entity, 1, 3)")),
            new Schema(
                own(
                    "UPDATE t SET id = (SELECT bed FROM stays WHERE id = :entity) WHERE id = :entity")),
            new Schema(
                own(
                    "UPDATE t SET bed = (SELECT count(*) FROM t AS u WHERE t.id = :entity) WHERE id = :entity")),
            new Schema(own("INSERT INTO t VALUES (:entity, 1), (:value.x, 1)" + orUpdate())),
            new Schema(
                own(
                    "INSERT INTO t (id, bed) SELECT :entity, 1 UNION SELECT :value.x, 1"
                        + orUpdate())),
            new Schema(CALL, procedure("p", "DELETE FROM t WHERE id = coalesce(there, who)")),
            new Schema(CALL, procedure("p", "DELETE FROM t WHERE id = who + 1")),
            new Schema(
                CALL,
                procedure("p", "SELECT max(id) INTO who FROM stays; DELETE FROM t WHERE id = who")),
            new Schema(
                CALL,
                procedure("q", "SELECT 1 INTO who").replace("(who", "(INOUT who"),
                procedure("p", "CALL q(who, 1); DELETE FROM t WHERE id = who")),
            new Schema(
                CALL,
                procedure("q", "SELECT 1 INTO who").replace("(who", "(INOUT who"),
                procedure(
                    "p",
                    server.either("CALL q(who => who, there => 1)", "CALL q(who, 1)")
                        + "; DELETE FROM t WHERE id = who")),
            new Schema(
                CALL,
                procedure(
                    "p",
                    server.either("DECLARE who text := 1; BEGIN", "BEGIN DECLARE who text;")
                        + " DELETE FROM t WHERE id = who; END")),
            new Schema(CALL, procedure("p", MOVE)),
            new Schema(CALL, procedure("p", "CALL unknown(who)")),
            new Schema(CALL, procedure("p", "INSERT INTO unknown VALUES (who)")),
            new Schema(
                CALL, procedure("p", server.either("EXECUTE", "EXECUTE IMMEDIATE") + " who")));
    assertOrdered(true, Stream.concat(onBoth, server.either(onPostgres(), onMariaDb())));
  }

  private Stream<Schema> onPostgres() {
    return Stream.of(
        new Schema(own(COUNTING + "ONLY log")),
        new Schema(
            CALL, SIBLINGS, procedure("p", "UPDATE t SET bed = there WHERE id = who; " + MOVE)),
        new Schema(own("UPDATE base SET bed = 1 WHERE id = :entity"), SIBLINGS),
        new Schema(own("UPDATE log SET bed = 1 FROM t WHERE t.id = :entity AND n = t.bed")),
        new Schema(own("DELETE FROM log USING t WHERE t.id = :entity AND n = t.bed")),
        new Schema(own("INSERT INTO parted SELECT :entity, max(id) FROM rest"), PARTED),
        new Schema(own("INSERT INTO rest SELECT :entity, max(id) FROM parted"), PARTED),
        new Schema(
            MAPPED.replace(
                "}}}", "}}, events: {e: 'INSERT INTO parted VALUES (:entity, :value)'}}"),
            PARTED,
            "ALTER TABLE rest ADD FOREIGN KEY (mother) REFERENCES t"),
        new Schema(
            MAPPED.replace("}}}", "}}, events: {e: 'INSERT INTO rest VALUES (:entity, :value)'}}"),
            PARTED,
            "ALTER TABLE parted ADD FOREIGN KEY (mother) REFERENCES t"),
        new Schema(own(COUNTING + "(TABLE log) AS a")),
        new Schema(own(COUNTING + "generate_series(1, 2) AS a(n), log")),
        new Schema(MAPPED, "CREATE RULE r AS ON UPDATE TO t DO ALSO UPDATE stays SET bed = 1"),
        new Schema(
            MAPPED,
            "DROP TABLE t",
            "CREATE TABLE t (id text PRIMARY KEY, bed int) PARTITION BY LIST (id)",
            "CREATE TABLE rest PARTITION OF t DEFAULT",
            trigger("rest", "UPDATE stays SET bed = NEW.bed WHERE id = NEW.id")),
        new Schema(
            MAPPED,
            "ALTER TABLE log ADD FOREIGN KEY (id) REFERENCES t ON DELETE SET NULL",
            trigger("log", "DELETE FROM stays")),
        new Schema(
            CALL,
            "CREATE SCHEMA wards",
            "ALTER TABLE stays SET SCHEMA wards",
            "CREATE TABLE stays (LIKE t)",
            procedure("p", MOVE) + " SET search_path = wards"));
  }

  private Stream<Schema> onMariaDb() {
    return Stream.of(
        new Schema(CALL, procedure("p", "WHILE who DO " + MOVE + "; END WHILE")),
        new Schema(own(COUNTING + "t STRAIGHT_JOIN log")),
        new Schema(own(COUNTING + "(t USE INDEX (PRIMARY), log)")),
        new Schema(own("DELETE s FROM stays s WHERE s.id = :entity")),
        new Schema(own("UPDATE t JOIN stays USING (id) SET stays.bed = 1 WHERE id = :entity")),
        new Schema(CALL, procedure("p", "# The patient's bed\n" + MOVE + " AND who <> ''")),
        new Schema(
            own("CALL wards.p(:entity, :value.bed)"),
            "CREATE SCHEMA wards",
            "RENAME TABLE stays TO wards.stays, t TO stays",
            procedure("wards.p", MOVE)));
  }

  @Test
  void noNameHidesARead() {
    Stream<Schema> quoted =
        Stream.of("order", "set", "where", "only", "select", "a" + quote() + quote() + "b")
            .map(name -> quote() + name + quote())
            .map(
                name ->
                    new Schema(
                        events("INSERT INTO " + name + " VALUES (:entity)", COUNTING + name),
                        "CREATE TABLE " + name + " (id text)"));
    Stream<String> onBoth =
        Stream.of(
            COUNTING + "t JOIN stays ON t.bed = :value.limit, log",
            COUNTING + "t duplicate, log",
            COUNTING + "(SELECT id FROM log EXCEPT SELECT id FROM t WHERE id = :entity) d",
            COUNTING + "(SELECT id FROM log INTERSECT SELECT id FROM t WHERE id = :entity) d",
            "DELETE FROM t WHERE id = :entity AND bed = :value.order OR bed = 1");
    Stream<String> onOne =
        server.either(
            Stream.of(
                COUNTING + "t loop, log",
                COUNTING + "here.public.log",
                COUNTING + "U&\"log\"",
                "INSERT INTO t SELECT :entity, max(bed) FROM t"
                    + orUpdate()
                    + " WHERE id = :entity"),
            Stream.of(
                COUNTING + ".log",
                COUNTING + "{ OJ log LEFT JOIN t ON true }",
                COUNTING + "t USE INDEX FOR ORDER BY (PRIMARY), log"));
    assertOrdered(
        true, Stream.concat(quoted, Stream.concat(onBoth, onOne).map(it -> new Schema(own(it)))));
    assertOrderedUnlessDeclared(
        Stream.of(
                "UPDATE `t` SET `bed` = :value.from WHERE t.`id` = :entity",
                COUNTING + "`log` AS `order` WHERE `order`.id = :entity")
            .map(it -> new Schema(own(it.replace("`", quote())))));
    String adding =
        "INSERT INTO `log` (`id`, bed) VALUES (:entity, EXTRACT(DAY FROM :value.update))";
    assertOrdered(false, Stream.of(new Schema(own(adding.replace("`", quote())))));
  }

  @Test
  void whatACascadeChangesCountsAsWritten() {
    String beds =
        "CREATE TABLE beds (n int PRIMARY KEY, ward varchar(9) UNIQUE, FOREIGN KEY (ward) REFERENCES t (id) ON DELETE CASCADE)";
    String close = "DELETE FROM t WHERE id = :entity";
    String admit = "INSERT INTO log (id, bed) VALUES (:entity, :value.bed)";
    String toBed = "ALTER TABLE log ADD FOREIGN KEY (bed) REFERENCES beds (n)";
    Stream<Schema> onBoth =
        Stream.of(
            new Schema(events(close, admit), beds, toBed),
            new Schema(events(close, COUNTING + "beds"), beds));
    Schema freed =
        new Schema(
            MAPPED,
            beds,
            "ALTER TABLE beds ADD lender varchar(9), ADD FOREIGN KEY (lender) REFERENCES t (id)");
    assertOrdered(true, Stream.concat(onBoth, Stream.of(freed)));
    assertOrdered(
        false,
        Stream.of(
            new Schema(own(admit), beds, toBed),
            new Schema(MAPPED, beds, toBed + " ON DELETE CASCADE")));
    assertOrderedUnlessDeclared(
        Stream.of(
            new Schema(events(close, COUNTING + "beds WHERE ward = :entity"), beds),
            new Schema(
                events(close, admit),
                beds,
                "ALTER TABLE log ADD FOREIGN KEY (id) REFERENCES beds (ward)")));
  }

  @Test
  void theKeysOfATableThatOnlyCascadesChangeCount() {
    String child = "CREATE TABLE %s (n int PRIMARY KEY, ward varchar(9), bed int, %s)";
    String withWard = "FOREIGN KEY (ward) REFERENCES t (id) ON DELETE CASCADE";
    String beds = child.formatted("beds", withWard);
    String loans = child.formatted("loans", withWard + ", FOREIGN KEY (bed) REFERENCES beds (n)");
    String copy = "UNIQUE (bed), FOREIGN KEY (ward, bed) REFERENCES t (id, bed) ON UPDATE CASCADE";
    assertOrderedUnlessDeclared(
        Stream.of(
            new Schema(MAPPED, beds, loans),
            new Schema(
                MAPPED, "ALTER TABLE t ADD UNIQUE (id, bed)", child.formatted("beds", copy))));
    assertOrdered(false, Stream.of(new Schema(MAPPED, beds)));
    assertOrdered(
        server != Server.MARIADB,
        Stream.of(new Schema(MAPPED, beds, trigger("beds", "DELETE FROM stays"))));
  }

  @Test
  void aRowIsAnEntitysOwnOnlyByOneColumnThatKeepsItsKey() {
    String care = "CREATE TABLE care (a varchar(9), b varchar(9), bed int, PRIMARY KEY (a, b))";
    String upsert = "INSERT INTO care VALUES (%s, 1)" + orUpdate().replace("(id)", "(a, b)");
    String asA = upsert.formatted(":entity, :value.other");
    String note = "INSERT INTO notes (x, y) VALUES (:entity, :value.other)";
    String notes =
        "CREATE TABLE notes (x varchar(9), y varchar(9), FOREIGN KEY (%s) REFERENCES care (a, b))";
    List<Schema> redirected =
        server
            .either(
                Stream.of(
                    "NEW.id := lower(NEW.id)",
                    "SELECT 1, max(id) INTO NEW.bed, NEW.\"id\" FROM stays",
                    "SELECT * INTO NEW FROM stays",
                    "NEW := other(NEW)",
                    "RETURN other(NEW)",
                    "CALL p(NEW.id, 1)"),
                Stream.of("SET NEW.id = lower(NEW.id)", "SET NEW.bed = 1, NEW.`id` = 2"))
            .map(it -> new Schema(MAPPED, procedure("p", "SELECT 1 INTO who"), before(it)))
            .toList();

    assertOrderedUnlessDeclared(redirected.stream());
    assertOrderedUnlessDeclared(
        Stream.of(new Schema(events(asA, note), care, notes.formatted("x, y"))));
    assertOrdered(
        true,
        Stream.of(
            new Schema(events(asA, upsert.formatted(":value.other, :entity")), care),
            new Schema(events(asA, note), care, notes.formatted("y, x"))));
    assertOrdered(
        false,
        Stream.of(
            new Schema(MAPPED, before(server.either("", "SET ") + "NEW.bed = 1")),
            new Schema(
                MAPPED,
                before("IF NEW.id = OLD.id THEN INSERT INTO log (id) VALUES (NEW.id); END IF"))));
  }

  @Test
  void aKeyWithoutItsPrefixMayBeAnotherKindOfEntitys() {
    String insert = "INSERT INTO t (id) VALUES (SUBSTR(%s, 9))";
    String update = "UPDATE t SET bed = 1 WHERE id = ";
    String note = "INSERT INTO log (id) VALUES (SUBSTR(:entity, 9))";
    String byEvent = insert.formatted(":entity");
    assertOrdered(
        true,
        Stream.of(
            new Schema(events(byEvent, update + "SUBSTR(:entity, 9)")),
            new Schema(
                events("CALL p(:entity, 1)", "CALL p(:entity, 2)"),
                procedure("p", update + "SUBSTR(who, 9)")),
            new Schema(
                events(byEvent.replace("SUBSTR(:entity, 9)", ":entity"), "CALL p(:entity, 1)"),
                procedure("p", update + "REPLACE(who, 'result/', 'request/')")),
            new Schema(
                MAPPED.replace("}}}", "}}, events: {e: '" + update + "SUBSTR(:entity, 8)'}}")),
            new Schema(
                CALL, procedure("p", insert.formatted("who") + "; " + update + "SUBSTR(who, 8)"))));
    assertOrdered(false, Stream.of(new Schema(events(note, note.replace("9", "8")))));
    assertOrderedUnlessDeclared(
        Stream.of(
            new Schema(
                own("UPDATE t SET bed = LENGTH(SUBSTR(id, 2)) WHERE id = SUBSTR(:entity, 9)")),
            new Schema(
                MAPPED.replace("}}}", "}}, events: {e: '" + note + "'}}"),
                "ALTER TABLE log ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE"),
            new Schema(
                "{statements: {write: '%s', delete: '%s'}}"
                    .formatted(byEvent + orUpdate(), update + "substring(:entity FROM 9)"))));
  }

  @Test
  void aPolicyIsAQueryToo() {
    String policy =
        "ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING (%2$s)";
    String others = "EXISTS (SELECT FROM log)";
    String both = events(COUNTING + "stays", "INSERT INTO t VALUES (:entity, 1)");
    if (server != Server.MARIADB) {
      assertOrdered(
          true, Stream.of("t", "stays").map(it -> new Schema(both, policy.formatted(it, others))));
      assertOrdered(false, Stream.of(new Schema(MAPPED, policy.formatted("t", others))));
    }
  }

  @Test
  void plainTablesAndTheirAuditsDoNot() {
    assertOrdered(
        false,
        Stream.of(
            new Schema("{}"),
            new Schema(MAPPED),
            new Schema(MAPPED, server.either(List.of(SIBLINGS), List.<String>of())),
            new Schema(
                "{}", trigger("fencepost_parts", "INSERT INTO log (id) VALUES (NEW.entity)")),
            new Schema(MAPPED, trigger("t", "INSERT INTO log (id) VALUES ('UPDATE stays')")),
            new Schema(MAPPED, trigger("t", "INSERT INTO log(bed,id)VALUES(1,NEW.id)")),
            new Schema(MAPPED, "ALTER TABLE t ADD n serial UNIQUE"),
            new Schema(
                MAPPED,
                "ALTER TABLE stays ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE"),
            new Schema(own("INSERT INTO log (id, bed) VALUES (:entity, :value.bed)")),
            new Schema(CALL, procedure("p", "INSERT INTO log (id, bed) VALUES (who, there)"))));
  }

  /** A cast, a column's type or its collation may make the same of 7 and 007, or of a and A. */
  @Test
  void onlyADeclarationShowsThatTheRowWhichAKeyFindsIsOneEntitys() {
    assertOrderedUnlessDeclared(
        Stream.of(
            new Schema(own("INSERT INTO t VALUES (:entity, 1), (:entity, 2)" + orUpdate())),
            new Schema(
                own("UPDATE t AS u SET bed = 1 WHERE (bed = 2 OR bed = 3) AND (u.id = :entity)")),
            new Schema(own("DELETE FROM t WHERE t.id = CAST(SUBSTR(:entity, 9) AS char(9))")),
            new Schema(own("DELETE FROM t WHERE id = CAST(:entity AS char(9))")),
            new Schema(own("UPDATE log SET bed = 1 WHERE n = :entity")),
            new Schema(own(COUNTING + "log WHERE id = :entity")),
            new Schema("{}", trigger("fencepost_parts", "DELETE FROM t WHERE id = NEW.entity")),
            new Schema(
                CALL,
                procedure(
                    "p",
                    "DELETE FROM log WHERE id = who; INSERT INTO log (id, bed) VALUES (who, there)"))));
  }

  @Test
  void aProgramMayReadAViewThatMariaDbHides() {
    assertOrdered(
        server == Server.MARIADB,
        Stream.of(new Schema(MAPPED, trigger("t", "INSERT INTO log (id) SELECT id FROM hidden"))));
  }

  @Test
  void whatATriggerReturnsAfterTheRowAltersNothing() {
    String audit = trigger("t", "INSERT INTO log (id) VALUES (NEW.id)");
    assertOrdered(
        false,
        Stream.of(
            new Schema(
                MAPPED,
                audit
                    .replace("$$ BEGIN", "$$ DECLARE r record := NEW; BEGIN")
                    .replace("RETURN NULL", "RETURN r"))));
  }

  @Test
  void aDeclarationAnswersADoubtButNotAKey() {
    String declared = "{independent_entities: true, ";
    assertOrdered(
        false,
        Stream.of(new Schema(declared + CALL.substring(1), procedure("p", "CALL unknown(who)"))));
    assertOrdered(true, Stream.of(new Schema(declared + CALL.substring(1), procedure("p", MOVE))));
  }

  @Test
  void aKeyThatMayHoldTheEntitysOwnIsOnlyADoubt() {
    String piece =
        server.either("split_part(:entity, \\'/\\', 2)", "SUBSTRING_INDEX(:entity, \\'/\\', -1)");
    String upsert = "INSERT INTO t (id, bed) VALUES (%s, 1)" + orUpdate();
    List<Schema> schemas =
        List.of(
            new Schema(own(upsert.formatted(piece))),
            new Schema(own("DELETE FROM t WHERE id = " + piece)),
            new Schema(own("UPDATE t SET bed = 1 WHERE id = \\'p\\' || :entity")),
            new Schema(own("CALL p(" + piece + ", 1)"), procedure("p", upsert.formatted("who"))),
            new Schema(
                CALL,
                procedure(
                    "p",
                    server.either("SELECT lower(who) INTO who; ", "SET who = lower(who); ")
                        + upsert.formatted("who"))),
            new Schema(
                "{}",
                trigger("fencepost_parts", upsert.formatted("coalesce(NEW.entity, OLD.entity)"))));

    assertOrderedUnlessDeclared(schemas.stream());
    assertOrdered(
        true,
        Stream.of(new Schema(own("UPDATE stays SET bed = 1 WHERE id = " + piece)).declared()));
  }

  @Test
  void aBacklogAfterAQuietSpellMeetsTheKeysThatWereAddedInIt() throws InterruptedException {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, bed int)");
    Target target = connect(MAPPED);
    offer(target, write("1", 1, 0, "{}"), write("2", 1, 0, "{}"));
    server.execute("CREATE UNIQUE INDEX one_a_bed ON t (bed)");
    Thread.sleep(1_100);

    Write next = write("1", 2, 1, "{}").toBuilder().setCouldBeOrdered(true).build();
    assertThat(offer(target, next, write("2", 2, 1, "{}")).get(0).getNeedsOrder()).isTrue();
    assertThat(target.whyOrdered()).contains("one_a_bed");
  }

  @Test
  void aKeyThatCannotBeDeferredByItsNameStopsNothing() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, bed int)");
    String child = "CREATE TABLE %s (id int, CONSTRAINT %s FOREIGN KEY (id) REFERENCES t (id) %s)";
    server.execute(
        child.formatted("visits", "fk", server.either("DEFERRABLE", "")),
        child.formatted("letters", server.either("fk", "fk2"), ""));

    assertThat(verdicts(connect(MAPPED), write("1", 1, 0, "{}"))).containsExactly(APPLIED);
  }

  private void assertOrderedUnlessDeclared(Stream<Schema> schemas) {
    List<Schema> all = schemas.toList();
    assertOrdered(true, all.stream());
    assertOrdered(false, all.stream().map(Schema::declared));
  }

  private void assertOrdered(boolean expected, Stream<Schema> schemas) {
    // It follows no token, so none of the department's SQL runs.
    Write probe = write("1", 9, 8, "{}").toBuilder().setCouldBeOrdered(true).build();
    SoftAssertions softly = new SoftAssertions();
    schemas.forEach(
        schema -> {
          dropOtherSchema();
          server.empty();
          server.execute(
              "CREATE TABLE t (id varchar(9) PRIMARY KEY, bed int)",
              "CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed int UNIQUE)",
              "CREATE TABLE log (n serial PRIMARY KEY, id varchar(20), bed int)");
          try (Target maker = server.connect("{}");
              Target target = server.connect(schema.options())) {
            maker.createTables().join();
            schema.sql().forEach(server::execute);
            softly
                .assertThat(offer(target, probe).get(0).getNeedsOrder())
                .as("%s", schema)
                .isEqualTo(expected);
          }
        });
    softly.assertAll();
  }

  private String orUpdate() {
    return server.either(" ON CONFLICT (id) DO UPDATE SET", " ON DUPLICATE KEY UPDATE")
        + " bed = 2";
  }

  private static String own(String write) {
    return "{statements: {write: '" + write + "'}}";
  }

  private static String events(String one, String other) {
    return "{events: {one: '%s', other: '%s'}}".formatted(one, other);
  }

  private String quote() {
    return server.either("\"", "`");
  }

  private String before(String body) {
    return trigger("t", body).replace("AFTER", "BEFORE").replace("RETURN NULL", "RETURN NEW");
  }

  private String procedure(String name, String body) {
    return "CREATE PROCEDURE %s(who varchar(9), there int) ".formatted(name)
        + server.either("LANGUAGE plpgsql AS $$ BEGIN %s; END $$", "BEGIN %s; END").formatted(body);
  }

  private String trigger(String table, String body) {
    String trigger = "CREATE TRIGGER fire AFTER UPDATE ON " + table + " FOR EACH ROW ";
    return server.either(
        "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$; %s EXECUTE FUNCTION fire()"
            .formatted(body, trigger),
        trigger + body);
  }
}
