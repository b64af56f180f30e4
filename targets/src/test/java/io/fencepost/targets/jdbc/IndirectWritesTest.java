package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.first;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement or a mapping does not show is held to the same rules as what it does. */
@ParameterizedClass
@EnumSource(Server.class)
class IndirectWritesTest extends OnEachServer {
  private static final String MAPPING = "{columns: {table: t, key_column: id, fields: {v: v}}}";

  IndirectWritesTest(Server server) {
    super(server);
  }

  @AfterEach
  void dropUnseen() throws SQLException {
    if (server == Server.MARIADB) {
      server.executeAsAdmin("DROP DATABASE IF EXISTS unseen", "DROP USER IF EXISTS porter");
    }
  }

  @Test
  void nothingIsWrittenToAFragileTableUntilItIsMended() {
    createFragile();
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "CREATE VIEW window_on_it AS SELECT * FROM fragile",
        procedure("inner_one()", "INSERT INTO window_on_it VALUES (1)"),
        procedure("outer_one()", "CALL inner_one()"),
        procedure(
            "spliced()",
            server.either("EXECUTE", "EXECUTE IMMEDIATE")
                + " CONCAT('INSERT INTO fra', 'gile VALUES (1)')"));
    addTrigger("t", "CALL inner_one()");
    List<Target> targets =
        List.of(
            connect(MAPPING),
            connect(statement("CALL outer_one()")),
            connect("{trusted_code: [spliced], statements: {write: 'CALL spliced()'}}"),
            connect(statement("INSERT INTO t VALUES (9, 9)")));

    for (Target target : targets) {
      assertThatThrownBy(() -> offer(target, write("" + targets.indexOf(target), 1, 0, "{}")))
          .hasMessageContaining(server.either("fragile is unlogged", "fragile has no trans"));
      if (server == Server.MARIADB) {
        assertThat(problemsOf(target)).contains("fragile has no transactions");
      }
    }
    assertThat(server.query("SELECT n FROM fragile")).isEmpty();

    server.execute("ALTER TABLE fragile " + server.either("SET LOGGED", "ENGINE = InnoDB"));
    for (Target target : targets) {
      assertThat(verdicts(target, write("" + targets.indexOf(target), 1, 0, "{}")))
          .containsExactly(APPLIED);
    }
    assertThat(server.query("SELECT n FROM fragile")).hasSize(targets.size());
  }

  @Test
  void aDeferredTriggerAndAJoinAreSeenToo() {
    createFragile();
    server.execute("CREATE TABLE t (id int, v int)", "INSERT INTO t VALUES (1, 1)");
    server.execute("INSERT INTO fragile VALUES (1)");
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql"
              + " AS 'BEGIN UPDATE fragile SET n = 2; RETURN NULL; END'",
          "CREATE CONSTRAINT TRIGGER fire AFTER UPDATE ON t INITIALLY DEFERRED"
              + " FOR EACH ROW EXECUTE FUNCTION fire()");
    }
    Target target =
        connect(statement(server.either("UPDATE t SET v = 2", "UPDATE t, fragile SET n = 2")));

    assertThatThrownBy(() -> offer(target, write("a", 1, 0))).hasMessageContaining("fragile");
    assertThat(server.query("SELECT n FROM fragile")).containsExactly("1");
  }

  @Test
  void aTriggerThatIsDeferredAnewWritesNothingUnseen() {
    if (server == Server.POSTGRES) {
      createFragile();
      server.execute(
          "CREATE TABLE steps (remaining int)",
          """
          CREATE FUNCTION step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            SET CONSTRAINTS ALL DEFERRED;
            INSERT INTO steps SELECT NEW.remaining - 1 WHERE NEW.remaining > 0;
            IF NEW.remaining = 0 THEN INSERT INTO fragile VALUES (1); END IF;
            RETURN NULL;
          END $$""",
          "CREATE CONSTRAINT TRIGGER step AFTER INSERT ON steps INITIALLY DEFERRED"
              + " FOR EACH ROW EXECUTE FUNCTION step()");
      Target shallow = connect(statement("INSERT INTO steps VALUES (3)"));
      Target deep = connect(statement("INSERT INTO steps VALUES (100)"));

      assertThatThrownBy(() -> offer(shallow, write("a", 1, 0)))
          .hasMessageContaining("fragile is unlogged");
      assertThatThrownBy(() -> offer(deep, write("b", 1, 0))).hasMessageContaining("read-only");
      assertThat(server.query("SELECT n FROM fragile")).isEmpty();

      server.execute("ALTER TABLE fragile SET LOGGED");
      assertThat(verdicts(shallow, write("a", 1, 0))).containsExactly(APPLIED);
      assertThat(server.query("SELECT n FROM fragile")).hasSize(1);
    }
  }

  /** A cursor that outlasts its transaction is run by the commit, and so sees its settings. */
  @Test
  void aCommitIsSyncedWhateverAProcedureHasSet() {
    if (server == Server.POSTGRES) {
      server.execute(
          """
          CREATE FUNCTION demand_sync() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('synchronous_commit') = 'off' THEN RAISE 'not synced'; END IF;
          END $$""",
          procedure(
              "hurry()",
              "SET synchronous_commit = off;"
                  + " EXECUTE 'DECLARE at_commit CURSOR WITH HOLD FOR SELECT demand_sync()'"));

      assertThat(verdicts(connect(statement("CALL hurry()")), write("a", 1, 0)))
          .containsExactly(APPLIED);
    }
  }

  @Test
  void aFragileTableThatIsOutOfReachStopsNothing() {
    createFragile();
    server.execute(
        "CREATE TABLE sound (n int)",
        procedure("unrelated()", "INSERT INTO fragile VALUES (1)"),
        procedure(
            "charge()",
            "CREATE TEMPORARY TABLE IF NOT EXISTS scratch (n int); INSERT INTO scratch VALUES (1);"
                + " INSERT INTO sound VALUES (1)"));
    Target target = connect(statement("CALL charge()"));

    assertThat(problemsOf(target)).isEmpty();
    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
  }

  @Test
  void aBatchThatLeftEffectsInAnUnseenTableIsNotRunAgain() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE SEQUENCE runs NOCACHE",
          procedure(
              "charge(n int)",
              "CREATE TEMPORARY TABLE IF NOT EXISTS charges (n int NOT NULL) ENGINE = Aria;"
                  + " DO NEXTVAL(runs); INSERT INTO charges VALUES (n)"));
      Target target = connect(statement("CALL charge(:value.n)"));
      Write done = write("done", 1, 0, json("{'n':100}"));
      offer(target, done);

      List<Answer> answers =
          offer(target, done, write("good", 1, 0, json("{'n':1}")), write("bad", 1, 0, "{}"));

      assertThat(server.query("SELECT NEXTVAL(runs) - 1")).containsExactly("3");
      assertThat(answers).map(Answer::getVerdict).containsExactly(STALE, REJECTED, REJECTED);
      assertThat(answers.get(1).getMessage()).contains("may have taken effect");
    }
  }

  @ParameterizedTest
  @CsvSource({"INSERT, Aria", "UPDATE, MyISAM", "DELETE, MEMORY"})
  void aTriggerThatCannotBeReadRunsOnlyIfItsTablesAreSound(String event, String engine)
      throws SQLException {
    if (server == Server.MARIADB) {
      createUnseen(engine);
      server.executeAsAdmin(
          "CREATE TABLE unseen.t (id int NOT NULL, v int)",
          "CREATE TRIGGER unseen.rare AFTER %s ON unseen.t FOR EACH ROW IF RAND() > 1 THEN CALL unseen.charge(); END IF"
              .formatted(event),
          "GRANT INSERT, UPDATE (v), DELETE ON unseen.t TO porter");
      Target target = connectAsPorter("INSERT INTO unseen.t VALUES (1, 1)");

      assertThat(problemsOf(target)).contains("A trigger for " + event + " on t may write");
      assertThatThrownBy(() -> offer(target, write("a", 1, 0))).hasMessageContaining("A trigger");

      server.executeAsAdmin("ALTER TABLE unseen.charges ENGINE = InnoDB");
      assertThat(problemsOf(target)).isEmpty();
      assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CALL charge()", "DO charged()", "INSERT INTO ledger VALUES (1)"})
  void anothersRoutineOrViewRunsOnlyIfAllTablesAreSeenToBeSound(String sql) throws SQLException {
    if (server == Server.MARIADB) {
      createUnseen("Aria");
      server.executeAsAdmin(
          "CREATE PROCEDURE hospital.charge() CALL unseen.charge()",
          "CREATE FUNCTION hospital.charged() RETURNS int BEGIN CALL unseen.charge(); RETURN 1; END",
          "CREATE VIEW hospital.ledger AS SELECT * FROM unseen.charges");
      Target target = connectAsPorter(sql);

      assertThat(problemsOf(target)).contains("GRANT REFERENCES");
      assertThatThrownBy(() -> offer(target, write("a", 1, 0))).hasMessageContaining("cannot see");

      server.executeAsAdmin("GRANT REFERENCES ON *.* TO porter");
      Target seeing = connectAsPorter(sql);
      assertThatThrownBy(() -> offer(seeing, write("a", 1, 0)))
          .hasMessageContaining("charges has no transactions");

      server.executeAsAdmin("ALTER TABLE unseen.charges ENGINE = InnoDB");
      assertThat(verdicts(seeing, write("a", 1, 0))).containsExactly(APPLIED);
    }
  }

  @Test
  void aNumberIsNeverTakenForAPosition() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE t (v enum('0', '1', '2'), n int)",
          "CREATE TABLE bits (v set('1', '2', '3'))",
          "CREATE TABLE plain (v enum('1', '2', 'more'), flag bit(8))",
          procedure("triage(v enum('0', '1', '2'))", "DO v"));
      String part = json("{'v':2,'yes':true}");
      for (String sql :
          List.of(
              "INSERT INTO t (v) VALUES (:value.v)",
              "INSERT INTO t (v) SELECT :value.yes",
              "INSERT INTO bits VALUES (:value.v)",
              "CALL triage(:value.v)")) {
        Target target = connect(statement(sql));
        assertThat(verdicts(target, write(sql, 1, 0, part))).as(sql).containsExactly(REJECTED);
        assertThat(target.check().join()).anyMatch(it -> it.getDetail().contains("position"));
      }
      for (String sql :
          List.of(
              "INSERT INTO t VALUES (CAST(:value.v AS CHAR), cast( :value.v as SIGNED))",
              "INSERT INTO plain VALUES (:value.v, :value.v)")) {
        assertThat(verdicts(connect(statement(sql)), write(sql, 1, 0, part)))
            .containsExactly(APPLIED);
      }
      assertThat(server.query("SELECT CONCAT(v, n) FROM t")).containsExactly("22");
      assertThat(server.query("SELECT CONCAT(v, flag + 0) FROM plain")).containsExactly("22");
    }
  }

  @Test
  void digitsThatAreNoMemberAreNeverTakenForAPosition() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE t (room text, v enum('0', '1'), sex enum('f', 'm'), n int, s set('a', 'b'))",
          procedure("admit(room text, sex enum('f', 'm'))", "DO sex"),
          "CREATE FUNCTION coded(sex enum('f', 'm')) RETURNS text RETURN sex");
      String part = json("{'one':'1','two':'2','padded':' 01 ','n':2}");
      for (String sql :
          List.of(
              "INSERT INTO t (room, v) VALUES (CONCAT(1, 2), CAST(:value.n AS CHAR))",
              "INSERT INTO t (t.room, `V`) VALUES ('a,b', '1'), ('', :value.padded)",
              "INSERT INTO t (v, room) VALUES ('1', '') ON DUPLICATE KEY UPDATE v = IF(1, :value.two, 0)",
              "INSERT INTO t (s) VALUES (:value.two)",
              "INSERT INTO t (sex) SELECT :value.one",
              "INSERT INTO t (room) VALUES (coded(:value.one))",
              "UPDATE t SET sex = COALESCE(:value.two, sex)",
              "CALL admit('', :value.n)")) {
        assertThat(offer(connect(statement(sql)), write(sql, 1, 0, part)))
            .as(sql)
            .allMatch(it -> it.getVerdict() == REJECTED && it.getMessage().contains("no member"));
      }
      for (String sql :
          List.of(
              "INSERT INTO t (room, v, n) VALUES (:value.two, :value.one, CAST(:value.n AS SIGNED))",
              "UPDATE t SET room = COALESCE(:value.one, room), n = n + :value.two WHERE `n` = :value.two",
              "CALL admit(:value.two, 'f')")) {
        assertThat(verdicts(connect(statement(sql)), write(sql, 1, 0, part)))
            .as(sql)
            .containsExactly(APPLIED);
      }
      assertThat(server.query("SELECT CONCAT(room, v, n) FROM t")).containsExactly("114");
    }
  }

  @Test
  void aResyncRepeatsOnlyADeletionThatWasDelivered() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    Target target = connect(MAPPING);
    offer(target, write("1", 7, 0, "{}"), write("2", 7, 0, ""));
    server.execute("INSERT INTO t VALUES (2, 0)");

    assertThat(verdicts(target, deletionUnder(7, "1"), deletionUnder(7, "2")))
        .containsExactly(REJECTED, APPLIED);
    assertThat(server.query("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void anUpdateOfADeletedPartKeepsARowThatWasNeverDeleted() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    Target target = connect(MAPPING);
    String five = json("{'v':5}");
    offer(target, write("1", 7, 0, five), write("2", 7, 0, five), write("3", 7, 0, ""));
    offer(target, write("4", 7, 0, five));
    server.execute("UPDATE fencepost_fence SET applied = NULL");

    assertThat(
            verdicts(
                target,
                first(write("2", 8, 7, five)),
                first(write("3", 8, 7, five)),
                write("4", 8, 7, ""),
                first(write("4", 9, 8, five))))
        .containsOnly(APPLIED);
    assertThat(verdicts(target, first(write("1", 8, 7, "{}")), first(write("1", 8, 7, ""))))
        .containsOnly(ROW_CHANGED);
    assertThat(server.query("SELECT v FROM t")).containsExactly("5", "5", "5", "5");
  }

  private static Write deletionUnder(long token, String entity) {
    return write(entity, token, 0, "").toBuilder().setKind(Write.Kind.RESTORE).build();
  }

  private void createUnseen(String engine) throws SQLException {
    server.executeAsAdmin(
        "CREATE DATABASE unseen",
        "CREATE TABLE unseen.charges (n int) ENGINE = " + engine,
        "CREATE PROCEDURE unseen.charge() INSERT INTO unseen.charges VALUES (1)",
        "CREATE USER porter",
        "GRANT ALL ON hospital.* TO porter");
  }

  private Target connectAsPorter(String sql) {
    return connect(
        server.process().url().replaceFirst("\\?.*", ""),
        "{user: porter, trusted_code: [charge, charged, ledger, 'unseen.rare'], statements: {write: %s}}"
            .formatted(TextNode.valueOf(sql)));
  }

  private void createFragile() {
    server.execute(
        server.either(
            "CREATE UNLOGGED TABLE fragile (n int)", "CREATE TABLE fragile (n int) ENGINE = Aria"));
  }

  private String procedure(String head, String body) {
    return server
        .either(
            "CREATE PROCEDURE %s LANGUAGE plpgsql AS $$ BEGIN %s; END $$",
            "CREATE PROCEDURE %s BEGIN %s; END")
        .formatted(head, body);
  }

  private static String statement(String sql) {
    return "{statements: {write: " + TextNode.valueOf(sql) + "}}";
  }
}
