package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The catalogue's keys order a database, and so does any code that is not declared. */
@ParameterizedClass
@EnumSource(Server.class)
class OrderNeededTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: t, key_column: id, fields: {bed: bed}}}";
  private static final String CALL = own("CALL p(:entity, :value.bed)");
  private static final String AUDIT = "INSERT INTO log (id) VALUES (NEW.id)";
  private static final String MOVE = "UPDATE stays SET bed = there WHERE id = who";
  private static final String SERVERS_OWN =
      "CREATE TRIGGER calm BEFORE UPDATE ON t FOR EACH ROW %s EXECUTE FUNCTION suppress_redundant_updates_trigger()";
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

  @Test
  void allCodeNeedsOrderUnlessItIsDeclared() {
    String note = "INSERT INTO log (id) VALUES (:entity)";
    Stream<Schema> onBoth =
        Stream.of(
            new Schema(MAPPED, trigger("t", AUDIT)),
            new Schema(
                "{}", trigger("fencepost_parts", "INSERT INTO log (id) VALUES (NEW.entity)")),
            new Schema(MAPPED, before(server.either("", "SET ") + "NEW.bed = 1")),
            new Schema(MAPPED, "DROP TABLE t", "CREATE VIEW t AS SELECT * FROM stays"),
            new Schema(own(note)),
            new Schema(own("DELETE FROM t WHERE id = :entity")),
            new Schema(CALL, procedure("p", MOVE)),
            new Schema("{events: {e: '%s'}}".formatted(note)),
            new Schema(MAPPED.replace("}}}", "}}, events: {e: '%s'}}".formatted(note))));
    assertOrderedUnlessDeclared(Stream.concat(onBoth, server.either(onPostgres(), Stream.empty())));
  }

  private Stream<Schema> onPostgres() {
    String free =
        "CREATE FUNCTION free() RETURNS int LANGUAGE sql STABLE RETURN (SELECT max(bed) FROM t)";
    return Stream.of(
        new Schema(MAPPED, "CREATE RULE r AS ON UPDATE TO t DO ALSO UPDATE stays SET bed = 1"),
        new Schema(
            MAPPED, "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "CREATE POLICY p ON t USING (true)"),
        new Schema(MAPPED, free, "ALTER TABLE t ADD spare int DEFAULT free()"),
        new Schema(MAPPED, free, "ALTER TABLE t ADD CHECK (bed > free())"),
        new Schema(MAPPED, free, SERVERS_OWN.formatted("WHEN (free() > 0)")),
        new Schema(
            MAPPED,
            "DROP TABLE t",
            "CREATE TABLE t (id text PRIMARY KEY, bed int) PARTITION BY LIST (id)",
            "CREATE TABLE rest PARTITION OF t DEFAULT",
            trigger("rest", AUDIT)));
  }

  @Test
  void aKeyOfTheMappedTableNeedsOrderAlthoughTheCodeIsDeclared() {
    List<Schema> schemas =
        List.of(
            new Schema(
                MAPPED.replace("table: t", "table: 'north-ward 1'"),
                "ALTER TABLE stays RENAME TO "
                    + server.either("\"north-ward 1\"", "`north-ward 1`")),
            new Schema(
                MAPPED, "DROP TABLE t", "CREATE TABLE t (id int PRIMARY KEY, bed serial UNIQUE)"),
            new Schema(MAPPED, "ALTER TABLE t ADD UNIQUE (bed)", trigger("t", AUDIT)),
            new Schema(
                MAPPED,
                "ALTER TABLE t ADD mother varchar(9), ADD FOREIGN KEY (mother) REFERENCES t (id)"));
    assertOrdered(true, schemas.stream());
    assertOrdered(true, schemas.stream().map(Schema::declared));
  }

  @Test
  void whatACascadeChangesCountsAsWritten() {
    String beds =
        "CREATE TABLE beds (n int PRIMARY KEY, ward varchar(9) UNIQUE, FOREIGN KEY (ward) REFERENCES t (id) ON DELETE CASCADE)";
    String toBed = "ALTER TABLE log ADD FOREIGN KEY (bed) REFERENCES beds (n)";
    String lent =
        "ALTER TABLE beds ADD lender varchar(9), ADD FOREIGN KEY (lender) REFERENCES t (id)";
    assertOrderedUnlessDeclared(
        Stream.of(
            new Schema(MAPPED, beds, lent),
            new Schema(MAPPED, beds, "ALTER TABLE t ADD FOREIGN KEY (bed) REFERENCES beds (n)")));
    assertOrdered(false, Stream.of(new Schema(MAPPED, beds, toBed + " ON DELETE CASCADE")));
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
  void tablesWithoutCodeOrFurtherKeysNeedNone() {
    assertOrdered(
        false,
        Stream.of(
            new Schema("{}"),
            new Schema(MAPPED),
            new Schema(MAPPED, trigger("log", "DELETE FROM stays")),
            new Schema(
                MAPPED,
                server.either(List.of(SIBLINGS, SERVERS_OWN.formatted("")), List.<String>of())),
            new Schema(MAPPED, "ALTER TABLE t ADD n serial UNIQUE"),
            new Schema(
                MAPPED,
                "ALTER TABLE stays ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE")));
  }

  /** That version ordered such a database whatever was declared, since it found the unique bed. */
  @Test
  void aDeclarationThatFormat8HasStoredLiftsNothing() throws IOException {
    byte[] fieldNineIsTrue = {0x48, 1};
    JdbcOptions stored = DatabaseSpec.options(CALL).toBuilder().mergeFrom(fieldNineIsTrue).build();
    String options = DatabaseSpec.toJson(stored);

    assertOrdered(true, Stream.of(new Schema(options, procedure("p", MOVE))));
    assertThat(connect(options).check().join().toString()).contains("under an earlier version");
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

  private static String own(String write) {
    return "{statements: {write: '" + write + "'}}";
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
