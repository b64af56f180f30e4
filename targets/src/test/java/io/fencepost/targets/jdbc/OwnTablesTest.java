package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.postgres.Postgres;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class OwnTablesTest extends OnEachServer {
  OwnTablesTest(Server server) {
    super(server);
  }

  @Test
  void noCallMakesTheFenceOfADatabaseThatIsNotKnownToBeNew() {
    for (Usage usage : List.of(Usage.USED, Usage.UNKNOWN)) {
      Target target = connectAs(usage, server.process().url());
      for (Runnable call :
          List.<Runnable>of(
              () -> offer(target),
              () -> offer(target, write("a", 1, 0)),
              () -> offer(target, of(Write.Kind.TOKEN_ONLY, write("b", 1, 0))),
              () -> target.read(List.of("a"), true).join(),
              () -> target.page("", 1, true).join())) {
        assertThatThrownBy(call::run).hasMessageContaining("is missing");
      }
      assertThat(target.check().join())
          .anyMatch(it -> it.getLevel() == Level.PROBLEM && it.getDetail().contains("is missing"));
    }
  }

  @Test
  void aFenceThatAnotherNodeMakesAndUsesDuringACheckIsNotCalledMissing() {
    assertThat(connectOvertaken().check().join()).noneMatch(it -> it.getLevel() == Level.PROBLEM);
  }

  @Test
  void aFenceThatAnotherNodeMakesAndUsesDuringADeliveryIsNoOutage() {
    assertThat(verdicts(connectOvertaken(), write("b", 2, 0))).containsExactly(APPLIED);
  }

  @Test
  void aCheckAndAWarmUpOutwaitANodeThatIsSlowToMakeTheTables() throws Exception {
    assumeTrue(server == Server.POSTGRES, "MariaDB's nodes take no turns.");
    try (Connection slow = server.process().connect()) {
      slow.setAutoCommit(false);
      Sql.run(slow, Postgres.LOCK_FOR_CREATING);
      var check = connect("{}").check();
      var warmUp = connect("{}").apply(List.of());
      TimeUnit.SECONDS.sleep(3 * Dialect.LOCK_WAIT_SECONDS);
      slow.rollback();

      assertThat(check.join()).noneMatch(it -> it.getLevel() == Level.PROBLEM);
      assertThat(warmUp.join()).isEmpty();
    }
  }

  @Test
  void aWarmUpMakesNoTableInAPausedDatabase() {
    Target target = connectAs(Usage.PAUSED, server.process().url());

    assertThatThrownBy(() -> offer(target)).hasMessageContaining("resumed");
    assertThat(target.check().join()).anyMatch(it -> it.getDetail().contains("may be created"));
  }

  @Test
  void aCopyOfTheFenceWithoutItsPrimaryKeyIsAProblem() {
    Target target = connect("{}");
    offer(target);
    assertThat(problemsOf(target)).isEmpty();
    server.execute(
        "ALTER TABLE fencepost_parts RENAME TO original",
        "CREATE TABLE fencepost_parts AS SELECT * FROM original");

    assertThat(problemsOf(target)).containsIgnoringCase("primary");
  }

  @Test
  void anOperatorCanHaveItMade() {
    Target target = connectAs(Usage.USED, server.process().url());

    target.createTables().join();

    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
  }

  @Test
  void aUserWhoMayNotMakeTheTableForGivenUpTokensHoldsUpNoOtherUpdate() throws SQLException {
    offer(connect("{}"));
    server.execute("DROP TABLE fencepost_parts_given_up");
    String user = server.either("porter", "porter@'127.%'");
    String grant = "GRANT SELECT, INSERT, UPDATE ON fencepost_parts%s TO %s";
    server.executeAsAdmin(
        "CREATE USER " + user + server.either(" PASSWORD ", " IDENTIFIED BY ") + "'secret'",
        grant.formatted("", user),
        grant.formatted("_applied", user),
        server.either("GRANT USAGE ON SCHEMA public TO " + user, grant.formatted("_sync", user)));
    Target target = connectAs(Usage.USED, server.process().url("porter") + "&password=secret");
    Write givenUp = of(Write.Kind.TOKEN_ONLY, write("a", 1, 0));

    // The first failures pass for an outage, until the update that causes them is found.
    for (int call = 0;
        call < 20 && target.read(List.of("b"), false).join().get(0).getToken() == 0;
        call++) {
      target.apply(List.of(givenUp, write("b", 1, 0))).exceptionally(outage -> List.of()).join();
    }

    assertThat(server.query("SELECT entity FROM fencepost_parts")).containsExactly("b");
    assertThat(offer(target, write("c", 1, 0), givenUp).get(1).getMessage())
        .contains("fencepost_parts_given_up");
  }

  /** Between its look for the table and the cluster's answer, another node makes and uses it. */
  private Target connectOvertaken() {
    return closeLater(
        Targets.connect(
            Server.database(server.process().url(), "{}"),
            () -> {
              offer(connect("{}"), write("a", 1, 0));
              return Usage.USED;
            }));
  }

  private Target connectAs(Usage usage, String url) {
    return closeLater(Targets.connect(Server.database(url, "{}"), () -> usage));
  }
}
