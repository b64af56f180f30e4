package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.Target;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuledViewTest extends OnEachServer {
  RuledViewTest() {
    super(Server.POSTGRES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, dose FROM base",
        "SELECT id, dose FROM base LEFT JOIN wards USING (id)",
        "SELECT DISTINCT id, dose FROM base",
        "SELECT id, max(dose) AS dose FROM base GROUP BY id"
      })
  void aViewThatRulesWriteTakesUpdatesAndIsGuarded(String query) {
    server.execute(
        "CREATE TABLE base (id text PRIMARY KEY, dose int)",
        "CREATE TABLE wards (id text)",
        "CREATE VIEW t AS " + query,
        "CREATE RULE i AS ON INSERT TO t DO INSTEAD INSERT INTO base VALUES (new.id, new.dose)",
        "CREATE RULE u AS ON UPDATE TO t DO INSTEAD UPDATE base SET dose = new.dose WHERE id = old.id");
    Target target = connect("{columns: {table: t, key_column: id, fields: {dose: ''}}}");

    assertThat(verdicts(target, write("a", 1, 0, "1"))).containsExactly(APPLIED);
    assertThat(verdicts(target, write("a", 2, 1, "2"))).containsExactly(APPLIED);
    assertThat(server.query("SELECT dose FROM base")).containsExactly("2");
    server.execute("UPDATE base SET dose = 7");
    assertThat(verdicts(target, write("a", 3, 2, "3"))).containsExactly(ROW_CHANGED);
  }
}
