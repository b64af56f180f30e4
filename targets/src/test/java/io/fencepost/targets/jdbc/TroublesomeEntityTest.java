package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What looks like an outage may be about one entity. It is not rejected, and holds up no other. */
@ParameterizedClass
@EnumSource(Server.class)
class TroublesomeEntityTest extends OnEachServer {
  private static final String BEDS = "{columns: {table: beds, key_column: id, fields: {bed: ''}}}";

  TroublesomeEntityTest(Server server) {
    super(server);
  }

  @ParameterizedTest
  @ValueSource(strings = {"08006", "40001", "42501"})
  void aTriggersOutageForSomeEntitiesLetsTheOthersPassAndQuotesNoData(String state) {
    Target target = connect("{}");
    offer(target);
    String raise =
        server.either(
            "RAISE 'no %%', NEW.value USING ERRCODE = '%s'",
            "SIGNAL SQLSTATE '%s' SET MESSAGE_TEXT = NEW.value"
                + (state.equals("42501") ? ", MYSQL_ERRNO = 1142" : ""));
    addTrigger(
        "fencepost_parts", "IF NEW.entity LIKE 'bad%' THEN " + raise.formatted(state) + "; END IF");
    Write[] bad = {
      write("bad1", 1, 0, "\"private\""), write("bad1", 2, 1), write("bad2", 1, 0, "\"private\"")
    };
    assertOthersPass(target, bad);
    String said =
        target.apply(List.of(bad)).handle((answers, failure) -> answers + " " + failure).join();
    assertThat(said).contains(state).doesNotContain("private", "APPLIED", "STALE", "REJECTED");
    server.execute(server.either("DROP TRIGGER fire ON fencepost_parts", "DROP TRIGGER on_INSERT"));
    if (server == Server.MARIADB) {
      server.execute("DROP TRIGGER on_UPDATE");
    }
    assertThat(verdicts(target, bad)).containsOnly(APPLIED);
  }

  @Test
  void aRowThatSomeoneKeepsLockedLetsTheOthersPass() throws SQLException {
    Target target = connect("{}");
    offer(target, write("bad", 1, 0));
    try (Connection clerk = server.process().connectAsAdmin()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, "SELECT 1 FROM fencepost_parts WHERE entity = 'bad' FOR UPDATE");
      assertOthersPass(target, write("bad", 2, 1));
    }
  }

  /** The server names the row only to the first who waits for it. */
  @Test
  void aQueueForARowIsNoOutageWhileAnUnrelatedTableIsLocked() throws Exception {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE other (n int)");
      Target target = connect("{}");
      offer(target, write("bad", 1, 0));
      String lock = "SELECT 1 FROM fencepost_parts WHERE entity = 'bad' FOR UPDATE";
      Thread secondClerk = new Thread(() -> server.query(lock));
      try (Connection clerk = server.process().connect()) {
        clerk.setAutoCommit(false);
        Sql.run(clerk, "LOCK TABLE other IN SHARE MODE; " + lock);
        secondClerk.start();
        while (server.query("SELECT 1 FROM pg_locks WHERE locktype = 'tuple'").isEmpty()) {
          Thread.sleep(10);
        }

        assertThat(verdicts(target, write("bad", 2, 1), write("a", 1, 0)))
            .containsExactly(Answer.Verdict.FAILED, APPLIED);
      }
      secondClerk.join();
    }
  }

  @Test
  void aFunctionThatChokesOnAFieldIsARejection() {
    server.execute("CREATE TABLE births (day date)");
    String day = server.either("to_date(:value.day, 'YYYY')", "STR_TO_DATE(:value.day, '%Y')");
    Target target = connect("{statements: {write: \"INSERT INTO births VALUES (" + day + ")\"}}");
    assertThat(verdicts(target, write("a", 1, 0, json("{'day':'private'}"))))
        .containsExactly(REJECTED);
  }

  /** MariaDB's triggers cannot. */
  @Test
  void aRowThatATriggerDropsIsRejectedUnlessItWasRightAlready() {
    if (server == Server.POSTGRES) {
      server.execute("CREATE TABLE beds (id text PRIMARY KEY, bed int)");
      Target mapped = connect(BEDS);
      Target readyMade = connect("{}");
      offer(mapped, write("a", 1, 0, "7"), write("same", 1, 0, "7"));
      offer(readyMade, write("a", 1, 0));
      server.execute(
          "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
      for (String table : List.of("beds", "fencepost_parts")) {
        server.execute(
            "CREATE TRIGGER skip BEFORE INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION skip()"
                .formatted(table));
      }
      assertThat(verdicts(readyMade, write("a", 2, 1), write("b", 1, 0))).containsOnly(REJECTED);
      assertThat(
              verdicts(
                  mapped, write("a", 2, 1, "8"), write("b", 1, 0, "8"), write("same", 2, 1, "7")))
          .containsExactly(REJECTED, REJECTED, APPLIED);
    }
  }

  /** Offers, as a courier would, whatever has no answer yet. The troublesome writes come first. */
  private void assertOthersPass(Target target, Write... troublesome) {
    List<Write> pending = new ArrayList<>(List.of(troublesome));
    pending.addAll(List.of(write("a", 1, 0), write("a", 2, 1), write("b", 1, 0)));
    for (int call = 0; call < 4 && pending.size() > troublesome.length; call++) {
      List<Write> batch = List.copyOf(pending);
      try {
        List<Answer> answers = target.apply(batch).join();
        assertThat(answers).noneMatch(answer -> answer.getVerdict() == REJECTED);
        pending.removeIf(write -> answers.get(batch.indexOf(write)).getVerdict() == APPLIED);
      } catch (CompletionException likeAnOutage) {
        assertThat(likeAnOutage).hasCauseInstanceOf(SQLException.class);
      }
    }
    assertThat(pending).containsExactly(troublesome);
  }
}
