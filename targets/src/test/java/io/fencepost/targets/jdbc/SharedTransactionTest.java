package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No update finds what another has left for the rest of its transaction. */
class SharedTransactionTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: t, key_column: id, fields: {v: ''}}}";

  SharedTransactionTest() {
    super(Server.POSTGRES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          PERFORM set_config('ward.author', 'Ada', true) | current_setting('ward.author', true) = 'Ada'
          PERFORM set_config(concat('ward.', 'by'), 'Ada', true) | current_setting('ward.by', true) = 'Ada'
          SET LOCAL ward.Quiet TO on                     | current_setting('ward.quiet', true) = 'on'
          SET LOCAL TIME ZONE 'Asia/Tokyo'               | current_setting('timezone') = 'Asia/Tokyo'
          SET LOCAL log_temp_files = 7                   | current_setting('log_temp_files') = '7kB'
          CREATE TEMPORARY TABLE IF NOT EXISTS scratch (n int) ON COMMIT DELETE ROWS; INSERT INTO scratch VALUES (1) | pg_relation_size(to_regclass('scratch')) > 0
          """)
  void whatOneUpdateLeavesBehindIsGoneForTheNext(String leaving, String isFound)
      throws SQLException {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, found boolean)",
        """
        CREATE FUNCTION leave() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
          NEW.found = %s; IF NEW.v = 1 THEN %s; END IF; RETURN NEW;
        END $$"""
            .formatted(isFound, leaving),
        "CREATE TRIGGER leave BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION leave()");
    server.executeAsAdmin("ALTER FUNCTION leave OWNER TO CURRENT_USER");
    Target target = connect(MAPPED);

    assertThat(verdicts(target, write("a", 1, 0), write("b", 2, 0), write("c", 3, 0)))
        .containsOnly(APPLIED);
    assertThat(server.query("SELECT id FROM t WHERE found")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMPORARY TABLE scratch (n int) ON COMMIT DROP",
        "CREATE TEMPORARY TABLE IF NOT EXISTS scratch (n int) ON COMMIT DROP; ALTER TABLE scratch ADD m int",
        "EXECUTE format('CREATE TEMPORARY TABLE IF NOT EXISTS scratch (%1$I int) ON COMMIT DROP; SELECT %1$I FROM scratch', NEW.id)",
        "DECLARE walk refcursor = 'walk'; BEGIN OPEN walk FOR SELECT 1; END",
        "DECLARE walk refcursor; BEGIN TRUNCATE other; OPEN walk FOR TABLE other; END"
      })
  void whatOneUpdateLeavesInTheWayOfTheNextIsNoOutage(String leaving) {
    server.execute("CREATE TABLE t (id text PRIMARY KEY, v int)", "CREATE TABLE other (n int)");
    addTrigger("t", leaving);

    assertThat(verdicts(connect(MAPPED), write("a", 1, 0), write("b", 2, 0), write("c", 3, 0)))
        .containsOnly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unique_violation", "SQLSTATE '23505'", "OTHERS"})
  void aHandlerHearsOfAKeyThatCouldBeDeferred(String caught) {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int)",
        "CREATE TABLE seen (v int UNIQUE DEFERRABLE, times int DEFAULT 1)");
    addTrigger(
        "t",
        "BEGIN INSERT INTO seen VALUES (NEW.v); EXCEPTION WHEN %s THEN UPDATE seen SET times = times + 1; END"
            .formatted(caught));

    Target target =
        connect(caught.equals("OTHERS") ? "{trusted_code: [fire], " + MAPPED.substring(1) : MAPPED);
    assertThat(verdicts(target, write("a", 1, 0), write("b", 1, 0))).containsOnly(APPLIED);
    assertThat(server.query("SELECT times FROM seen")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "OLD.since <> now()",
        "CURRENT_TIMESTAMP > OLD.since",
        "OLD.since::timestamp < LOCALTIMESTAMP",
        "OLD.since < (SELECT now())",
        "NOT EXISTS (SELECT FROM history WHERE id = OLD.id AND since = now())",
        "NOT EXISTS (SELECT FROM history WHERE id = OLD.id AND by = txid_current())",
        "OLD.xmin <> xid(pg_current_xact_id())"
      })
  void aTemporalTableKeepsEveryVersion(String isEarlier) {
    assertEveryVersionIsKept("true", isEarlier);
  }

  @Test
  void soDoesOneThatAsksInItsTriggersCondition() {
    assertEveryVersionIsKept("OLD.since < now()", "true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.since > OLD.since",
        "OLD.since IS DISTINCT FROM NEW.since",
        "NOT (NEW.since) = (OLD.since)"
      })
  void soDoesOneThatComparesAStampWhichAnotherTriggerSets(String isEarlier) {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, since timestamptz DEFAULT now())",
        "CREATE TABLE history (v int)",
        "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.since := now(); RETURN NEW; END $$",
        "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (OLD.v); RETURN NULL; END $$",
        "CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()",
        "CREATE TRIGGER keep AFTER UPDATE ON t FOR EACH ROW WHEN (%s) EXECUTE FUNCTION keep()"
            .formatted(isEarlier));

    offer(connect(MAPPED), write("a", 1, 0), write("a", 2, 1), write("a", 3, 2));

    assertThat(server.query("SELECT v FROM history ORDER BY v")).containsExactly("1", "2");
  }

  @Test
  void soDoesOneWhoseRowSeveralEntitiesChange() {
    server.execute(
        "CREATE TABLE bed (patient text, since timestamptz DEFAULT now())",
        "INSERT INTO bed VALUES ('none')",
        "CREATE TABLE history (place serial, patient text)",
        "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF OLD.since < now() THEN NEW.since := now(); INSERT INTO history (patient) VALUES (OLD.patient); END IF; RETURN NEW; END $$",
        "CREATE TRIGGER keep BEFORE UPDATE ON bed FOR EACH ROW EXECUTE FUNCTION keep()");
    QueuedEvent take =
        QueuedEvent.newBuilder().setType("take").setValue(ByteString.copyFromUtf8("{}")).build();

    offer(
        connect("{events: {take: 'UPDATE bed SET patient = :entity'}}"),
        write("a", 1, 0).toBuilder().addEvents(take).build(),
        write("b", 2, 0).toBuilder().addEvents(take).build(),
        write("c", 3, 0).toBuilder().addEvents(take).build());

    assertThat(server.query("SELECT patient FROM history ORDER BY place"))
        .containsExactly("none", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IF row(NEW.*) IS DISTINCT FROM row(OLD.*) THEN NEW.since = now(); END IF",
        "NEW.since = OLD.since",
        "IF NEW.since <> OLD.since THEN RAISE 'fixed'; END IF"
      })
  void anOrderedTableWhoseRowsAreWrittenOnceSharesATransaction(String code) {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int UNIQUE, since timestamptz DEFAULT now())",
        "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
            .formatted(code),
        "CREATE TRIGGER tidy BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tidy()");
    Target target = connect(MAPPED);
    offer(target, write("a", 1, 0), write("b", 2, 0));

    offer(target, write("a", 3, 1), write("b", 4, 2));

    assertThat(server.query("SELECT count(DISTINCT xmin::text) || ' ' || sum(v) FROM t"))
        .containsExactly("1 7");
  }

  @Test
  void aMappedRowThatTwoEntitiesEventsChangeKeepsEveryVersion() {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, seen text, since timestamptz DEFAULT now())",
        "INSERT INTO t VALUES ('desk', 0, 'none')",
        "CREATE TABLE history (place serial, seen text)",
        "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF OLD.since < now() THEN NEW.since := now(); INSERT INTO history (seen) VALUES (OLD.seen); END IF; RETURN NEW; END $$",
        "CREATE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep()");
    QueuedEvent visit =
        QueuedEvent.newBuilder().setType("visit").setValue(ByteString.copyFromUtf8("{}")).build();

    offer(
        connect(
            "{columns: {table: t, key_column: id, fields: {v: ''}}, events: {visit: 'UPDATE t SET seen = :entity WHERE v = 0'}}"),
        write("a", 1, 0).toBuilder().addEvents(visit).build(),
        write("b", 2, 0).toBuilder().addEvents(visit).build());

    assertThat(server.query("SELECT seen FROM history ORDER BY place"))
        .containsExactly("none", "a");
  }

  @Test
  void soDoesAnotherTablesRowThatTheMappedTablesTriggerChanges() {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int)",
        "CREATE TABLE history (since timestamptz PRIMARY KEY, patient text)",
        "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (now(), NEW.id) ON CONFLICT (since) DO UPDATE SET patient = excluded.patient; RETURN NEW; END $$",
        "CREATE TRIGGER keep BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION keep()");

    offer(connect(MAPPED), write("a", 1, 0), write("b", 2, 0));

    assertThat(server.query("SELECT patient FROM history ORDER BY since"))
        .containsExactly("a", "b");
  }

  private void assertEveryVersionIsKept(String when, String isEarlier) {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, since timestamptz DEFAULT now())",
        "CREATE TABLE history (v int, id text, since timestamptz DEFAULT now(), by int8 DEFAULT txid_current())",
        "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF %s THEN INSERT INTO history VALUES (OLD.v, OLD.id); END IF; RETURN NULL; END $$"
            .formatted(isEarlier),
        "CREATE TRIGGER keep AFTER UPDATE ON t FOR EACH ROW WHEN (%s) EXECUTE FUNCTION keep()"
            .formatted(when));

    offer(
        connect(MAPPED),
        write("a", 1, 0),
        write("b", 2, 0),
        write("a", 3, 1),
        write("b", 4, 2),
        write("b", 5, 4));

    assertThat(server.query("SELECT v FROM history ORDER BY v")).containsExactly("1", "2", "4");
  }

  @Test
  void anAccountThatMayReadNoRoutineStillDelivers() throws SQLException {
    server.executeAsAdmin("REVOKE SELECT ON pg_proc FROM PUBLIC");
    try {
      assertThat(verdicts(connect("{}"), write("a", 1, 0), write("a", 2, 1))).containsOnly(APPLIED);
    } finally {
      server.executeAsAdmin("GRANT SELECT ON pg_proc TO PUBLIC");
    }
  }

  @Test
  void aProceduresSearchPathDoesNotMisleadFencepostsOwnStatements() {
    server.execute(
        "CREATE PROCEDURE stray() LANGUAGE plpgsql AS $$ BEGIN SET LOCAL search_path = elsewhere; END $$");
    Target target = connect("{events: {stray: 'CALL stray()'}}");
    QueuedEvent event =
        QueuedEvent.newBuilder().setType("stray").setValue(ByteString.copyFromUtf8("1")).build();

    assertThat(verdicts(target, write("a", 1, 0).toBuilder().addEvents(event).build()))
        .containsExactly(APPLIED);
  }

  @Test
  void updatesGoSinglyOnceTheirStatementIsSeenToWriteOtherRows() {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, age int DEFAULT 0)",
        "CREATE PROCEDURE grow_older() LANGUAGE sql AS 'UPDATE t SET age = age + 1'",
        "CREATE FUNCTION tick() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL grow_older(); RETURN NULL; END $$",
        "CREATE TRIGGER tick AFTER INSERT ON t EXECUTE FUNCTION tick()");

    Target target = connect("{independent_entities: true, " + MAPPED.substring(1));
    offer(target, write("a", 1, 0), write("b", 2, 0), write("c", 3, 0));

    assertThat(server.query("SELECT age FROM t ORDER BY id"))
        .as("Ages")
        .containsExactly("3", "2", "1");
  }

  @Test
  void aTriggerForEachStatementSeesOneUpdate() {
    Target target = connect("{independent_entities: true}");
    offer(target);
    server.execute(
        "CREATE TABLE sizes (n int)",
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO sizes SELECT count(*) FROM added; RETURN NULL; END $$",
        "CREATE TRIGGER note AFTER INSERT ON fencepost_parts REFERENCING NEW TABLE AS added EXECUTE FUNCTION note()");

    offer(target, write("a", 1, 0), write("b", 2, 0), write("c", 3, 0));

    assertThat(server.query("SELECT n FROM sizes")).containsExactly("1", "1", "1");
  }

  /** A function that is stable would not see the earlier rows of a statement. */
  @Test
  void aDefaultsFunctionSeesTheEarlierUpdates() {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, v int, place int)",
        "CREATE FUNCTION next_place() RETURNS int STABLE LANGUAGE sql AS 'SELECT count(*)::int + 1 FROM t'",
        "ALTER TABLE t ALTER place SET DEFAULT next_place()");

    Target target = connect("{independent_entities: true, " + MAPPED.substring(1));
    offer(target, write("a", 1, 0), write("b", 2, 0), write("c", 3, 0));

    assertThat(server.query("SELECT place FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  @Test
  void updatesThatRunNoCodeShareAStatement() {
    server.execute("CREATE TABLE t (id text PRIMARY KEY, v int, n serial)");

    offer(connect(MAPPED), write("a", 1, 0), write("b", 2, 0), write("c", 3, 0));

    assertThat(server.query("SELECT count(DISTINCT cmin::text) FROM t")).containsExactly("1");
  }
}
