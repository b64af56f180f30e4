package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** An update counts as applied only if it had all of its effect, and no other. */
@ParameterizedClass
@EnumSource(Server.class)
class WholeEffectTest extends OnEachServer {
  private static final String MAPPING = "{columns: {table: t, key_column: id, fields: {v: v}}}";

  WholeEffectTest(Server server) {
    super(server);
  }

  @Test
  void aQueryRunsToItsLastRow() {
    createCharges();
    String items = server.either("generate_series(1, 1200)", "seq_1_to_1200");
    String select = "SELECT charge(:value.amount) FROM " + items;
    String url = server.process().url() + server.either("", "&sessionVariables=sql_select_limit=1");
    for (String sql : List.of(select, "(" + select + ")", "WITH a AS (SELECT 1) " + select)) {
      server.execute("DELETE FROM charges");
      Target target = connect(url, statement(sql));

      assertThat(verdicts(target, write(sql, 1, 0, json("{'amount':5}")))).containsOnly(APPLIED);
      assertThat(server.query("SELECT count(*) FROM charges")).as(sql).containsExactly("1200");
    }
  }

  @Test
  void aFunctionsErrorRejectsTheUpdateHoweverItIsCalled() {
    createCharges();
    List<String> statements =
        server.either(
            List.of("SELECT charge(n * :value.amount) FROM (VALUES (0), (1)) AS item(n)"),
            List.of(
                "SELECT charge(n * :value.amount) FROM (SELECT 0 AS n UNION SELECT 1) AS item",
                "/* do */ do charge(0), charge(:value.amount)",
                "BEGIN NOT ATOMIC DO charge(0); WHILE 0 DO DO 1; END WHILE; DO charge(:value.amount); END"));
    for (int i = 0; i < statements.size(); i++) {
      server.execute("DELETE FROM charges");
      String sql = statements.get(i);

      assertThat(
              verdicts(
                  connect(statement(sql)),
                  write("bad" + i, 1, 0, json("{'amount':-1}")),
                  write("good" + i, 1, 0, json("{'amount':5}"))))
          .as(sql)
          .containsExactly(REJECTED, APPLIED);
      assertThat(server.query("SELECT amount FROM charges ORDER BY 1")).containsExactly("0", "5");
    }
  }

  @Test
  void aColumnThatIsCalledDoIsLeftAlone() {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE gas (do int)", "INSERT INTO gas VALUES (1)");
      for (String sql :
          List.of(
              "UPDATE gas SET do = CASE WHEN :token > 0 THEN do + 1 END",
              "IF 1 THEN UPDATE gas AS do SET do = CASE WHEN 1 THEN do.do + 1 ELSE do END; END IF")) {
        assertThat(verdicts(connect(statement(sql)), write(sql, 1, 0))).containsExactly(APPLIED);
      }
      assertThat(server.query("SELECT do FROM gas")).containsExactly("3");
    }
  }

  @Test
  void aTableHasOnePlaceHoweverItIsNamed() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)", "CREATE TABLE u (id int, v int)");
    String inFull = "table: " + server.either("public.t", "hospital.t");
    String place = connect(MAPPING).placeOfRows().join();

    assertThat(connect(MAPPING.replace("table: t", inFull)).placeOfRows().join()).isEqualTo(place);
    assertThat(connect(MAPPING.replace("table: t", "table: u")).placeOfRows().join())
        .isNotEqualTo(place);
  }

  @Test
  void aColumnIsInUseIfAnyRowHoldsAnything() {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TYPE stay AS (bed int, ward int)");
    }
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int, blank text, stay %s)"
            .formatted(server.either("stay", "int")),
        "INSERT INTO t VALUES (1, NULL, NULL, NULL), (2, NULL, '', %s)"
            .formatted(server.either("'(1,)'", "0")));

    assertThat(connect(MAPPING).columnsInUse(List.of("id", "v", "blank", "stay")).join())
        .containsExactly("id", "blank", "stay");
  }

  @Test
  void aDeletionThatTheServerDropsIsRejected() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int)",
          "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "CREATE POLICY all_of_it ON t USING (true)",
          "CREATE POLICY kept ON t AS RESTRICTIVE FOR DELETE USING (id <> 1)");
      Target target = connect(MAPPING);
      offer(target, write("1", 1, 0, "{}"), write("2", 1, 0, "{}"));

      assertThat(verdicts(target, write("1", 2, 1, ""), write("2", 2, 1, "")))
          .containsExactly(REJECTED, APPLIED);
    }
  }

  @Test
  void aRowThatAPolicyMayHideNeverPassesForAbsent() {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
      Target target = connect(MAPPING);
      offer(target, write("1", 1, 0, json("{'v':5}")));
      server.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");

      for (String policy :
          List.of(
              "CREATE POLICY others ON t TO pg_monitor USING (true)",
              "CREATE POLICY some_of_it ON t USING (v <> 5)",
              "CREATE POLICY narrow ON t AS RESTRICTIVE FOR SELECT USING (v <> 5)",
              "CREATE POLICY all_of_it ON t USING (true)")) {
        server.execute(policy);
        assertThatThrownBy(() -> target.read(List.of("1"), true).join())
            .hasMessageContaining("may hide rows");
        assertThatThrownBy(() -> offer(connect(MAPPING), write("1", 2, 1, "")))
            .hasMessageContaining("may hide rows");
        assertThat(problemsOf(target)).contains("may hide rows");
      }

      server.execute("DROP POLICY narrow ON t");
      assertThat(verdicts(target, write("1", 2, 1, ""))).containsExactly(APPLIED);
      assertThat(server.query("SELECT id FROM t")).isEmpty();
    }
  }

  @Test
  void norDoesOneBehindAView() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE base (id int PRIMARY KEY, v int)",
          "CREATE VIEW middle AS TABLE base",
          "CREATE VIEW t AS TABLE middle");
      Target target = connect(MAPPING);
      offer(target, write("1", 1, 0, json("{'v':5}")));
      server.execute(
          "ALTER TABLE base ENABLE ROW LEVEL SECURITY",
          "CREATE POLICY some_of_it ON base USING (v <> 5)");
      assertThat(target.page("", 9, true).join()).as("its owner sees all").hasSize(1);

      for (String change :
          List.of(
              "ALTER TABLE base FORCE ROW LEVEL SECURITY",
              "ALTER VIEW middle SET (security_invoker = on)")) {
        server.execute(change);
        assertThatThrownBy(() -> offer(connect(MAPPING), write("1", 2, 1, "")))
            .hasMessageContaining("may hide rows");
        assertThat(problemsOf(target)).contains("may hide rows");
      }

      server.execute("CREATE POLICY all_of_it ON base USING (true)");
      assertThat(verdicts(target, write("1", 2, 1, ""))).containsExactly(APPLIED);
      assertThat(server.query("SELECT id FROM base")).isEmpty();
    }
  }

  @Test
  void norDoesOneOfTheReadyMadeTable() {
    if (server == Server.POSTGRES) {
      Target target = connect("{fence_table: t}");
      offer(target, write("1", 1, 0, json("{'v':5}")));
      server.execute(
          "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "CREATE POLICY some_of_it ON t USING (entity <> '1')");

      assertThatThrownBy(() -> target.page("", 9, true).join())
          .hasMessageContaining("may hide rows");
      assertThatThrownBy(() -> target.read(List.of("1"), true).join())
          .hasMessageContaining("may hide rows");
      assertThat(problemsOf(target)).contains("may hide rows");

      server.execute("CREATE POLICY all_of_it ON t FOR SELECT USING (true)");
      assertThat(target.page("", 9, true).join()).hasSize(1);
    }
  }

  @Test
  void aTableWhoseRowsAPolicyHidesNeverPassesForEmpty() {
    if (server == Server.POSTGRES) {
      offer(connect("{fence_table: parts}"), write("1", 1, 0));
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int)",
          "INSERT INTO t VALUES (1, 5)",
          "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "ALTER TABLE parts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");

      for (String options : List.of(MAPPING, "{fence_table: parts}")) {
        assertThatThrownBy(() -> connect(options).holdsAnything().join(), options)
            .hasMessageContaining("may hide rows");
      }
    }
  }

  @Test
  void whatADeferredTriggerUndoesIsRejected() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int)",
          """
          CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE t SET v = 100 WHERE v > 100;
            IF TG_OP = 'DELETE' THEN INSERT INTO t VALUES (OLD.*); END IF;
            RETURN NULL;
          END $$""",
          """
          CREATE CONSTRAINT TRIGGER cap AFTER INSERT OR DELETE ON t INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION cap()""");
      Target target = connect(MAPPING);

      assertThat(
              verdicts(
                  target, write("1", 1, 0, json("{'v':250}")), write("2", 1, 0, json("{'v':5}"))))
          .containsExactly(REJECTED, APPLIED);
      assertThat(verdicts(target, write("2", 2, 1, ""))).containsExactly(REJECTED);
    }
  }

  @Test
  void aDeferredTriggerRunsAtTheEndOfItsOwnUpdate() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int)",
          "CREATE TABLE audit (v int)",
          "CREATE TABLE totals (n int)",
          """
          CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO totals SELECT sum(v) FROM audit; RETURN NULL;
          END $$""",
          """
          CREATE CONSTRAINT TRIGGER add_up AFTER INSERT OR UPDATE ON t INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION add_up()""");
      addTrigger("t", "INSERT INTO audit VALUES (NEW.v)");

      offer(
          connect(MAPPING), write("1", 1, 0, json("{'v':10}")), write("1", 2, 1, json("{'v':20}")));

      assertThat(server.query("SELECT n FROM totals ORDER BY n")).containsExactly("10", "30");
    }
  }

  @Test
  void aRepeatUnderAWiderMappingIsNotTakenForAnotherUpdate() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int, w int)");
    offer(connect(MAPPING), write("1", 1, 0, json("{'v':1,'w':2}")));
    Target wider = connect(MAPPING.replace("v: v", "v: v, w: w"));

    assertThat(offer(wider, write("1", 1, 0, json("{'v':1,'w':2}"))).get(0).getHoldsOther())
        .as("A false alarm")
        .isFalse();
    assertThat(offer(wider, write("1", 1, 0, json("{'v':3,'w':2}"))).get(0).getHoldsOther())
        .isTrue();

    server.execute("CREATE TABLE u (id int PRIMARY KEY, v int)");
    Target moved = connect(MAPPING.replace("table: t", "table: u"));
    assertThat(offer(moved, write("1", 1, 0, json("{'v':1}"))).get(0).getHoldsOther())
        .as("A false alarm for another table")
        .isFalse();
  }

  @Test
  void aStatementGetsAFractionAsANumber() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE t (lesser decimal(9, 2), cost decimal(9, 2), huge double)",
          "CREATE TABLE kinds (kind ENUM('a', 'b', 'c'))",
          "CREATE TABLE doses (dose ENUM('2.5', '1.5'))");
      Target target =
          connect(
              statement(
                  "INSERT INTO t VALUES (LEAST(:value.a, :value.b), :value.c * 3, :value.d)"));

      assertThat(
              verdicts(
                  target,
                  write("1", 1, 0, json("{'a':1.05e1,'b':9.5e0,'c':1.005,'d':1e300}")),
                  write("2", 1, 0, json("{'a':1e999999999}")),
                  write("3", 1, 0, json("{'a':10.5,'b':9.5,'c':1.005E0,'d':1e300}"))))
          .containsExactly(APPLIED, REJECTED, APPLIED);
      assertThat(server.query("SELECT CONCAT_WS(' ', lesser, cost, huge) FROM t"))
          .containsExactly("9.50 3.02 1e300", "9.50 3.02 1e300");
      server.execute("CREATE TABLE days (n int, spelled text)");
      offer(
          connect(statement("INSERT IGNORE INTO days VALUES (CAST(:value.n AS SIGNED), :value.n)")),
          write("days", 1, 0, json("{'n':3E+1}")));
      assertThat(server.query("SELECT CONCAT(n, ' ', spelled) FROM days"))
          .containsExactly("30 3E+1");
      for (String table : List.of("kinds", "doses")) {
        Target listed = connect(statement("INSERT INTO %s VALUES (:value.a)".formatted(table)));
        assertThat(verdicts(listed, write(table, 1, 0, json("{'a':1.5}"))))
            .containsExactly(REJECTED);
      }
      offer(
          connect(statement("INSERT INTO doses VALUES (CAST(:value.a AS CHAR))")),
          write("doses", 1, 0, json("{'a':1.5}")));
      assertThat(server.query("SELECT dose FROM doses")).containsExactly("1.5");
      assertThat(
              verdicts(
                  connect(
                      statement(
                          "INSERT INTO kinds SELECT CAST(:value.a AS CHAR) FROM DUAL WHERE :value.b")),
                  write("kinds", 1, 0, json("{'a':2e0,'b':1e3}"))))
          .containsExactly(REJECTED);
    }
  }

  @Test
  void aNumberWithAnExponentKeepsItsSpellingAsTextAndIsNotTakenForBits() {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE t (v text, b bit(32))");
      String thirty = json("{'n':3E+1,'zero':0}");
      for (String sql :
          List.of(
              "INSERT INTO t SET b = :value.zero, v = :value.n ON DUPLICATE KEY UPDATE b = 1",
              "INSERT INTO t (b, v) SELECT 0, :value.n")) {
        offer(connect(statement(sql)), write(sql, 1, 0, thirty));
      }
      assertThat(server.query("SELECT v FROM t")).containsExactly("3E+1", "3E+1");

      offer(
          connect(statement("INSERT INTO t VALUES ('bits', :value.n)")), write("1", 1, 0, thirty));
      assertThat(server.query("SELECT b + 0 FROM t WHERE v = 'bits'")).containsExactly("30");

      Target whole = connect(statement("INSERT INTO t VALUES ('', :value.n)"));
      String tiny = json("{'n':1E-40}");
      assertThat(verdicts(whole, write("2", 1, 0, json("{'n':30}")), write("3", 1, 0, tiny)))
          .containsExactly(APPLIED, REJECTED);
      Target computed = connect(statement("UPDATE t SET v = GREATEST(0, :value.n)"));
      assertThat(verdicts(computed, write("3", 1, 0, tiny))).containsExactly(APPLIED);
    }
  }

  @Test
  void aStatementFollowsAColumnToItsNewType() {
    server.execute("CREATE TABLE t (v float4)");
    Target target = connect(statement("INSERT INTO t VALUES (:value.n)"));
    offer(target, write("1", 1, 0, json("{'n':1.5}")));
    server.execute(
        server.either("ALTER TABLE t ALTER v TYPE float8", "ALTER TABLE t MODIFY v double"));

    offer(target, write("1", 2, 1, json("{'n':1234567.891}")));
    assertThat(server.query("SELECT max(v) FROM t")).containsExactly("1234567.891");
  }

  @Test
  void andLeavesNoPreparedStatementsBehindButOneOfEachThatIsKept() {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE t (v int)");
      Target target =
          connect(
              statement(
                  "INSERT INTO t SELECT count(*) - count(DISTINCT statement) FILTER (WHERE strpos(statement, 'kept') BETWEEN 1 AND 9) FROM pg_prepared_statements"));
      for (int token = 1; token <= 50; token++) {
        offer(target, write("1", token, token - 1));
      }

      assertThat(server.query("SELECT count(*) FROM t WHERE v < 5")).containsExactly("50");
    }
  }

  @Test
  void aColumnThatHasJustBecomeBitsOrAnEnumerationCountsAtOnce() {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE t (v int)");
      Target target = connect(statement("INSERT INTO `t` (v) VALUES (:value.n) -- 😀"));
      offer(target, write("1", 1, 0, json("{'n':7}")));

      server.execute("DELETE FROM t", "ALTER TABLE t MODIFY v bit(32)");
      offer(target, write("2", 1, 0, json("{'n':3E+1}")));
      assertThat(server.query("SELECT v + 0 FROM t")).containsExactly("30");

      server.execute("DELETE FROM t", "ALTER TABLE t MODIFY v enum('a', 'b')");
      assertThat(verdicts(target, write("3", 1, 0, json("{'n':'2'}")))).containsExactly(REJECTED);

      server.execute("ALTER TABLE t MODIFY v enum('2', '1')");
      assertThat(verdicts(target, write("4", 1, 0, json("{'n':1}")))).containsExactly(REJECTED);
      assertThat(server.query("SELECT v FROM t")).isEmpty();
    }
  }

  @Test
  void andSoDoesSuchAParameter() {
    if (server == Server.MARIADB) {
      String procedure =
          "CREATE OR REPLACE PROCEDURE put(n %s) SQL SECURITY INVOKER INSERT INTO t VALUES (n)";
      server.execute("CREATE TABLE t (v text)", procedure.formatted("text"));
      Target target = connect(statement("CALL Put (:value.n)"));
      offer(target, write("1", 1, 0, json("{'n':'7'}")));
      server.execute(procedure.formatted("enum('a', 'b')"));

      assertThat(
              verdicts(
                  target, write("2", 1, 0, json("{'n':'2'}")), write("3", 1, 0, json("{'n':'a'}"))))
          .containsExactly(REJECTED, APPLIED);
      assertThat(server.query("SELECT v FROM t")).containsExactly("7", "a");
    }
  }

  @Test
  void aRepeatWhoseRowIsThereNeedsNoDeletedKeys() {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE t (id text PRIMARY KEY, v int)");
      Target target = connect(MAPPING);
      offer(target, write("1", 1, 0, "{}"));
      server.execute("ALTER TABLE t ALTER id TYPE int USING id::int");

      assertThat(verdicts(target, write("1", 1, 0, "{}"), write("1", 2, 1, "{}")))
          .endsWith(APPLIED);

      server.execute("REVOKE ALL ON fencepost_fence_deleted FROM CURRENT_USER");
      assertThat(verdicts(target, write("1", 2, 1, "{}"), write("1", 3, 2, "{}")))
          .endsWith(APPLIED);
    }
  }

  @Test
  void aTableWithAnotherTypeOfKeyPassesTheCheck() {
    server.execute("CREATE TABLE t (id varchar(9) PRIMARY KEY, v int)");
    offer(connect(MAPPING), write("1", 1, 0, "{}"));
    server.execute("DROP TABLE t", "CREATE TABLE t (id bigint PRIMARY KEY, v int)");

    assertThat(problemsOf(connect(MAPPING))).as("Problems with another key").isEmpty();
  }

  @Test
  void aPolicyOnTheReadyMadeTableStopsNoRepeatAndNoReadOfTokens() {
    if (server == Server.POSTGRES) {
      Target target = connect("{fence_table: t}");
      offer(target, write("1", 1, 0));
      server.execute(
          "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "CREATE POLICY some_of_it ON t USING (entity <> '9')");

      assertThat(verdicts(target, write("1", 1, 0), write("1", 2, 1))).endsWith(APPLIED);
      assertThat(target.read(List.of("1", "2"), false).join())
          .extracting(HeldRow::getToken)
          .containsExactly(2L, 0L);
    }
  }

  @Test
  void aStatementReadsADateInTheOrderThatIsSetForTheAccount() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (born date)", "ALTER ROLE CURRENT_USER SET DateStyle = 'ISO, DMY'");
      try {
        offer(
            connect(statement("INSERT INTO t VALUES (:value.born)")),
            write("1", 1, 0, json("{'born':'04/01/1990'}")));
      } finally {
        server.execute("ALTER ROLE CURRENT_USER RESET DateStyle");
      }
      assertThat(server.query("SELECT born::text FROM t")).containsExactly("1990-01-04");
    }
  }

  @Test
  void aKeyThatNamesSeveralRowsIsNeitherAdoptedNorWritten() {
    server.execute("CREATE TABLE t (id int, v int)", "INSERT INTO t VALUES (7, 1), (7, 2), (8, 3)");
    if (server == Server.POSTGRES) {
      assertThatThrownBy(() -> server.execute("CREATE UNIQUE INDEX CONCURRENTLY ON t (id)"))
          .hasStackTraceContaining("could not create unique index");
    }
    Target target = connect(MAPPING);

    assertThat(problemsOf(target)).contains("unique index");
    assertThat(target.read(List.of("7"), true).join().get(0).getUnfit()).contains("Several rows");
    assertThat(verdicts(target, write("7", 1, 0, "{}"), write("8", 1, 0, json("{'v':4}"))))
        .containsExactly(REJECTED, APPLIED);
    assertThat(verdicts(target, write("7", 1, 0, ""))).containsExactly(REJECTED);
    assertThat(server.query("SELECT v FROM t ORDER BY v")).containsExactly("1", "2", "4");
  }

  @Test
  void theCheckFindsAnUnloggedPartitionAtAnyDepth() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)",
          "CREATE TABLE rest PARTITION OF t DEFAULT PARTITION BY RANGE (id)",
          "CREATE UNLOGGED TABLE loaded PARTITION OF rest DEFAULT",
          "CREATE TABLE sound (id int)");

      assertThat(problemsOf(connect(MAPPING))).contains("loaded is unlogged");
      assertThat(problemsOf(connect(statement("INSERT INTO t VALUES (:token, 1)"))))
          .contains("loaded is unlogged");
      assertThat(problemsOf(connect(statement("INSERT INTO sound SELECT id FROM t")))).isEmpty();
    }
  }

  @Test
  void aStatementThatWritesATableWithoutTransactionsIsRefusedAndNotRun() {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE old (n int) ENGINE = Aria", "CREATE TABLE sound (old int)");
      for (String sql :
          List.of(
              "INSERT INTO old VALUES (:token)",
              "insert low_priority`hospital` . `old`(n) values (:token)",
              "UPDATE /* all */ old SET n = :token",
              "BEGIN NOT ATOMIC DELETE FROM sound; REPLACE old VALUES (:token); END")) {
        Target target = connect(statement(sql));
        assertThat(problemsOf(target)).as(sql).contains("old has no transactions");
        assertThatThrownBy(() -> offer(target, write("a", 1, 0)))
            .hasMessageContaining("old has no transactions");
      }
      assertThat(server.query("SELECT n FROM old")).isEmpty();

      Target reader =
          connect(statement("INSERT INTO sound SELECT n FROM old ON DUPLICATE KEY UPDATE old = 1"));
      assertThat(problemsOf(reader)).isEmpty();
      assertThat(reader.check().join())
          .anyMatch(it -> it.getDetail().contains("transactions: old"));
      assertThat(verdicts(reader, write("a", 1, 0))).containsExactly(APPLIED);
    }
  }

  @Test
  void aStatementMeansTheSameMomentWhateverTheNodesTimeZone() {
    server.execute("CREATE TABLE due (at %s)".formatted(server.either("timestamptz", "timestamp")));
    TimeZone own = TimeZone.getDefault();
    try {
      for (String zone : List.of("Asia/Tokyo", "America/Lima")) {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        offer(
            connect(statement("INSERT INTO due VALUES (:value.at)")),
            write(zone, 1, 0, json("{'at':'2026-01-05T10:00:00'}")));
      }
    } finally {
      TimeZone.setDefault(own);
    }
    assertThat(server.query("SELECT count(*) FROM due GROUP BY at")).containsExactly("2");
  }

  @Test
  void aTimeZoneThatIsSetForTheDatabaseCounts() throws SQLException {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE seen (zone text)");
      server.executeAsAdmin("ALTER DATABASE hospital SET timezone = 'Asia/Kathmandu'");
      try {
        String sql = "INSERT INTO seen VALUES (current_setting('TimeZone'))";
        offer(connect(statement(sql)), write("a", 1, 0));
      } finally {
        server.executeAsAdmin("ALTER DATABASE hospital RESET timezone");
      }
      assertThat(server.query("SELECT zone FROM seen")).containsExactly("Asia/Kathmandu");
    }
  }

  @Test
  void anOutageQuotesNoValue() {
    server.execute(
        "CREATE PROCEDURE splice(s text) "
            + server.either(
                "LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || s; END $$",
                "EXECUTE IMMEDIATE CONCAT('DO ', s)"));
    List<String> statements =
        server.either(
            List.of("CALL splice(:value.v)", "SELECT CAST(:value.v AS text)::regclass"),
            List.of("CALL splice(:value.v)"));
    for (String sql : statements) {
      for (String value : List.of("canary", "1 1 canary", "(SELECT 1 FROM canary)", "canary()")) {
        Target target = connect(statement(sql));
        assertThatThrownBy(() -> offer(target, write("a", 1, 0, json("{'v':'" + value + "'}"))))
            .hasMessageNotContaining("canary");
        target.close();
      }
    }
  }

  @Test
  void keysThatAnEarlierFenceDeletedAreNotListed() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    Target target = connect(MAPPING);
    IntStream.range(1, 7).forEach(key -> offer(target, write("" + key, 1, 0, "")));
    server.execute(
        "DELETE FROM fencepost_fence WHERE entity IN ('1', '2', '3', '4', '6')",
        "INSERT INTO t VALUES (4, 0)");

    assertThat(target.page("", 1, false).join()).map(HeldRow::getEntity).containsExactly("4");
    assertThat(target.page("4", 9, true).join()).map(HeldRow::getEntity).containsExactly("5");
    assertThat(target.page("5", 9, false).join()).isEmpty();
  }

  private void createCharges() {
    String body = "BEGIN INSERT INTO charges VALUES (n); RETURN 1; END";
    server.execute(
        "CREATE TABLE charges (amount int CHECK (amount >= 0))",
        "CREATE FUNCTION charge(n int) RETURNS int "
            + server.either("LANGUAGE plpgsql AS '" + body + "'", body));
  }

  private static String statement(String sql) {
    return "{statements: {write: " + TextNode.valueOf(sql) + "}}";
  }
}
