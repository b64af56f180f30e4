package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A department's statement passes the check if it can work, and only then. */
@ParameterizedClass
@EnumSource(Server.class)
class StatementCheckTest extends OnEachServer {
  private static final String INSERT = "INSERT INTO notes VALUES (:entity)";

  StatementCheckTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    String body = "INSERT INTO notes VALUES (e)";
    server.execute(
        "CREATE TABLE notes (entity text)",
        "CREATE PROCEDURE note(e text) " + server.either("LANGUAGE sql AS '" + body + "'", body),
        "CREATE FUNCTION noted(e text) RETURNS int "
            + server
                .either("LANGUAGE sql AS '%s RETURNING 1'", "BEGIN %s; RETURN 1; END")
                .formatted(body));
  }

  @Test
  void oneThatCanNeverWorkIsRefused() {
    List<String> statements =
        new ArrayList<>(
            List.of(
                INSERT + "; " + INSERT,
                INSERT + "; COMMIT",
                "/* first */ INSERT INTO nowhere VALUES (:entity)",
                "INSERT INTO notes VALUES (:entity, ';')",
                "-- nothing",
                ";",
                "COMMIT",
                "ROLLBACK",
                "BEGIN",
                "TRUNCATE notes",
                "CREATE TABLE more (a int)",
                "CALL nothing(:entity)",
                "CALL note(:entity, :token)",
                "CALL note()",
                "SELECT nothing(:entity)"));
    statements.addAll(
        server.either(
            List.of(
                "DO $$ BEGIN " + INSERT + "; END $$",
                "COPY notes FROM STDIN",
                "NOTIFY news, :entity",
                "SELECT :entity INTO more",
                "-- first\nINSERT INTO pg_class (relname) VALUES (concat(:entity::text, ';'))"),
            List.of("LOCK TABLES notes WRITE", "SET autocommit = 1")));
    SoftAssertions.assertSoftly(
        softly -> {
          for (String sql : statements) {
            try (Target target = with(sql)) {
              softly.assertThat(problemsOf(target)).as(sql).isNotEmpty();
            }
          }
        });
  }

  @Test
  void oneThatPassesWorks() {
    List<String> statements =
        new ArrayList<>(
            List.of(
                INSERT + ";",
                INSERT + " ; -- that's all; really\n",
                "/* a; b */ insert into notes values (replace(:entity, ';', ''))",
                INSERT + " RETURNING entity",
                "CALL note(replace(:entity, ',', '('))",
                "SELECT noted(:entity)"));
    statements.addAll(
        server.either(
            List.of("WITH a AS (" + INSERT + " RETURNING 1) SELECT * FROM a"),
            List.of(
                "BEGIN NOT ATOMIC DO 1; " + INSERT + "; END",
                "DO noted(:entity)",
                "call hospital.`note` (:entity) # done; really")));
    for (int i = 0; i < statements.size(); i++) {
      try (Target target = with(statements.get(i))) {
        assertThat(problemsOf(target)).as(statements.get(i)).isEmpty();
        assertThat(verdicts(target, write("a" + i, 1, 0), write("b" + i, 1, 0)))
            .as(statements.get(i))
            .containsOnly(APPLIED);
      }
      assertThat(server.query("SELECT entity FROM notes")).hasSize(2 * i + 2);
    }
  }

  /** A statement loses the comments at its end, and these would take its WHERE with them. */
  @Test
  void whatOnlyLooksLikeACommentIsNotCutOff() {
    if (server == Server.MARIADB) {
      server.execute(
          "CREATE TABLE visits (entity text, n int)", "INSERT INTO visits VALUES ('other', 1)");
      for (String sql :
          List.of(
              "UPDATE visits SET n = 5--1 WHERE entity = :entity",
              "UPDATE visits SET n = 5 /*! WHERE entity = 'a' */",
              "UPDATE visits SET n = 5 /*M! WHERE entity = 'a' */")) {
        try (Target target = with(sql)) {
          assertThat(problemsOf(target)).as("the problems of %s", sql).contains("like a comment");
          assertThatThrownBy(() -> offer(target, write("a", 1, 0)))
              .hasMessageContaining("like a comment");
        }
      }
      assertThat(server.query("SELECT n FROM visits")).containsExactly("1");
    }
  }

  @Test
  void checkingOneChangesNothing() {
    server.execute("INSERT INTO notes VALUES ('kept')");
    for (String sql :
        List.of(
            "CREATE TEMPORARY TABLE t (a int); DELETE FROM notes; COMMIT; BEGIN",
            "CREATE TABLE more AS SELECT noted('more')",
            "/* /* */ SELECT ' */ SELECT 1; DELETE FROM notes; COMMIT; --'",
            "SELECT 1 -- \r; DELETE FROM notes; COMMIT",
            "DELETE FROM notes",
            "ANALYZE DELETE FROM notes",
            "(ANALYZE) DELETE FROM notes",
            "CALL note('more')")) {
      try (Target target = with(sql)) {
        var unused = problemsOf(target);
      }
      assertThat(server.query("SELECT entity FROM notes")).as(sql).containsExactly("kept");
    }
  }

  /** These would have committed the fence in mid-delivery. */
  @Test
  void oneThatWasAddedByForceIsNotRunAndParksNothing() {
    for (String sql : List.of("COMMIT; " + INSERT, INSERT + "; COMMIT")) {
      Target target = with(sql);
      assertThatThrownBy(() -> offer(target, write("a", 1, 0)), "%s was run", sql)
          .hasMessageContaining("cannot be used");
      assertThat(target.read(List.of("a"), false).join().get(0).getToken()).isZero();
    }
  }

  private Target with(String sql) {
    return connect("{statements: {write: " + TextNode.valueOf(sql) + "}}");
  }
}
