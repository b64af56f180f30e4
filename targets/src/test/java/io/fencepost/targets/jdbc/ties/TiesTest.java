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
  void anAuditTriggerTiesEverythingUntilItIsDeclared() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9))", "CREATE TABLE audit (who int)");
    addTrigger("stays", "INSERT INTO audit (who) VALUES (NEW.id)");
    assertThat(found(MAPPED))
        .startsWith("WARNING")
        .contains(
            server.either("(the trigger fire)", "(the trigger on_INSERT, the trigger on_UPDATE)"))
        .contains("all updates in the order of their commits, through one connection")
        .contains("\"independent_entities\": true. Then all updates go side by side.");
    assertThat(found("{independent_entities: true, " + MAPPED.substring(1)))
        .startsWith("GOOD The options vouch")
        .contains("does not see the keys of the tables that code writes");
  }

  @Test
  void theKeysBehindOwnStatementsCountByTheFieldsThatAreNamed() {
    server.execute("CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed varchar(9) UNIQUE)");
    String own = "statements: {write: 'UPDATE stays SET bed = :value.bed WHERE id = :entity'}}";
    assertThat(found("{" + own)).contains("(its own statements)", "\"tying_fields\"");
    assertThat(found("{tying_fields: [bed], " + own))
        .contains("Updates that change /bed, or delete a part go in the order");
  }

  @Test
  void aKeyOfAColumnThatNoFieldGivesTiesEverythingUntilItsFieldsAreNamed() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), place varchar(9) GENERATED ALWAYS AS (upper(bed)) STORED UNIQUE)");
    assertThat(found(MAPPED)).contains("all updates in the order", "\"tying_fields\"");
    assertThat(found("{tying_fields: [bed], " + MAPPED.substring(1)))
        .contains("Updates that change /bed, or add or delete a row go in the order");
  }

  @Test
  void itSaysWhatIsTiedAndWhichLineLiftsThat() {
    server.execute(
        "CREATE TABLE stays (id int PRIMARY KEY, bed varchar(9), CONSTRAINT one_a_bed UNIQUE (bed))",
        "CREATE TABLE notes (who varchar(9))");
    String withEvent =
        ", events: {note: 'INSERT INTO notes VALUES (:entity)'}" + MAPPED.replaceFirst("\\{", ", ");

    assertThat(found("{connections: 8" + withEvent))
        .contains("(the event note)", "all updates in the order of their commits")
        .contains("Then only updates that change /bed, or delete a part keep their order.")
        .contains("\"independent_entities\": true", "\"independent_keys\": [\"stays.one_a_bed\"]");
    assertThat(found("{independent_entities: true" + withEvent))
        .contains("Updates that change /bed, or delete a part go")
        .doesNotContain("independent_entities");
    assertThat(found("{tied_events: [note]" + withEvent))
        .contains("Updates that change /bed, or have the event note, or delete a part go");
    String lifted = "independent_keys: ['stays.one_a_bed']" + withEvent;
    assertThat(found("{" + lifted)).contains("(the event note)").doesNotContain("one_a_bed");
    assertThat(found("{independent_entities: true, " + lifted)).doesNotContain("WARNING");
  }

  @Test
  void aViewIsCode() {
    server.execute(
        "CREATE TABLE kept (id int PRIMARY KEY, bed varchar(9), CONSTRAINT one_a_bed UNIQUE (bed))",
        "CREATE VIEW stays AS SELECT id, bed FROM kept");
    assertThat(found(MAPPED)).contains("(the view stays)", "all updates in the order");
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
