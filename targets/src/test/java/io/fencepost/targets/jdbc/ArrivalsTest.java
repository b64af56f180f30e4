package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.delivery.Arrivals;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update counts as applied only if it has run on the row that was expected. */
@ParameterizedClass
@EnumSource(Server.class)
class ArrivalsTest extends OnEachServer {
  private static final String UPDATE = "write: 'UPDATE t SET v = :value.v WHERE id = :entity'";
  private static final String CALL = "write: 'CALL put(:entity, :value.v)'";
  private static final String QUIET =
      "CREATE TRIGGER quiet BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()";

  ArrivalsTest(Server server) {
    super(server);
  }

  /** The procedure passes over a negative value. */
  @BeforeEach
  void createTables() {
    server.execute(
        "CREATE TABLE t (id varchar(9) PRIMARY KEY, v int)",
        "CREATE TABLE bills (v int)",
        """
        CREATE PROCEDURE put(who varchar(9), n int) %s BEGIN IF n >= 0 THEN
          DELETE FROM t WHERE id = who; INSERT INTO t VALUES (who, n); END IF; END %s"""
            .formatted(server.either("LANGUAGE plpgsql AS $$", ""), server.either("$$", "")));
  }

  @Test
  void statementsWithoutAReadWaitForTheOperatorsWord() {
    Database worded = Server.database(server.process().url(), "{statements: {%s}}".formatted(CALL));
    Database.Builder silent = worded.toBuilder();
    silent.getJdbcBuilder().getStatementsBuilder().clearUnguarded();
    Target target = closeLater(Targets.connect(silent.build()));

    assertThat(problemsOf(target)).contains("Add read and keys", "\"unguarded\": true");
    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(() -> offer(target, part("a", 1, 0, 1))).hasMessageContaining("unguarded");
    }
    assertThat(server.query("SELECT v FROM t")).isEmpty();

    assertThat(verdicts(closeLater(Targets.connect(worded)), part("a", 1, 0, 1)))
        .containsExactly(APPLIED);
  }

  @Test
  void anUpdateThatMeetsNoRowIsRejectedUntilTheRowIsThere() {
    server.execute("INSERT INTO t VALUES ('a', 1), ('c', 0)");
    Target target = connect("{statements: {%s}}".formatted(UPDATE));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("b", 2, 0, 2), part("c", 3, 0, 3)))
        .containsExactly(APPLIED, REJECTED, APPLIED);
    assertThat(verdicts(target, withPart("d", 4, 0, ""))).containsExactly(APPLIED);

    server.execute("INSERT INTO t VALUES ('b', 0)");
    assertThat(verdicts(target, part("b", 2, 0, 2))).containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatTheReadDoesNotFindIsRejected(boolean isUnguarded) {
    Target target = connect("{%s}".formatted(reading(isUnguarded)));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("b", 2, 0, -1), part("c", 3, 0, 3)))
        .containsExactly(APPLIED, REJECTED, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatLeavesTheEarlierPart(boolean isUnguarded) {
    Target target = connect("{%s}".formatted(reading(isUnguarded)));
    offer(target, part("a", 1, 0, 1));

    assertThat(verdicts(target, part("a", 2, 1, -1), part("b", 3, 0, 1), part("b", 4, 3, -1)))
        .containsExactly(REJECTED, APPLIED, REJECTED);
  }

  /** The statement stores the part in one piece, and passes over a closed record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noKindOfChangeMayBePassedOver(boolean isUnguarded) {
    server.execute("CREATE TABLE docs (id varchar(9) PRIMARY KEY, doc text, closed bool)");
    String write =
        "INSERT INTO docs VALUES (:entity, :value, FALSE) "
            + server.either(
                "ON CONFLICT (id) DO UPDATE SET doc = excluded.doc WHERE NOT docs.closed",
                "ON DUPLICATE KEY UPDATE doc = IF(closed, doc, VALUES(doc))");
    Target target =
        connect(
            """
            {statements: {write: '%s', unguarded: %s, read: 'SELECT doc FROM docs WHERE id = :entity',
              keys: 'SELECT id FROM docs WHERE id > :after ORDER BY id LIMIT :limit'}}"""
                .formatted(write, isUnguarded));
    String first = "{'a':['x','y'],'b':'z','c':[{'d':1}]}";
    List<String> changes =
        List.of(
            first.replace("'y'", "'y','w'"),
            first.replace(",'y'", ""),
            first.replace("'x','y'", ""),
            first.replace("'z'", "null"),
            first.replace("'z'", "['z']"),
            first.replace("'b':'z',", ""),
            first.replace("'b'", "'e':1,'b'"),
            first.replace(":1", ":2"),
            first.replace(":1", ":1,'e':1"));

    for (int i = 0; i < changes.size(); i++) {
      offer(target, withPart("p" + i, 1, 0, json(first)));
      server.execute("UPDATE docs SET closed = TRUE");
      assertThat(verdicts(target, withPart("p" + i, 2, 1, json(first)))).containsExactly(APPLIED);
      Write change = withPart("p" + i, 3, 2, json(changes.get(i)));
      assertThat(verdicts(target, change)).as(changes.get(i)).containsExactly(REJECTED);
      server.execute("UPDATE docs SET closed = FALSE");
      assertThat(verdicts(target, change)).as(changes.get(i)).containsExactly(APPLIED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFieldThatTheWriteTakesOutMayBeAdded(boolean isUnguarded) {
    server.execute(
        "CREATE TABLE docs (id varchar(9), doc text)", "INSERT INTO docs VALUES ('a', NULL)");
    Target target =
        connect(
            """
            {statements: {write: "UPDATE docs SET doc = %s WHERE id = :entity", unguarded: %s,
              read: 'SELECT doc FROM docs WHERE id = :entity',
              keys: 'SELECT id FROM docs WHERE id > :after ORDER BY id LIMIT :limit'}}"""
                .formatted(
                    server.either(":value::jsonb - 'ssn'", "JSON_REMOVE(:value, '$.ssn')"),
                    isUnguarded));

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, json("{'v':1}")),
                withPart("a", 2, 1, json("{'v':1,'ssn':2}"))))
        .containsExactly(APPLIED, APPLIED);
  }

  /** In turn the write, the read and a procedure give the default. The last passes over a null. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE t SET v = coalesce(:value.v, 0) WHERE id = :entity | v | APPLIED
          UPDATE t SET v = :value.v WHERE id = :entity | coalesce(v, 0) | APPLIED
          CALL fill(:entity, :value.v) | v | APPLIED
          UPDATE t SET v = :value.v WHERE id = :entity AND v IS NULL | v | REJECTED
          UPDATE t SET v = CAST(:value.v AS decimal(9, 0)) WHERE id = :entity AND v IS NULL | v | REJECTED
          """)
  void aClearedFieldMustShowOnlyIfNothingCanGiveItADefault(
      String write, String field, Verdict due) {
    server.execute(
        "CREATE PROCEDURE fill(who varchar(9), n int) %s BEGIN UPDATE t SET v = coalesce(n, 0) WHERE id = who; END %s"
            .formatted(server.either("LANGUAGE plpgsql AS $$", ""), server.either("$$", "")));
    offer(connect("{%s}".formatted(reading(/* isUnguarded= */ false))), part("a", 1, 0, 0));
    String options =
        reading(/* isUnguarded= */ false)
            .replace(CALL, "write: '%s'".formatted(write))
            .replace("'v', v)", "'v', " + field + ")");
    Target target = connect("{%s}".formatted(options));

    assertThat(verdicts(target, withPart("a", 2, 1, json("{'note':1}")))).containsExactly(due);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", ".000Z"})
  void aTimeThatTheServerRespellsMayBeRoundedButNotPassedOver(String end) {
    assumeTrue(server == Server.POSTGRES);
    server.execute("ALTER TABLE t ALTER v TYPE timestamptz(0) USING NULL");
    String write = "write: 'INSERT INTO t VALUES (:entity, :value.v) ON CONFLICT DO NOTHING'";
    Target target = connect("{%s}".formatted(reading(false).replace(CALL, write)));

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, json("{'v':'2027-02-01T10:00:00" + end + "'}")),
                withPart("a", 2, 1, json("{'v':'2027-02-01T12:00:00.4+02:00'}")),
                withPart("b", 3, 0, json("{'v':'2027-02-01T10:00:00" + end + "'}")),
                withPart("b", 4, 3, json("{'v':'2027-03-15T08:00:00" + end + "'}"))))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED);
  }

  @Test
  void aFieldThatTheReadRespellsHidesNoOther() {
    Target target =
        connect("{%s}".formatted(reading(false).replace("'v', v", "'v', v, 'unit', 'MG'")));
    offer(target, withPart("a", 1, 0, json("{'v':1,'unit':'mg'}")));

    assertThat(verdicts(target, withPart("a", 2, 1, json("{'v':1,'unit':'Mg'}"))))
        .containsExactly(APPLIED);
    assertThat(verdicts(target, withPart("a", 3, 2, json("{'v':-1,'unit':'mg'}"))))
        .containsExactly(REJECTED);
  }

  @Test
  void aReadThatJoinsAColumnToItsFieldsNeedsARowForAnyPart() {
    String rest =
        server.either(
            "jsonb_build_object('n', v) || to_jsonb(t)",
            "JSON_MERGE_PATCH(JSON_OBJECT('n', v), id)");
    Target target =
        connect("{%s}".formatted(reading(false).replaceFirst("\\w+\\('v', v\\)", rest)));

    assertThat(
            verdicts(target, part("a", 1, 0, -1), withPart("b", 2, 0, json("{'n':null,'v':-1}"))))
        .containsExactly(REJECTED, REJECTED);
  }

  @Test
  void anUpdateBehindWithMustMeetItsRowToo() {
    assumeTrue(server == Server.POSTGRES);
    server.execute("INSERT INTO t VALUES ('a', 0)");
    Target target =
        connect(
            "{statements: {write: 'WITH n(v) AS (SELECT :value.v::int) UPDATE t SET v = n.v FROM n WHERE id = :entity'}}");

    assertThat(verdicts(target, part("a", 1, 0, 1), part("b", 2, 0, 2)))
        .containsExactly(APPLIED, REJECTED);
  }

  @Test
  void anUpdateWhoseCountSaysNothingIsNotRun() {
    assumeTrue(server == Server.MARIADB);
    String url = server.process().url();
    Target target =
        connect(
            url + (url.contains("?") ? "&" : "?") + "useAffectedRows=true",
            "{statements: {%s}}".formatted(UPDATE));

    assertThat(problemsOf(target)).contains("useAffectedRows");
    assertThatThrownBy(() -> offer(target, part("a", 1, 0, 1)))
        .hasMessageContaining("useAffectedRows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"before_it", "then_after_it"})
  void aRowThatIsSkippedForBeingRightIsMetButNotOneThatATriggerRefuses(String refusing) {
    assumeTrue(server == Server.POSTGRES);
    server.execute(
        "INSERT INTO t VALUES ('a', 1), ('c', 1)",
        QUIET.formatted("t"),
        "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.v >= 0 THEN NEW END; END $$",
        "CREATE TRIGGER %s BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION refuse()"
            .formatted(refusing));
    Target target = connect("{statements: {%s}}".formatted(UPDATE));

    assertThat(
            verdicts(
                target,
                part("a", 1, 0, 1),
                part("a", 2, 1, 2),
                part("a", 3, 2, 2),
                part("b", 4, 0, 1),
                part("c", 5, 0, -1)))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED, REJECTED);
    assertThat(server.query("SELECT v FROM t ORDER BY id")).containsExactly("2", "1");
  }

  /** The first makes a row that its own UPDATE cannot see, and the second skips another table's. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (:entity, 0) ON CONFLICT DO NOTHING",
        "UPDATE bills SET v = 0"
      })
  void whatRunsBeforeAnUpdateDoesNotExcuseIt(String first) {
    assumeTrue(server == Server.POSTGRES);
    server.execute("INSERT INTO bills VALUES (0)", QUIET.formatted("t"), QUIET.formatted("bills"));
    Target target =
        connect(
            "{statements: {%s}}"
                .formatted(UPDATE.replace("UPDATE", "WITH n AS (" + first + ") UPDATE")));

    assertThat(verdicts(target, part("a", 1, 0, 1))).containsExactly(REJECTED);
  }

  /** The row comes at the end of the UPDATE, as if someone else had added it just then. */
  @ParameterizedTest
  @ValueSource(strings = {"", " RETURNING id"})
  void aRowThatComesAfterItsUpdateExcusesItOnlyIfItIsRight(String end) {
    assumeTrue(server == Server.POSTGRES);
    server.execute(
        QUIET.formatted("t"),
        "CREATE FUNCTION admit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES ('a', 0) ON CONFLICT DO NOTHING; RETURN NULL; END $$",
        "CREATE TRIGGER admit AFTER UPDATE ON t EXECUTE FUNCTION admit()");
    Target target =
        connect("{statements: {%s}}".formatted(UPDATE.replace(":entity", ":entity" + end)));

    assertThat(verdicts(target, part("a", 1, 0, 1))).containsExactly(REJECTED);
    assertThat(verdicts(target, part("a", 1, 0, 0))).containsExactly(APPLIED);
  }

  @Test
  void aReadThatShowsAllThatAnUpdateWritesOutweighsItsCount() {
    String sparing = "write: 'UPDATE t SET v = :value.v WHERE id = :entity AND v <> :value.v%s'";
    Target target = connect("{%s}".formatted(reading(true).replace(CALL, sparing.formatted(""))));
    Target blind =
        connect(
            "{%s}"
                .formatted(
                    reading(true).replace(CALL, sparing.formatted(" AND :value.unread < 1"))));
    offer(target, withPart("a", 1, 0, ""));
    server.execute("INSERT INTO t VALUES ('a', 1)");

    assertThat(verdicts(target, part("a", 2, 1, 1))).containsExactly(APPLIED);
    assertThat(verdicts(blind, withPart("a", 3, 2, json("{'v':1,'unread':0}"))))
        .containsExactly(REJECTED);
  }

  @Test
  void aSecondReadingClearsOnlyItsOwnWritesFault() throws Exception {
    OwnReads reads =
        new OwnReads(
            MariaDb.at("jdbc:mariadb://unused/"),
            OwnStatements.newBuilder().setRead("SELECT :entity").setKeys("SELECT :after").build());
    Arrivals arrivals = new Arrivals(reads);
    Write second = part("a", 2, 1, 2);
    arrivals.judge(part("a", 1, 0, 1), ByteString.EMPTY);
    arrivals.judge(second, second.getValue());
    arrivals.judge(second, second.getValue());

    assertThatThrownBy(arrivals::requireAll).hasMessageContaining("gave no row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventMayArchiveTheRowBeforeDeferredTriggersRun(boolean isUnguarded) {
    assumeTrue(server == Server.POSTGRES);
    server.execute(
        "CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO bills VALUES (OLD.v); RETURN NULL; END $$",
        "CREATE CONSTRAINT TRIGGER bill AFTER DELETE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill()");
    Target target =
        connect(
            "{%s, events: {charge: 'DELETE FROM t WHERE id = :entity'}}"
                .formatted(reading(isUnguarded)));

    assertThat(verdicts(target, withPart("a", 1, 0, json("{'v':7}"), charge(1))))
        .containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM bills")).containsExactly("7");
  }

  @Test
  void anUpdateWithOnlyEventsWaitsForItsRow() {
    Target target =
        connect(
            "{%s, events: {charge: 'INSERT INTO bills SELECT v FROM t WHERE id = :entity'}}"
                .formatted(reading(/* isUnguarded= */ false)));
    offer(target, part("a", 1, 0, 9));
    server.execute("DELETE FROM t");
    Write bill =
        withPart("a", 2, 1, "", charge(1)).toBuilder().setKind(Write.Kind.TOKEN_ONLY).build();

    assertThat(verdicts(target, bill)).containsExactly(ROW_CHANGED);

    server.execute("INSERT INTO t VALUES ('a', 8)");
    assertThat(verdicts(target, bill)).containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM bills")).containsExactly("8");
  }

  @Test
  void aChangeOfANestedFieldThatTheReadLeavesOutPasses() {
    String object = server.either("json_build_object", "JSON_OBJECT");
    String nested =
        reading(/* isUnguarded= */ false)
            .replace(":value.v", ":value.dose.v")
            .replace("('v', v)", "('dose', %s('v', v))".formatted(object));
    Target target = connect("{%s}".formatted(nested));

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, json("{'dose':{'v':1}}")),
                withPart("a", 2, 1, json("{'dose':{'v':1,'by':'x'}}")),
                withPart("a", 3, 2, json("{'dose':{'v':1}}")),
                withPart("a", 4, 3, json("{'dose':{'v':-1}}"))))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED);
  }

  @Test
  void aPartWithNothingForTheReadNeedsNoRow() {
    Target target = connect("{%s}".formatted(reading(/* isUnguarded= */ false)));

    assertThat(verdicts(target, withPart("a", 1, 0, json("{'v':null,'note':'x'}"))))
        .containsExactly(APPLIED);
    assertThat(verdicts(target, withPart("b", 2, 0, json("{'note':'x'}"))))
        .containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartIsJudgedAfterItsDeferredTriggers(boolean isUnguarded) {
    assumeTrue(server != Server.MARIADB);
    server.execute(
        "CREATE TABLE inbox (id varchar(9), v int)",
        "CREATE FUNCTION file() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL put(NEW.id, NEW.v); RETURN NULL; END $$",
        "CREATE CONSTRAINT TRIGGER file AFTER INSERT ON inbox INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION file()");
    String options =
        reading(isUnguarded).replace(CALL, "write: 'INSERT INTO inbox VALUES (:entity, :value.v)'");
    Target target = connect("{%s}".formatted(options));

    assertThat(verdicts(target, part("a", 1, 0, 1), part("a", 2, 1, 2), part("b", 3, 0, -1)))
        .containsExactly(APPLIED, APPLIED, REJECTED);
    assertThat(server.query("SELECT v FROM t")).containsExactly("2");
    if (!isUnguarded) {
      assertThat(verdicts(target, part("a", 4, 2, -1))).containsExactly(REJECTED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionsEventWaitsForItsRow(boolean isMapped) {
    Target target =
        connect(
            "{%s, events: {charge: 'INSERT INTO bills SELECT v FROM t WHERE id = :entity'}}"
                .formatted(
                    isMapped
                        ? "columns: {table: t, key_column: id, fields: {v: v}}"
                        : reading(/* isUnguarded= */ false)));
    offer(target, part("a", 1, 0, 9));
    server.execute("DELETE FROM t");
    Write discharge = withPart("a", 2, 1, "", charge(1));

    assertThat(verdicts(target, discharge)).containsExactly(ROW_CHANGED);

    server.execute("INSERT INTO t VALUES ('a', 9)");
    assertThat(verdicts(target, discharge)).containsExactly(APPLIED);
    assertThat(server.query("SELECT v FROM bills")).containsExactly("9");
    assertThat(server.query("SELECT v FROM t")).isEmpty();
  }

  private String reading(boolean isUnguarded) {
    return """
        statements: {%s, unguarded: %s, delete: 'DELETE FROM t WHERE id = :entity',
          read: "SELECT %s('v', v) FROM t WHERE id = :entity",
          keys: 'SELECT id FROM t WHERE id > :after ORDER BY id LIMIT :limit'}"""
        .formatted(CALL, isUnguarded, server.either("json_build_object", "JSON_OBJECT"));
  }

  private static Write part(String entity, long token, long previous, int value) {
    return withPart(entity, token, previous, "{\"v\":%d}".formatted(value));
  }
}
