package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Which constraints are taken to tie entities together. Any other must cost no speed. */
@ParameterizedClass
@EnumSource(Server.class)
class TiesTest extends OnEachServer {
  private static final String MAPPED =
      "{columns: {table: stays, key_column: id, fields: {bed: bed}}}";

  TiesTest(Server server) {
    super(server);
  }

  @Test
  void aMappedTableWithOnlyItsOwnKeyHasNone() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), n serial, UNIQUE (n), UNIQUE (%s, id))"
            .formatted(server.either("bed", "n")));
    assertThat(found(MAPPED)).isEmpty();
  }

  @Test
  void aSecondUniqueKeyAndAForeignKeyToAnotherEntityAreNamed() {
    server.execute(
        """
        CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), mother int,
          CONSTRAINT one_a_bed UNIQUE (bed), CONSTRAINT born_to FOREIGN KEY (mother) REFERENCES stays (id))""");
    assertThat(found(MAPPED))
        .startsWith("WARNING")
        .contains("unique key one_a_bed of stays (bed)", "foreign key born_to of stays (mother)");
  }

  @Test
  void aForeignKeyToATableThatOthersWriteNeedsNoOrder() {
    server.execute(
        "CREATE TABLE beds (name varchar(9) PRIMARY KEY)",
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), CONSTRAINT real_bed FOREIGN KEY (bed) REFERENCES beds (name))");
    // On MariaDB, a table that cannot be seen may refer to the foreign key's index.
    String declared = "{independent_keys: ['real_bed'], " + MAPPED.substring(1);
    assertThat(found(MAPPED)).startsWith(server.either("GOOD", "WARNING")).contains("real_bed");
    assertThat(found(server.either(MAPPED, declared)))
        .startsWith("GOOD")
        .contains("real_bed")
        .doesNotContain("WARNING");
  }

  @Test
  void aKeyTiesEntitiesAlthoughItDemandsThatTheirOwnKeysDiffer() {
    server.execute(
        server.either(
            "CREATE EXTENSION btree_gist; CREATE TABLE stays (id int PRIMARY KEY, bed int, CONSTRAINT one_a_bed EXCLUDE USING gist (bed WITH =, id WITH <>))",
            "CREATE TABLE stays (id int PRIMARY KEY, bed int, CONSTRAINT one_a_bed UNIQUE (bed))"));
    assertThat(found(MAPPED)).contains("key one_a_bed of stays (bed)");
  }

  @Test
  void aTriggerIsFollowed() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9))",
        "CREATE TABLE beds (name varchar(9) PRIMARY KEY, patient int)");
    addTrigger("stays", "DELETE FROM beds WHERE patient = NEW.id");
    assertThat(found(MAPPED)).startsWith("WARNING").contains("of beds (name)");
  }

  @Test
  void anAuditTriggerTiesNothing() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9))",
        "CREATE TABLE audit (n serial PRIMARY KEY, who int, FOREIGN KEY (who) REFERENCES stays (id))");
    addTrigger("stays", "INSERT INTO audit (who) VALUES (NEW.id)");
    assertThat(found(MAPPED)).isEmpty();
  }

  @Test
  void aStatementsOwnKeyIsTheColumnThatGetsTheEntity() {
    server.execute("CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed varchar(9))");
    String upsert =
        "INSERT INTO stays (bed, id) VALUES (:value.bed, substr(:entity, 2)) "
            + server.either(
                "ON CONFLICT (id) DO UPDATE SET bed = excluded.bed",
                "ON DUPLICATE KEY UPDATE bed = VALUES(bed)");
    assertThat(found(writing(upsert)))
        .startsWith("WARNING")
        .contains("does more to stays than add rows", "add \"independent_entities\": true");
    assertThat(found(declared(upsert))).isEmpty();
    String byPlace =
        upsert.replace(
            "(bed, id) VALUES (:value.bed, substr(:entity, 2))", "VALUES (:entity, :value.bed)");
    assertThat(found(declared(byPlace))).isEmpty();
    assertThat(found(declared("UPDATE stays SET id = :value.bed WHERE bed = :entity")))
        .contains("of stays (id)");
  }

  @Test
  void rowsThatOnlyGrowFreeNothing() {
    server.execute("CREATE TABLE orders (number varchar(9) PRIMARY KEY, who varchar(9))");
    assertThat(found(writing("INSERT INTO orders (number, who) VALUES (:value.n, :entity)")))
        .isEmpty();
  }

  @Test
  void aProcedureIsFollowedWithItsParameters() {
    String body =
        "BEGIN DELETE FROM stays WHERE id = who; INSERT INTO stays VALUES (who, place); END";
    server.execute(
        "CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed varchar(9))",
        "CREATE PROCEDURE admit(place varchar(9), who varchar(9)) "
            + server.either("LANGUAGE plpgsql AS $$ " + body + " $$", body));
    assertThat(found(declared("CALL admit(:value.bed, :entity)"))).isEmpty();
    server.execute("CREATE UNIQUE INDEX one_a_bed ON stays (bed)");
    assertThat(found(declared("CALL admit(:value.bed, :entity)"))).contains("one_a_bed");
  }

  @Test
  void itSaysWhatIsTiedAndWhichLineLiftsThat() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), CONSTRAINT one_a_bed UNIQUE (bed))",
        "CREATE TABLE notes (who varchar(9))");
    String withEvent =
        ", events: {note: 'INSERT INTO notes VALUES (:entity)'}" + MAPPED.replaceFirst("\\{", ", ");

    assertThat(found("{connections: 8" + withEvent))
        .contains(
            "Updates that change /bed, or have the event note, or delete a part go in the order")
        .contains("\"independent_entities\": true", "\"independent_keys\": [\"stays.one_a_bed\"]");
    assertThat(found("{independent_entities: true" + withEvent))
        .contains("Updates that change /bed, or delete a part go")
        .doesNotContain("independent_entities");
    assertThat(found("{independent_keys: ['stays.one_a_bed']" + withEvent)).isEmpty();
  }

  @Test
  void aViewIsFollowed() {
    server.execute(
        "CREATE TABLE kept (id int PRIMARY KEY, bed varchar(9), CONSTRAINT one_a_bed UNIQUE (bed))",
        "CREATE VIEW stays AS SELECT id, bed FROM kept");
    assertThat(found(MAPPED)).contains("by the unique key one_a_bed of kept (bed). ");
  }

  private static String writing(String statement) {
    return "{statements: {write: '%s'}}".formatted(statement);
  }

  private static String declared(String statement) {
    return "{independent_entities: true, " + writing(statement).substring(1);
  }

  private String found(String options) {
    return connect(options).check().join().stream()
        .filter(it -> it.getSubject().equals("constraints"))
        .map(TiesTest::line)
        .collect(joining("\n"));
  }

  private static String line(Finding finding) {
    return finding.getLevel() + " " + finding.getDetail();
  }
}
