package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither PostgreSQL's policies nor its search path make a row pass for absent, or another's. */
class UnseenRowsTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: %s, key_column: id, fields: {n: n}}}";

  UnseenRowsTest() {
    super(Server.POSTGRES);
  }

  @BeforeEach
  void createSchema() {
    server.execute("CREATE SCHEMA clinic");
  }

  @AfterEach
  void dropSchema() {
    server.execute("DROP SCHEMA clinic CASCADE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "v"})
  void aRowThatMayNotBeLockedRejectsItsUpdateAndItsDeletion(String mapped) {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE VIEW v AS TABLE t",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY everything ON t USING (true)",
        "CREATE POLICY signed ON t AS RESTRICTIVE FOR UPDATE USING (id > 2)");
    Target target = connect(MAPPED.formatted(mapped));
    offer(target, write("1", 1, 0, "{}"), write("2", 1, 0, "{}"), write("3", 1, 0, "{}"));

    List<Answer> answers =
        offer(target, write("1", 2, 1, ""), write("2", 2, 1, "{\"n\":1}"), write("3", 2, 1, ""));

    assertThat(answers).extracting(Answer::getVerdict).containsExactly(REJECTED, REJECTED, APPLIED);
    assertThat(answers.get(1).getMessage()).contains("policy");
    assertThat(server.query("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void soDoesOneOfTheReadyMadeTable() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0), write("b", 1, 0));
    server.execute(
        "ALTER TABLE fencepost_parts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY everything ON fencepost_parts USING (true)",
        "CREATE POLICY signed ON fencepost_parts AS RESTRICTIVE FOR UPDATE USING (entity > 'a')");

    assertThat(verdicts(target, write("a", 2, 1, ""), write("b", 2, 1)))
        .containsExactly(REJECTED, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "v", "f()"})
  void aDepartmentsReadsFailOnlyWhileAPolicyMayHideRows(String source) {
    server.execute(
        "CREATE TABLE t AS SELECT 'a' AS id, 1 AS n",
        "CREATE VIEW v AS TABLE t",
        "CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql SECURITY DEFINER AS 'TABLE t'",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY few ON t USING (n > 1)");
    Target target =
        connect(
            "{statements: {write: 'SELECT :entity::text', read: 'SELECT n FROM %1$s WHERE id = :entity', keys: 'SELECT id FROM %1$s WHERE id > :after'}}"
                .formatted(source));
    assertThat(target.ownKeys("", 9).join()).containsExactly("a");

    server.execute("ALTER TABLE t FORCE ROW LEVEL SECURITY");
    assertThatThrownBy(target.ownKeys("", 9)::join).hasMessageContaining("policy");
    assertThatThrownBy(target.read(List.of("a"), true)::join).hasMessageContaining("policy");

    server.execute("ALTER POLICY few ON t USING (true)");
    assertThat(target.ownKeys("", 9).join()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"citext", "clinic.login"})
  void pagesListEveryKeyOfATypeWhoseOperatorsAreOffThePath(String type) throws SQLException {
    server.executeAsAdmin("CREATE EXTENSION citext");
    server.execute(
        "CREATE DOMAIN clinic.login AS citext",
        "CREATE TABLE clinic.t (id %s COLLATE \"C\" PRIMARY KEY, n int)".formatted(type),
        "INSERT INTO clinic.t VALUES ('a'), ('B'), ('c'), ('D'), ('e')");
    Target target = onPath("clinic", MAPPED.formatted("t"));

    for (int size = 1; size <= 3; size++) {
      assertThat(listed(target, size)).containsExactly("a", "B", "c", "D", "e");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DETACH PARTITION one; INSERT INTO t TABLE one; DROP TABLE one",
        "INSERT INTO u TABLE t; CREATE OR REPLACE VIEW v AS TABLE u",
        "INSERT INTO u TABLE t; SAVEPOINT s; CREATE OR REPLACE VIEW v AS TABLE u",
        "LOCK v; SAVEPOINT s; CREATE OR REPLACE VIEW v AS TABLE u; ROLLBACK TO s"
      })
  void aReadFindsARowThatMovesBehindItsViewOrParentMeanwhile(String move) throws SQLException {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id)",
        "CREATE TABLE one PARTITION OF t FOR VALUES IN (1)",
        "CREATE TABLE rest PARTITION OF t DEFAULT",
        "CREATE TABLE u (LIKE t)",
        "CREATE VIEW v AS TABLE t",
        "INSERT INTO t VALUES (1, 7)");
    Target target = connect(MAPPED.formatted("v"));

    ReplacedTableTest.assertSameBehind(move, () -> target.read(List.of("1"), true));
  }

  @Test
  void aPageThatDisagreesWithACountFails() {
    server.execute(
        "CREATE FUNCTION clinic.after(text, text) RETURNS boolean LANGUAGE sql AS 'SELECT reverse($2) < reverse($1)'",
        "CREATE OPERATOR clinic.> (LEFTARG = text, RIGHTARG = text, FUNCTION = clinic.after)",
        "CREATE TABLE clinic.t (id text PRIMARY KEY, n int)",
        "INSERT INTO clinic.t VALUES ('a2'), ('b3'), ('c1'), ('d4')");
    Target target = onPath("clinic,pg_catalog", MAPPED.formatted("t"));

    assertThatThrownBy(() -> listed(target, 2)).hasMessageContaining("a count");
  }

  @Test
  void aFenceNeverUsesTheDigestsOfAnotherThatIsLaterOnItsPath() {
    Target clinic = onPath("clinic,public", "{}");
    offer(clinic, write("a", 1, 0, "1"));
    server.execute("DROP TABLE clinic.fencepost_parts_applied");
    Target records = connect("{}");
    offer(records, write("a", 1, 0, "-1"));

    for (int token = 2; token <= 3; token++) {
      assertThat(verdicts(clinic, write("a", token, token - 1, "" + token))).containsOnly(APPLIED);
      assertThat(verdicts(records, write("a", token, token - 1, "-1"))).containsOnly(APPLIED);
    }
  }

  @Test
  void digestsThatLieAloneInAnotherSchemaStillCount() {
    Target target = onPath("clinic,public", "{}");
    offer(target, write("a", 1, 0, "1"));
    server.execute(
        "ALTER TABLE clinic.fencepost_parts_applied SET SCHEMA public",
        "UPDATE clinic.fencepost_parts SET value = '9'");

    assertThat(verdicts(target, write("a", 2, 1, "2"))).containsOnly(ROW_CHANGED);
  }

  private Target onPath(String schemas, String options) {
    String url = server.process().url();
    return connect(url + (url.contains("?") ? "&" : "?") + "currentSchema=" + schemas, options);
  }

  private static List<String> listed(Target target, int size) {
    List<String> keys = new ArrayList<>();
    List<HeldRow> page = target.page("", size, false).join();
    while (!page.isEmpty() && keys.size() < 20) {
      page.forEach(row -> keys.add(row.getEntity()));
      page = target.page(keys.get(keys.size() - 1), size, false).join();
    }
    return keys;
  }
}
