package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class MappingTest extends OnEachServer {
  private static final String PATIENTS =
      """
      {columns: {table: patients, key_column: id, key_prefix: "patient/", fields: {
        name: name, weight: "/body/weight", born: born, seen: seen, isolated: isolated,
        first_allergy: "/allergies/0", notes: notes}}}""";

  MappingTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute(
        """
        CREATE TABLE patients (id bigint PRIMARY KEY, name varchar(8), weight decimal(5,2), born date,
          seen %s, isolated boolean, first_allergy char(9), notes json, ward int DEFAULT 4)"""
            .formatted(server.either("timestamp", "datetime")));
  }

  @Test
  void landmarksAreTheKeysThatEndFullPages() {
    server.execute("INSERT INTO patients (id) VALUES (8), (9), (10), (11), (12), (13), (14)");
    Target target = connect(PATIENTS);
    offer(target);

    assertThat(target.landmarks("", 2, 2).join()).containsExactly("patient/9", "patient/11");
    assertThat(target.landmarks("patient/11", 2, 2).join()).containsExactly("patient/13");
  }

  @Test
  void fieldsBecomeColumnsAndReadBackAsAPartThatMatches() {
    Target target = connect(PATIENTS);
    Write write =
        write(
            "patient/7",
            1,
            0,
            json(
                """
                {'name':'Zoë','body':{'weight':61.5},'born':'1990-02-03','seen':'2027-01-04 10:30:00',
                 'isolated':true,'allergies':['nuts','latex'],'notes':{'a':[1]},'unmapped':1}"""));
    assertThat(verdicts(target, write)).containsExactly(APPLIED);
    ByteString held = target.read(List.of("patient/7"), true).join().get(0).getValue();
    assertThat(held.toStringUtf8())
        .contains(
            json("'body':{'weight':61.50}"), json("'isolated':true"), json("'allergies':['nuts']"))
        .contains(json("'notes':{'a':[1]}"), json("'seen':'2027-01-04T10:30:00'"));
    assertThat(target.matches(write.getValue(), held)).isTrue();
    for (String change :
        List.of("name = 'zoë'", "weight = 61.51", "isolated = false", "born = NULL")) {
      server.execute("UPDATE patients SET " + change);
      ByteString changed = target.read(List.of("patient/7"), true).join().get(0).getValue();
      assertThat(target.matches(write.getValue(), changed)).as(change).isFalse();
      offer(target, of(Write.Kind.RESTORE, write));
    }
  }

  @Test
  void anEventNeedsTheSequencesOfTheColumnsThatItLeavesOut() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE SEQUENCE numbers; REVOKE ALL ON numbers FROM CURRENT_USER",
          "CREATE DOMAIN numbered AS bigint DEFAULT nextval('numbers')",
          "CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('numbers') $$");
      Target drawing = connect("{events: {charge: 'INSERT INTO t (v) VALUES (:token)'}}");
      Target giving = connect("{events: {charge: 'INSERT INTO t VALUES (1, :token)'}}");
      for (String type :
          List.of("int DEFAULT nextval('numbers')", "numbered", "int DEFAULT draw()")) {
        server.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id %s, v int)".formatted(type));
        assertThat(problemsOf(drawing)).as(type).contains("sequence numbers");
        assertThat(problemsOf(giving)).as(type).isEmpty();
      }
    }
  }

  @Test
  void aTableThatKeepsItsHistoryHasOneRowForEachKey() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int, since timestamp(6) AS ROW START, until timestamp(6) AS ROW END, PERIOD FOR SYSTEM_TIME (since, until)) WITH SYSTEM VERSIONING");
      Target target = connect("{columns: {table: t, key_column: id, fields: {v: v}}}");

      assertThat(problemsOf(target)).isEmpty();
      assertThat(
              verdicts(
                  target,
                  write("1", 1, 0, json("{'v':5}")),
                  write("1", 2, 1, json("{'v':6}")),
                  write("1", 3, 2, ""),
                  write("1", 4, 3, json("{'v':7}"))))
          .containsOnly(APPLIED);
      assertThat(target.page("", 10, true).join()).hasSize(1);
    }
  }

  @Test
  void aMissingReplicaIdentityIsNamed() throws SQLException {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE t (id int NOT NULL UNIQUE, v int)");
      server.executeAsAdmin("CREATE PUBLICATION feed FOR TABLE t");
      try {
        assertThat(problemsOf(connect("{columns: {table: t, key_column: id, fields: {v: v}}}")))
            .contains("replica identity");
      } finally {
        server.executeAsAdmin("DROP PUBLICATION feed");
      }
    }
  }

  @Test
  void aSequenceThatAnInsertNeedsMustBeUsable() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (id serial PRIMARY KEY, v serial, drawn serial, own int GENERATED ALWAYS AS IDENTITY)",
          "REVOKE ALL ON t_id_seq, t_v_seq, t_drawn_seq, t_own_seq FROM CURRENT_USER");
      server.execute(
          "CREATE FUNCTION no_nextval(regclass) RETURNS int LANGUAGE sql AS 'SELECT 1'",
          "ALTER TABLE t ADD named int DEFAULT no_nextval('t_id_seq'), ALTER drawn SET DEFAULT (nextval('t_drawn_seq') + 1)");
      Target target = connect("{columns: {table: t, key_column: id, fields: {v: v}}}");
      assertThat(problemsOf(target))
          .as("the problems with sequences")
          .contains("t_drawn_seq")
          .hasLineCount(1);

      server.execute("GRANT USAGE ON t_drawn_seq TO CURRENT_USER");
      assertThat(problemsOf(target)).isEmpty();
      assertThat(verdicts(target, write("1", 1, 0, json("{'v':5}")))).containsExactly(APPLIED);
    }
  }

  @Test
  void anAbsentFieldIsNullAnUnmappedColumnStaysAndADeletionRemovesTheRow() {
    server.execute(
        "INSERT INTO patients (id, name, weight, ward) VALUES (1, 'Ann', 60, 9), (2, 'Bo', 70, 9)");
    offer(
        connect(PATIENTS),
        write("patient/1", 1, 0, json("{'name':'Anne'}")),
        write("patient/2", 1, 0, ""));
    assertThat(server.query("SELECT concat_ws('|', id, name, weight, ward) FROM patients"))
        .containsExactly("1|Anne|9");
  }

  @Test
  void halfASurrogatePairIsRejectedAndNotAltered() {
    assertThat(verdicts(connect(PATIENTS), write("patient/1", 1, 0, json("{'notes':['\\ud800']}"))))
        .containsExactly(REJECTED);
  }

  @Test
  void uuidsAndPaddedTextServeAsKeys() {
    for (String type : List.of("uuid", "char(40)")) {
      String key = "123e4567-e89b-12d3-a456-426614174000";
      server.empty();
      server.execute("CREATE TABLE visits (id " + type + " PRIMARY KEY, n int)");
      Target target = connect("{columns: {table: visits, key_column: id, fields: {n: ''}}}");
      assertThat(verdicts(target, write(key, 1, 0), write(key, 2, 1), write(key + " ", 3, 0)))
          .containsExactly(APPLIED, APPLIED, REJECTED);
      assertThat(verdicts(target, write(key, 3, 2, ""), write(key, 4, 3))).containsOnly(APPLIED);
      assertThat(target.page("", 9, true).join()).map(HeldRow::getEntity).containsExactly(key);
      assertThat(target.page(key, 9, true).join()).isEmpty();
    }
  }

  @Test
  void textThatIsTooLongIsRejectedUntilTheColumnIsWidened() {
    Target target = connect(PATIENTS);
    Write write = write("patient/1", 1, 0, json("{'name':'Maximiliane'}"));
    assertThat(verdicts(target, write)).containsExactly(REJECTED);
    server.execute(
        "ALTER TABLE patients " + server.either("ALTER name TYPE text", "MODIFY name text"));
    assertThat(verdicts(target, write)).containsExactly(APPLIED);
  }

  @Test
  void aRowCannotBeReachedUnderASecondSpellingOfItsKey() {
    Target target = connect(PATIENTS);
    List<String> others = List.of("patient/007", "patient/+7", "patient/7 ", "patient/7x", "7");
    offer(target, write("patient/7", 1, 0, "{}"));
    for (String other : others) {
      assertThat(verdicts(target, write(other, 2, 0, "{}"), write(other, 2, 0, "")))
          .containsExactly(REJECTED, APPLIED);
    }
    assertThat(target.read(others, true).join()).allMatch(row -> row.getValue().isEmpty());
    assertThat(server.query("SELECT id FROM patients")).containsExactly("7");
  }

  @Test
  void aCollationThatIgnoresCaseNeverLetsOneEntityOverwriteAnother() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    }
    server.execute(
        "CREATE TABLE wards (id varchar(9) %s PRIMARY KEY, beds int)"
            .formatted(server.either("COLLATE blind", "")));
    Target target = connect("{columns: {table: wards, key_column: id, fields: {beds: ''}}}");
    assertThat(verdicts(target, write("icu", 1, 0), write("ICU", 2, 0)))
        .containsExactly(APPLIED, Verdict.CONFLICT);
    assertThat(verdicts(target, write("ICU", 3, 0, ""))).containsExactly(APPLIED);
    assertThat(server.query("SELECT concat(id, beds) FROM wards")).containsExactly("icu1");
  }

  @Test
  void rowsThatWereThereBeforeAreReadAndPagedAndTheCheckAdvisesAnImport() {
    server.execute("INSERT INTO patients (id, name) VALUES (10, 'Ann'), (9, 'Bo'), (100, 'Cy')");
    Target target = connect(PATIENTS);
    assertThat(target.check().join())
        .anyMatch(found -> found.getDetail().contains("fencepost import"));
    offer(target, write("patient/10", 5, 0, ""));
    assertThat(target.page("", 2, true).join())
        .map(
            row ->
                row.getEntity()
                    + " "
                    + row.getToken()
                    + " "
                    + row.getValue().toStringUtf8().contains("Bo"))
        .containsExactly("patient/9 0 true", "patient/10 5 false");
    assertThat(target.page("patient/10", 2, false).join())
        .map(HeldRow::getEntity)
        .containsExactly("patient/100");
    assertThat(target.check().join())
        .anyMatch(found -> found.getDetail().contains("fencepost import"));
  }

  @Test
  void theCheckNamesWhatIsWrongWithATableAndMakesNone() {
    server.execute(
        server.either("CREATE UNLOGGED TABLE", "CREATE TABLE")
            + " loose (id int, a int, needed int NOT NULL) "
            + server.either("", "ENGINE = MyISAM"));
    assertThat(complaints("{columns: {table: loose, key_column: id, fields: {a: a}}}"))
        .contains("PROBLEM durability", "unique index", "WARNING mapping", "needed");
    assertThat(complaints(PATIENTS.replace("born:", "birth:")))
        .contains("PROBLEM mapping", "birth");
    assertThat(complaints("{statements: {write: 'CALL nothing(:entity'}}"))
        .contains("PROBLEM mapping");
    assertThat(complaints(PATIENTS)).isEmpty();
    assertThat(
            server.query(
                "SELECT table_name FROM information_schema.tables WHERE table_name LIKE 'fencepost%'"))
        .isEmpty();
  }

  @Test
  void aCheckDoesNotTripOverAnotherNodeThatCreatesTheTable() {
    for (int round = 0; round < 20; round++) {
      String options = "{fence_table: raced_" + round + "}";
      try (Target checking = connect(options);
          Target creating = connect(options)) {
        var created = creating.page("", 1, false);
        assertThat(checking.check().join()).noneMatch(found -> found.getLevel() == Level.PROBLEM);
        created.join();
      }
    }
  }

  @Test
  void aNameThatCouldCarrySqlAndAnUnknownParameterAreRefusedAtOnce() {
    for (String options :
        List.of(
            "{fence_table: 'a\"; DROP TABLE b'}",
            PATIENTS.replace("born:", "'b`':"),
            "{statements: {write: 'CALL charge(:amount)'}}")) {
      assertThatThrownBy(() -> connect(options)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  private String complaints(String options) {
    return connect(options).check().join().stream()
        .filter(found -> found.getLevel() != Level.GOOD)
        .map(found -> found.getLevel() + " " + found.getSubject() + ": " + found.getDetail())
        .collect(joining("\n"));
  }
}
