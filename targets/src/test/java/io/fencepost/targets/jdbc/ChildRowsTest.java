package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.CONFLICT;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.protocol.HeldRow.Since.CHANGED;
import static io.fencepost.protocol.HeldRow.Since.UNCHANGED;
import static io.fencepost.protocol.Write.Kind.RESTORE;
import static io.fencepost.protocol.Write.Kind.TOKEN_ONLY;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static io.fencepost.targets.jdbc.Charts.ALLERGIES;
import static io.fencepost.targets.jdbc.Charts.DIAGNOSES;
import static io.fencepost.targets.jdbc.Charts.ENCOUNTERS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A list in a part has all that a mapped column has. */
@ParameterizedClass
@EnumSource(Server.class)
class ChildRowsTest extends OnEachServer {
  private static final String LATEX = "{'allergies':{'latex':{'severity':'mild'}}}";
  private static final String OPTIONS =
      """
      {%s, independent_entities: true, tied_events: [take_over, correct], events: {
        take_over: "UPDATE encounters SET patient = CAST(:entity AS integer) WHERE patient = :value",
        correct: "UPDATE allergies SET severity = 'severe' WHERE patient = :value"}}"""
          .formatted(Charts.mapping(ALLERGIES, ENCOUNTERS, DIAGNOSES));

  private final Charts charts;
  private Target target;

  ChildRowsTest(Server server) {
    super(server);
    charts = new Charts(server);
  }

  @BeforeEach
  void createTables() {
    charts.create();
    target = connect(OPTIONS);
  }

  @Test
  void onlyTheRowsThatDifferAreTouched() {
    apply(1, stay("{'id':1,'bed':4},{'id':2,'note':'a'},{'id':3}"));
    assertThat(charts.takeChanges()).containsExactly("1 INSERT 1 4", "1 INSERT 2 a", "1 INSERT 3");

    apply(1, stay("{'id':3,'bed':null},{'id':'2','note':'a','by':'me'},{'id':1,'bed':4.0}"));
    assertThat(charts.takeChanges()).as("Another order and spelling").isEmpty();

    apply(1, stay("{'id':4,'bed':4},{'id':1},{'id':2,'note':'a'}"));
    assertThat(charts.takeChanges()).containsExactly("1 DELETE 3", "1 INSERT 4 4", "1 UPDATE 1");

    apply(1, "{'name':'Ada'}");
    assertThat(charts.rows()).as("An absent list").isEmpty();
  }

  @Test
  void eachUpdateOfABatchHasStatementsOfItsOwn() {
    server.execute(
        "CREATE TABLE doses (patient int, drug int, mg int, PRIMARY KEY (patient, drug))");
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE SEQUENCE statements",
          "CREATE FUNCTION count_one() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('statements'); RETURN NULL; END $$",
          "CREATE TRIGGER counting AFTER INSERT OR UPDATE OR DELETE ON doses EXECUTE FUNCTION count_one()");
    }
    String doses =
        "doses: {table: doses, parent_column: patient, key_column: drug, as_object: true, fields: {mg: ''}}";
    target = connect("{independent_entities: true, %s}".formatted(Charts.mapping(doses)));
    String counted =
        server.either(
            "SELECT last_value FROM statements",
            "SELECT sum(variable_value) FROM information_schema.global_status WHERE variable_name RLIKE '^COM_(INSERT|UPDATE|DELETE_MULTI)$'");
    Offers.whole(target, forEachOf(256, "{'doses':{'1':5,'2':5}}"));
    double before = Double.parseDouble(server.query(counted).get(0));

    Offers.whole(target, forEachOf(256, "{'doses':{'2':6,'3':5}}"));

    assertThat(server.query("SELECT concat(count(*), ' ', sum(mg)) FROM doses"))
        .containsExactly("512 2816");
    // Each inserts, changes and deletes a row. MariaDB's count has the parents and the fence too.
    assertThat(Double.parseDouble(server.query(counted).get(0)) - before)
        .isBetween(3.0 * 256, server.either(3.0, 6.0) * 256);
  }

  @Test
  void aChildKeepsItsGeneratedNumberAndItsUnmappedColumns() {
    apply(1, LATEX);
    server.execute("UPDATE allergies SET reaction = 'rash'");
    List<String> number = server.query("SELECT n FROM allergies");

    apply(1, LATEX.replace("mild", "severe"));

    assertThat(charts.rows()).containsExactly("1 latex severe rash");
    assertThat(server.query("SELECT n FROM allergies")).isEqualTo(number);
  }

  @Test
  void tablesThatReferToEachOtherAreWrittenAndDeletedInOrder() {
    String part =
        "{'stay':{'encounters':[{'id':%1$d}]},'diagnoses':[{'icd':{'code':'J18'},'encounter':%1$d}]}";
    apply(1, part.formatted(1));
    apply(1, part.formatted(2));
    assertThat(charts.rows()).containsExactly("1 diagnosis J18 2", "1 encounter 2");

    apply(1, "");

    assertThat(charts.rows()).isEmpty();
    assertThat(server.query("SELECT id FROM patients")).isEmpty();
  }

  @Test
  void whatSomeoneElseHasAddedChangedOrDeletedStopsItsEntityUntilARestore() {
    IntStream.rangeClosed(1, 5).forEach(patient -> apply(patient, LATEX));
    server.execute(
        "INSERT INTO allergies (patient, substance, severity) VALUES (1, 'nuts', 'severe'), (4, 'nuts', 'severe')",
        "UPDATE allergies SET severity = 'severe' WHERE patient IN (2, 5)",
        "DELETE FROM allergies WHERE patient = 3");
    List<String> rows = charts.rows();
    Write first = charts.next(1, LATEX);

    List<Answer> answers =
        offer(
            target,
            first,
            charts.next(2, LATEX),
            charts.next(3, LATEX),
            charts.next(4, ""),
            charts.next(5, LATEX.replace("mild", "severe")));

    assertThat(answers)
        .extracting(Answer::getVerdict)
        .containsExactly(ROW_CHANGED, ROW_CHANGED, ROW_CHANGED, ROW_CHANGED, APPLIED);
    assertThat(answers.get(1).getMessage()).contains("severity").doesNotContain("substance");
    assertThat(charts.rows()).isEqualTo(rows);
    assertThat(held(2).getSince()).isEqualTo(CHANGED);
    assertThat(held(2).getChangedColumnsList()).containsExactly("allergies.severity");

    assertThat(verdicts(target, of(RESTORE, first))).containsExactly(APPLIED);
    assertThat(charts.rows()).contains("1 latex mild").doesNotContain("1 nuts severe");
    assertThat(held(1).getSince()).isEqualTo(UNCHANGED);
  }

  @Test
  void noDeletionCascadesToAChildThatIsCommittedMeanwhile() throws SQLException {
    server.execute(
        "DROP TABLE allergies, diagnoses",
        """
        CREATE TABLE allergies (patient int, substance varchar(12), severity varchar(8), reaction text,
          PRIMARY KEY (patient, substance), FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)""",
        """
        CREATE TABLE diagnoses (patient int, code varchar(8), encounter bigint, PRIMARY KEY (patient, code),
          FOREIGN KEY (patient, encounter) REFERENCES encounters (patient, id) ON DELETE CASCADE)""");
    target = connect("{%s}".formatted(Charts.mapping(DIAGNOSES, ALLERGIES, ENCOUNTERS)));
    apply(1, "{}");
    apply(2, stay("{'id':7}"));
    Write ofPatient = charts.next(1, "");
    Write ofEncounter = charts.next(2, "{}");

    commitWhileAwaited(
        "INSERT INTO allergies VALUES (1, 'nuts', 'severe', NULL)", target, List.of(ofPatient));
    commitWhileAwaited("INSERT INTO diagnoses VALUES (2, 'J18', 7)", target, List.of(ofEncounter));

    assertThat(verdicts(target, ofPatient, ofEncounter)).containsOnly(ROW_CHANGED);
    assertThat(charts.rows())
        .containsExactly("1 nuts severe", "2 diagnosis J18 7", "2 encounter 7");
  }

  @Test
  void aChangeByAnEarlierUpdateOfTheSameBatchIsGuardedToo() {
    apply(1, "{}");
    apply(2, LATEX);

    assertThat(
            verdicts(target, withEvent(charts.next(1, "{}"), "correct", 2), charts.next(2, "{}")))
        .containsExactly(APPLIED, ROW_CHANGED);
    assertThat(charts.rows()).containsExactly("2 latex severe");
  }

  @Test
  void aValueThatATriggerChangesIsRejectedAlthoughAnEventChangesItBack() {
    apply(1, LATEX);
    String soften = "IF OLD.severity = 'mild' THEN %s NEW.severity = 'moderate'; END IF";
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
              .formatted(soften.formatted("")));
    }
    server.execute(
        "CREATE TRIGGER soften BEFORE UPDATE ON allergies FOR EACH ROW "
            + server.either("EXECUTE FUNCTION soften()", soften.formatted("SET")));
    Write insisting = withEvent(charts.next(1, LATEX.replace("mild", "severe")), "correct", 1);

    assertThat(verdicts(target, insisting, charts.next(2, "{}")))
        .containsExactly(REJECTED, APPLIED);
  }

  @Test
  void keysOfEachKindNameTheirRowsInATableWithItsSchema() {
    String uuid = "'123E4567-e89b-12d3-a456-42661417400%d'";
    Map<String, String> keys =
        Map.of(
            "uuid",
            uuid,
            "date",
            "'2027-01-0%d'",
            "decimal(3,1)",
            "%d.50",
            "char(5)",
            "'é%d'",
            server.either("timestamptz", "datetime(3)"),
            "'2027-01-31T10:30:0%d.50" + server.either("+01:00'", "'"),
            server.either("bytea", "binary(2)"),
            "'\\\\xAB0%d'",
            server.either("int GENERATED ALWAYS AS IDENTITY", "int unsigned"),
            "%d");
    String table = server.either("public", "hospital") + ".readings";
    server.execute("CREATE TABLE wards (id varchar(9) PRIMARY KEY, name text)");
    target =
        connect(
            "{columns: {table: wards, key_column: id, fields: {name: name}, children: {all: {table: '%s', parent_column: ward, key_column: k, fields: {v: v}}}}}"
                .formatted(table));
    keys.forEach(
        (type, key) -> {
          server.execute(
              "DROP TABLE IF EXISTS readings",
              "CREATE TABLE readings (n SERIAL, ward varchar(9), k %s, v int, UNIQUE (ward, k))"
                  .formatted(type));
          String part =
              "{'all':[{'k':%1$s,'v':%%d},{'k':%1$s,'v':%%d},{'k':%1$s,'v':%%d}]}".formatted(key);

          for (String each :
              List.of(part.formatted(1, 1, 2, 1, 3, 1), part.formatted(4, 4, 3, 3, 2, 2))) {
            assertThat(offer(target, charts.next(1, each), charts.next(2, each)))
                .as(type)
                .allMatch(answer -> answer.getVerdict() == APPLIED);
          }

          assertThat(server.query("SELECT v FROM readings WHERE ward = '1' ORDER BY n"))
              .as(type)
              .containsExactly("2", "3", "4");
          ByteString saved = text(part.formatted(2, 2, 3, 3, 4, 4));
          ByteString row = target.read(List.of("1"), true).join().get(0).getValue();
          assertThat(target.spelledAs(saved, row).toStringUtf8())
              .as(type)
              .endsWith(saved.toStringUtf8().substring(1));
          assertThat(verdicts(target, charts.next(1, ""), charts.next(2, "")))
              .containsOnly(APPLIED);
        });
  }

  @Test
  void aChildThatSpellsItsParentsKeyOtherwiseIsItsChild() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE COLLATION lax (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    }
    String key = server.either("varchar(9) COLLATE lax", "varchar(9) COLLATE utf8mb4_general_ci");
    server.execute(
        "CREATE TABLE wards (id %s PRIMARY KEY, name text)".formatted(key),
        """
        CREATE TABLE beds (ward %s, bed int, state int, PRIMARY KEY (ward, bed),
          FOREIGN KEY (ward) REFERENCES wards (id) ON DELETE CASCADE)"""
            .formatted(key));
    target =
        connect(
            "{columns: {table: wards, key_column: id, fields: {name: name}, children: {beds: {table: beds, parent_column: ward, key_column: bed, as_object: true, fields: {state: ''}}}}}");
    offer(target, write("A", 1, 0, json("{'beds':{'1':0,'2':0}}")));
    server.execute("UPDATE beds SET ward = 'a' WHERE bed = 2");

    assertThat(target.read(List.of("A"), true).join().get(0).getValue())
        .isEqualTo(text("{'name':null,'beds':{'1':0,'2':0}}"));
    assertThat(verdicts(target, write("A", 2, 1, json("{'beds':{'2':5}}"))))
        .containsExactly(APPLIED);
    assertThat(server.query("SELECT concat(ward, bed, state) FROM beds")).containsExactly("a25");

    server.execute("INSERT INTO beds VALUES ('a', 3, 0)");
    assertThat(verdicts(target, write("A", 3, 2, ""))).containsExactly(ROW_CHANGED);
    assertThat(server.query("SELECT count(*) FROM beds")).containsExactly("2");
  }

  @Test
  void rowsAreReadAsAPartThatWouldChangeNone() {
    server.execute(
        "INSERT INTO patients VALUES (1, 'Ada'), (2, NULL)",
        "INSERT INTO allergies (patient, substance, severity) VALUES (1, 'nuts', 'mild'), (1, 'latex', 'severe')",
        "INSERT INTO encounters VALUES (10, 1, 4, NULL), (9, 1, NULL, 'x')",
        "INSERT INTO diagnoses VALUES (1, 'J18', 9)");
    charts.takeChanges();

    List<HeldRow> page = target.page("", 10, true).join();

    assertThat(page)
        .extracting(row -> row.getValue().toStringUtf8().replace('"', '\''))
        .containsExactly(
            "{'stay':{'encounters':[{'id':9,'bed':null,'note':'x'},{'id':10,'bed':4,'note':null}]},"
                + "'diagnoses':[{'icd':{'code':'J18'},'encounter':9}],"
                + "'allergies':{'latex':{'severity':'severe'},'nuts':{'severity':'mild'}},'name':'Ada'}",
            "{'stay':{'encounters':[]},'diagnoses':[],'allergies':{},'name':null}");
    ByteString imported = page.get(0).getValue();
    Write same = charts.next(1, imported.toStringUtf8()).toBuilder().setReplaces(imported).build();
    assertThat(verdicts(target, same)).containsExactly(APPLIED);
    assertThat(charts.takeChanges()).isEmpty();
    assertThat(target.matches(text("{}"), page.get(1).getValue())).isTrue();
    assertThat(target.matches(text(LATEX), page.get(1).getValue())).isFalse();
    assertThat(target.matches(text(imported.toStringUtf8().replace("mild", "bad")), imported))
        .isFalse();
  }

  @Test
  void aListThatNoRowsCanKeepIsRefusedAtTheCommitAndRejectedIfItComesAnyway() {
    Map<String, String> reasons =
        Map.of(
            stay("{'id':1},{'id':1.0}"),
            "two elements with the same key",
            stay("{'bed':1}"),
            "without a key",
            stay("{'id':1,'bed':1.5}"),
            "'/stay/encounters/*/bed' does not fit",
            "{'stay':{'encounters':'[]'}}",
            "must be an array",
            "{'allergies':[]}",
            "must be an object",
            "{'allergies':{'latex':{}}}",
            "must have a value",
            "{'allergies':{'acetylsalicylic acid':{'severity':'mild'}}}",
            "12");
    int patient = 0;
    for (Map.Entry<String, String> each : reasons.entrySet()) {
      target.learnColumns().join();
      assertThat(target.objectionTo(text(each.getKey())).orElse("")).contains(each.getValue());
      assertThat(verdicts(target, charts.next(++patient, each.getKey()))).containsExactly(REJECTED);
    }
    assertThat(target.objectionTo(text(LATEX))).isEmpty();
    assertThat(server.query("SELECT id FROM patients")).isEmpty();
  }

  @Test
  void aChildMovesOnlyOnceItsFirstParentHasLetItGo() {
    apply(1, stay("{'id':7}"));
    Write taking = charts.next(2, stay("{'id':7}"));
    assertThat(verdicts(target, taking)).containsExactly(CONFLICT);

    assertThat(verdicts(target, charts.next(1, "{}"), taking)).containsOnly(APPLIED);
    assertThat(charts.rows()).containsExactly("2 encounter 7");
  }

  @Test
  void anEventMovesAChildThatOthersReferTo() {
    apply(1, stay("{'id':7}"));
    apply(2, "{}");
    server.execute(
        "CREATE TABLE charges (encounter bigint, FOREIGN KEY (encounter) REFERENCES encounters (id))",
        "INSERT INTO charges VALUES (7)");
    charts.takeChanges();

    Write moving = of(TOKEN_ONLY, withEvent(charts.next(2, ""), "take_over", 1));
    assertThat(verdicts(target, moving, charts.next(2, stay("{'id':7}")), charts.next(1, "{}")))
        .containsOnly(APPLIED);

    assertThat(charts.takeChanges()).containsExactly("2 UPDATE 7");
  }

  @Test
  void listsAndColumnsThatAreBeingAdoptedKeepTheirValues() {
    target = connect("{%s}".formatted(Charts.mapping(ALLERGIES)));
    apply(1, LATEX);
    server.execute(
        "UPDATE allergies SET reaction = 'rash'", "INSERT INTO encounters VALUES (9, 1, 4, NULL)");
    String wider = OPTIONS.replace("severity: severity", "severity: severity, reaction: reaction");
    assertThat(connect(wider).columnsInUse(List.of("allergies.reaction", "encounters.note")).join())
        .containsExactly("allergies.reaction");
    Write next =
        charts.next(1, "{'allergies':{'latex':{'severity':'bad'},'nuts':{'severity':'bad'}}}");
    assertThat(verdicts(connect(wider), next)).containsExactly(ROW_CHANGED);

    List<String> adopting = List.of("allergies.reaction", "encounters.id", "encounters.bed");
    Target sparing =
        closeLater(
            Targets.connect(
                Server.database(server.process().url(), wider).toBuilder()
                    .addAllAdoptingColumns(adopting)
                    .build()));

    assertThat(verdicts(sparing, next)).containsExactly(APPLIED);
    assertThat(charts.rows()).containsExactly("1 encounter 9 4", "1 latex bad rash", "1 nuts bad");
  }

  @Test
  void aColumnMayBeWidenedOrTakenOutOfTheMapping() {
    apply(1, stay("{'id':1,'bed':4,'note':'a'}"));
    server.execute(
        server.either(
            "ALTER TABLE encounters ALTER bed TYPE varchar(9)",
            "ALTER TABLE encounters MODIFY bed varchar(9)"));
    target = connect(OPTIONS.replace(", note: note", ""));

    apply(1, stay("{'id':1,'bed':'B5'}"));

    assertThat(charts.rows()).containsExactly("1 encounter 1 B5 a");
  }

  @Test
  void theCheckDemandsAKeyAndAsksForAnIndex() {
    assertThat(problemsOf(target)).isEmpty();
    server.execute(
        "CREATE TABLE loose (patient int, code int)",
        "CREATE TABLE slow (patient int, code int PRIMARY KEY, needed int NOT NULL)");
    String child = "%1$s: {table: %1$s, parent_column: patient, key_column: code}";

    List<Finding> findings =
        connect("{%s}".formatted(Charts.mapping(child.formatted("loose"), child.formatted("slow"))))
            .check()
            .join();

    assertThat(findings)
        .extracting(it -> it.getLevel() + " " + it.getDetail().replaceAll("[\"`]", ""))
        .contains(
            "PROBLEM An element of '/loose' may name several rows. Create a unique index on loose (patient, code).",
            "WARNING Each delivery reads the whole of slow to find an entity's rows. Create an index on slow (patient, code).",
            "WARNING New rows will be rejected for want of slow.needed. Map it, or give it a default.");
  }

  @Test
  void theCheckRefusesAParentColumnThatHoldsAnotherKey() {
    server.execute(
        "ALTER TABLE patients ADD n int UNIQUE",
        "CREATE TABLE by_number (p int, code int PRIMARY KEY, FOREIGN KEY (p) REFERENCES patients (n))",
        "CREATE TABLE by_stay (p bigint, code int PRIMARY KEY, FOREIGN KEY (p) REFERENCES encounters (id))");
    String child = "%1$s: {table: %1$s, parent_column: p, key_column: code}";

    for (String table : List.of("by_number", "by_stay")) {
      Target wrong = connect("{%s}".formatted(Charts.mapping(ENCOUNTERS, child.formatted(table))));

      assertThat(problemsOf(wrong).toString())
          .containsOnlyOnce("must hold the entity")
          .contains("/" + table);
    }
  }

  @Test
  void childrenAreNotLookedForUnderAKeyOfAnotherKind() {
    for (List<String> types : List.of(List.of("varchar(9)", "int"), List.of("int", "varchar(9)"))) {
      server.empty();
      server.execute(
          "CREATE TABLE wards (id %s PRIMARY KEY, name text)".formatted(types.get(0)),
          "CREATE TABLE beds (ward %s, bed int, PRIMARY KEY (ward, bed))".formatted(types.get(1)),
          "INSERT INTO wards VALUES ('042', 'East')",
          "INSERT INTO beds VALUES ('042', 1)");
      Target mixed =
          connect(
              "{columns: {table: wards, key_column: id, fields: {name: name}, children: {beds: {table: beds, parent_column: ward, key_column: bed}}}}");

      assertThat(problemsOf(mixed)).contains("only one holds numbers");
      assertThatThrownBy(() -> mixed.read(List.of("42", "042"), true).join())
          .hasMessageContaining("only one holds numbers");
    }
  }

  @Test
  void rowsThatNoListCanStandForAreNeitherAdoptedNorWritten() {
    server.execute(
        "CREATE TABLE tags (patient int, tag int)",
        "INSERT INTO patients (id) VALUES (1), (2), (3)",
        "INSERT INTO tags VALUES (1, 5), (1, 5), (2, 6), (2, 5)",
        "INSERT INTO tags SELECT 3, seq FROM "
            + server.either("generate_series(1, 270000) AS seq", "seq_1_to_270000"));
    target =
        connect(
            "{%s}"
                .formatted(
                    Charts.mapping(
                        "tags: {table: tags, parent_column: patient, key_column: tag, fields: {tag: ''}}")));

    assertThat(held(1).getUnfit()).contains("no key of its own");
    assertThat(held(2).getValue()).isEqualTo(text("{'name':null,'tags':[5,6]}"));
    assertThat(Offers.insist(() -> target.read(List.of("3"), true)).join().get(0).getUnfit())
        .contains("over 1 MiB");
    List<Write> batch =
        List.of(charts.next(1, "{}"), charts.next(2, "{'tags':[6]}"), charts.next(3, "{}"));
    assertThat(
            new Offers()
                .settle(target, batch, Offers.insist(() -> target.apply(batch)).join())
                .join())
        .map(Answer::getVerdict)
        .containsExactly(REJECTED, APPLIED, REJECTED);
    assertThat(server.query("SELECT count(*) FROM tags")).containsExactly("270003");
  }

  @Test
  void largeValuesAndManyElementsArriveWhole() {
    server.execute("DROP TRIGGER encounters_INSERT" + server.either(" ON encounters", ""));
    String many = IntStream.range(1, 3_000).mapToObj("{'id':%d}"::formatted).collect(joining(","));
    String large = "{'id':0,'note':'%s'},".formatted("x".repeat(60_000));
    IntStream.range(2, 20).forEach(patient -> apply(patient, "{}"));
    apply(1, stay(large + many));

    HeldRow row =
        target.read(IntStream.range(1, 20).mapToObj(it -> "" + it).toList(), true).join().get(0);

    assertThat(target.matches(text(stay(large + many)), row.getValue())).isTrue();
    apply(1, stay(large + many.replace("{'id':2000}", "{'id':2000,'bed':1}")));
    assertThat(charts.takeChanges()).containsExactly("1 UPDATE 2000 1");
  }

  private void apply(int patient, String part) {
    Answer answer = offer(target, charts.next(patient, part)).get(0);
    assertThat(answer.getVerdict()).as(answer.getMessage()).isEqualTo(APPLIED);
  }

  private List<Write> forEachOf(int patients, String part) {
    return IntStream.range(0, patients).mapToObj(patient -> charts.next(patient, part)).toList();
  }

  private HeldRow held(int patient) {
    return target.read(List.of("" + patient), true).join().get(0);
  }

  private static String stay(String encounters) {
    return "{'stay':{'encounters':[%s]}}".formatted(encounters);
  }

  private static Write withEvent(Write write, String type, int value) {
    return write.toBuilder()
        .addEvents(QueuedEvent.newBuilder().setType(type).setValue(text("" + value)))
        .build();
  }

  private static ByteString text(String withSingleQuotes) {
    return ByteString.copyFromUtf8(json(withSingleQuotes));
  }
}
