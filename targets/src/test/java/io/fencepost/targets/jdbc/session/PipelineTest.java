package io.fencepost.targets.jdbc.session;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Statements that travel together are judged as strictly as if each had gone by itself. */
@ParameterizedClass
@EnumSource(Server.class)
class PipelineTest extends OnEachServer {
  private ConnectionPool pool;

  PipelineTest(Server server) {
    super(server);
  }

  @BeforeEach
  void openPool() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, kg numeric(4,1))");
    pool =
        new ConnectionPool(
            server.dialect(server.process().url()), JdbcOptions.getDefaultInstance(), 1);
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void anUpdateInTheMiddleOfAChainIsReadBackToo() {
    server.execute("CREATE TABLE seen (n SERIAL, kg numeric(4,1))");
    addTrigger("t", "INSERT INTO seen (kg) VALUES (NEW.kg)");
    Target target = connect("{columns: {table: t, key_column: id, fields: {kg: ''}}}");
    List<String> values = List.of("1", "2", "", "3", "4", "5", "6.66", "7");
    Write[] chain =
        IntStream.range(0, values.size())
            .mapToObj(n -> write("1", n + 1, n, values.get(n)))
            .toArray(Write[]::new);

    assertThat(verdicts(target, chain))
        .as("A chain with a rounded value")
        .endsWith(APPLIED, REJECTED, GAP);
    assertThat(server.query("SELECT kg FROM seen ORDER BY n"))
        .containsExactly("1.0", "2.0", "3.0", "4.0", "5.0");
  }

  @Test
  void aQueuedFailureThatSomeoneSwallowsStillStopsTheCommit() throws SQLException {
    try (Connection connection = pool.borrow()) {
      Sql.queue(connection, Step.of("INSERT INTO t VALUES (?, 1)", List.of(1)));
      Sql.afterQueued(
          connection,
          () -> {
            throw new RejectedValue("wrong");
          });

      assertThatThrownBy(() -> Sql.text(connection, "SELECT 1")).hasMessage("wrong");
      assertThatThrownBy(connection::commit, "The commit after a swallowed failure")
          .hasMessage("wrong");
    }
    assertThat(server.query("SELECT id FROM t")).isEmpty();
  }

  @Test
  void megabytesInBothDirectionsDoNotJam() throws SQLException {
    String text = "x".repeat(500_000);
    List<Boolean> echoes = new ArrayList<>();
    try (Connection connection = pool.borrow()) {
      for (int n = 0; n < 80; n++) {
        Sql.queue(
            connection,
            Step.of("SELECT ?", List.of(text))
                .eachRow(row -> echoes.add(row.getString(1).equals(text))));
      }
      Sql.flush(connection);
    }
    assertThat(echoes).hasSize(80).containsOnly(true);
  }

  @Test
  void aPageKeepsItsOrderThoughItsLargeRowsComeLater() {
    Target target = connect("{}");
    String large = '"' + "x".repeat(100_000) + '"';
    offer(
        target,
        write("a", 1, 0, large),
        write("b", 2, 0, "1"),
        write("c", 3, 0, large),
        write("d", 4, 0, "2"));

    assertThat(target.page("", 1_000, true).join())
        .extracting(HeldRow::getValue)
        .map(value -> value.toStringUtf8().replace(large, "large"))
        .containsExactly("large", "1", "large", "2");
  }

  @Test
  void aPartThatATriggerAltersInTheMiddleOfAChainIsRejected() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0));
    if (server == Server.POSTGRES) {
      addTrigger(
          "fencepost_parts",
          "UPDATE fencepost_parts SET value = '0' WHERE entity = NEW.entity AND value::text <> '0' AND token < 3");
    } else {
      server.execute(
          "CREATE TRIGGER zero BEFORE UPDATE ON fencepost_parts FOR EACH ROW SET NEW.value = IF(NEW.token < 3, '0', NEW.value)");
    }

    assertThat(verdicts(target, write("a", 2, 1), write("a", 3, 2))).containsExactly(REJECTED, GAP);
    assertThat(server.query("SELECT value FROM fencepost_parts")).containsExactly("1");

    assertThat(verdicts(target, write("a", 3, 1))).containsExactly(APPLIED);
    server.execute("UPDATE fencepost_parts SET value = '99'");
    assertThat(verdicts(target, write("a", 4, 3))).containsExactly(ROW_CHANGED);
  }

  @Test
  void anUnchangedPartIsRejectedIfATriggerPutsTheOldTokenBack() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0, "7"));
    if (server == Server.POSTGRES) {
      addTrigger("fencepost_parts", "UPDATE fencepost_parts SET token = 1 WHERE token = 2");
    } else {
      server.execute(
          "CREATE TRIGGER keep BEFORE UPDATE ON fencepost_parts FOR EACH ROW SET NEW.token = OLD.token");
    }

    assertThat(verdicts(target, write("a", 2, 1, "7")))
        .as("The verdict under a trigger that keeps tokens")
        .containsExactly(REJECTED);
  }

  @Test
  void aPartThatItsColumnOnlySpellsAnewIsApplied() {
    assumeThat(server).isEqualTo(Server.POSTGRES);
    Target target = connect("{}");
    offer(target);
    server.execute("ALTER TABLE fencepost_parts ALTER value TYPE jsonb");

    assertThat(
            verdicts(
                target,
                write("a", 1, 0, json("{'b':1e2,'a':null}")),
                write("a", 2, 1, json("{'b':2}")),
                write("a", 3, 2, "")))
        .containsOnly(APPLIED);

    for (int token = 1; token <= 3; token++) {
      assertThat(verdicts(target, write("b", token, token - 1, json("{'b':1e" + token + "}"))))
          .containsExactly(APPLIED);
    }
    server.execute("UPDATE fencepost_parts SET value = '99'");
    assertThat(verdicts(target, write("b", 4, 3))).containsExactly(ROW_CHANGED);
  }
}
