package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.answer;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Nothing that goes wrong with a server, a session or a node is ever a rejection. */
@ParameterizedClass
@EnumSource(Server.class)
class OutageTest extends OnEachServer {
  OutageTest(Server server) {
    super(server);
  }

  @Test
  void aLostAnswerToCommitIsSettledByTheFence() throws IOException {
    server.execute("CREATE TABLE charges (token bigint)");
    try (Relay relay = new Relay(server.process())) {
      Target target =
          connect(relay.url(), "{statements: {write: 'INSERT INTO charges VALUES (:token)'}}");
      offer(target, write("a", 1, 0));
      relay.arm(Relay.Fault.LOSE_ANSWER, "COMMIT");
      assertThat(offer(target, write("a", 2, 1)))
          .containsExactly(answer(STALE, 2).toBuilder().setTriedBefore(true).build());
      assertThat(server.query("SELECT token FROM charges")).containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void aWriteWhoseAnswerWasLostIsKnownAgainHoweverItsRowIsSpelled() throws IOException {
    server.execute("CREATE TABLE charges (id varchar(9))");
    String options =
        """
        {statements: {write: 'INSERT INTO charges VALUES (:entity)',
          read: 'SELECT 1 FROM charges WHERE id = :entity',
          keys: 'SELECT id FROM charges WHERE id > :after ORDER BY id LIMIT :limit'}}""";
    try (Relay relay = new Relay(server.process())) {
      Target target = connect(relay.url(), options);
      offer(target, write("a", 1, 0));
      relay.arm(Relay.Fault.LOSE_ANSWER, "COMMIT");
      offer(target, write("b", 2, 0, "true"));

      assertThat(offer(target, write("b", 2, 0, "true"))).containsExactly(answer(STALE, 2));
      assertThat(offer(target, write("b", 2, 0, "7")).get(0).getHoldsOther()).isTrue();
    }
  }

  @Test
  void aSessionThatHasFailedIsNotUsedAgain() {
    server.execute("CREATE TABLE spent (id bigint)");
    Target target = connect("{connections: 1}");
    offer(target, write("a", 1, 0));
    addTrigger(
        "fencepost_parts",
        "IF %1$s IN (SELECT id FROM spent) THEN %2$s; ELSE INSERT INTO spent VALUES (%1$s); END IF"
            .formatted(
                server.either("pg_backend_pid()", "CONNECTION_ID()"),
                server.either(
                    "RAISE EXCEPTION USING ERRCODE = '58030'",
                    "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1030")));
    offer(target, write("a", 2, 1));

    assertThatThrownBy(() -> offer(target, write("a", 3, 2)))
        .hasCauseInstanceOf(SQLException.class);

    assertThat(offer(target, write("a", 3, 2))).containsExactly(answer(APPLIED, 3));
  }

  /** A statement that is killed at the wrong moment leaves the same behind, but only by chance. */
  @Test
  void aTriggerThatMariaDbKeepsAsBrokenIsAnOutageThatNamesItsCure() throws Exception {
    if (server == Server.MARIADB) {
      Target target = connect("{}");
      offer(target, write("a", 1, 0));
      addTrigger("fencepost_parts", "DO 1 + 1");
      Path file = Path.of(server.query("SELECT @@datadir").get(0), "hospital/fencepost_parts.TRG");
      String sound = Files.readString(file);
      Files.writeString(file, sound.replace("1 + 1", "1 +"));
      server.executeAsAdmin("FLUSH TABLES", "SELECT 1 FROM fencepost_parts");
      Files.writeString(file, sound);

      assertThatThrownBy(() -> offer(target, write("a", 2, 1)))
          .hasMessageContaining("run FLUSH TABLES");

      server.executeAsAdmin("FLUSH TABLES");
      assertThat(offer(target, write("a", 2, 1))).containsExactly(answer(APPLIED, 2));
    }
  }

  @Test
  void aNodeThatFreezesWithLocksHeldDoesNotStopItsSuccessor() throws IOException {
    Target successor = connect("{}");
    offer(successor, write("idle", 1, 0), write("sending", 1, 0));
    try (Relay idle = new Relay(server.process());
        Relay sending = new Relay(server.process())) {
      freezeAt(idle, "COMMIT", write("idle", 2, 1), write("first", 2, 0));
      freezeAt(sending, "frozen", write("sending", 2, 1), write("sending", 3, 2, "\"frozen\""));
      List<Write> locked =
          new ArrayList<>(
              List.of(write("idle", 2, 1), write("first", 2, 0), write("sending", 2, 1)));
      await()
          .atMost(Duration.ofSeconds(DatabaseCalls.DEADLINE_SECONDS))
          .until(
              () -> {
                locked.removeIf(write -> isAppliedUnlessLocked(successor, write));
                return locked.isEmpty();
              });
    }
  }

  @Test
  void aServerThatFreezesInMidTransactionFailsTheCallAndLaterSettlesIt() throws SQLException {
    Target target = connect("{connections: 1}");
    offer(target, write("a", 1, 0));
    addGate("fencepost_parts");
    try (Connection unused = closeGate()) {
      var call = target.apply(List.of(write("a", 2, 1)));
      awaitCourierAtGate();
      server.process().freeze();
      var queued = target.read(List.of("a"), false);
      assertThatThrownBy(call::join).hasCauseInstanceOf(SQLException.class);
      assertThatThrownBy(queued::join).hasCauseInstanceOf(SQLException.class);
      server.process().thaw();
    }
    assertThat(offer(target, write("a", 2, 1))).containsExactly(answer(APPLIED, 2));
  }

  @Test
  void aDeadlockWithTheDepartmentsOwnTransactionIsTriedAgain() throws Exception {
    server.execute(
        "CREATE TABLE totals (id int PRIMARY KEY, n int)",
        "INSERT INTO totals VALUES (1, 0), (2, 0)");
    Target target =
        connect("{statements: {write: 'UPDATE totals SET n = n + 1 WHERE id = :value'}}");
    offer(target);
    server.execute("CREATE TABLE weight (n int)");
    addGate("totals");
    try (Connection rival = server.process().connectAsAdmin()) {
      rival.setAutoCommit(false);
      // Each server picks its victim in its own way. This makes it the courier.
      Sql.run(
          rival,
          server.either(
              "SET deadlock_timeout = '1min'", "INSERT INTO weight SELECT seq FROM seq_1_to_99"));
      Sql.run(rival, "UPDATE totals SET n = n + 10 WHERE id = 2");
      CompletableFuture<List<Answer>> call;
      FutureTask<Void> rivalEnds =
          new FutureTask<>(
              () -> {
                Sql.run(rival, "UPDATE totals SET n = n + 10 WHERE id = 1");
                rival.commit();
                return null;
              });
      // The courier closes the circle, because PostgreSQL looks only once, a second into a wait.
      try (Connection keeper = closeGate()) {
        call = target.apply(List.of(write("a", 1, 0), write("a", 2, 1)));
        awaitCourierAtGate();
        new Thread(rivalEnds).start();
        String waiters =
            server.either(
                "SELECT 1 FROM pg_locks WHERE NOT granted",
                "SELECT 1 FROM information_schema.innodb_lock_waits");
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInterval(Duration.ofMillis(150))
            .until(() -> !Sql.text(keeper, waiters).isEmpty());
      }
      rivalEnds.get();
      assertThat(call.join()).containsExactly(answer(APPLIED, 1), answer(APPLIED, 2));
    }
    assertThat(server.query("SELECT n FROM totals")).containsExactly("11", "11");
  }

  @Test
  void aMissingTableOrColumnFailsTheCall() {
    Target target = connect("{columns: {table: beds, key_column: id, fields: {bed: ''}}}");
    assertThatThrownBy(() -> offer(target, write("1", 1, 0))).hasMessageContaining("beds");
    server.execute("CREATE TABLE beds (id int PRIMARY KEY)");
    assertThatThrownBy(() -> offer(target, write("1", 1, 0))).hasMessageContaining("bed");
    server.execute("ALTER TABLE beds ADD bed int");
    assertThat(verdicts(target, write("1", 1, 0))).containsExactly(APPLIED);
  }

  @Test
  void aFullDatabaseFailsTheCallWithoutQuotingData() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0));
    addTrigger(
        "fencepost_parts",
        server.either(
            "RAISE disk_full USING DETAIL = NEW.value",
            "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1114"));
    assertThatThrownBy(() -> offer(target, write("a", 2, 1, "\"private\"")))
        .hasCauseInstanceOf(SQLException.class)
        .satisfies(
            failure ->
                assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain("private"));
  }

  @Test
  void aReadOnlyServerFailsWritesAndReadsAndTheCheck() throws SQLException {
    offer(connect("{}"));
    String setting =
        server.either(
            "ALTER DATABASE hospital SET default_transaction_read_only = ",
            "SET GLOBAL read_only = ");
    try (Connection admin = server.process().connectAsAdmin()) {
      Sql.run(admin, setting + "ON");
      try {
        Target target = connect("{}");
        assertThatThrownBy(() -> offer(target, write("a", 1, 0)))
            .hasCauseInstanceOf(SQLException.class);
        assertThatThrownBy(target.read(List.of("a"), false)::join)
            .hasCauseInstanceOf(SQLException.class);
        assertThat(target.check().join()).anyMatch(found -> found.getLevel() == Level.PROBLEM);
      } finally {
        Sql.run(admin, setting + "OFF");
      }
    }
  }

  @Test
  void aWrongPasswordOrAMissingRightFailsTheCallUntilItIsMended(@TempDir Path folder)
      throws Exception {
    String user = server.either("clerk", "clerk@'127.%'");
    server.executeAsAdmin(
        "CREATE USER " + user + server.either(" PASSWORD ", " IDENTIFIED BY ") + "'right-secret'",
        server.either("GRANT USAGE ON SCHEMA public TO ", "GRANT SELECT ON hospital.* TO ") + user);
    Path file = folder.resolve("password");
    Target target = connect(server.process().url("clerk"), "{password_file: '" + file + "'}");
    assertFails(target, "cannot be read");
    Files.writeString(file, "wrong-secret\n");
    assertFails(target, "clerk");
    Files.writeString(file, "right-secret\n");
    assertFails(target, "denied");
    offer(connect("{}"));
    assertFails(target, "denied");
    server.executeAsAdmin(
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts TO " + user,
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts_applied TO " + user,
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts%s TO %s"
            .formatted(server.either("", "_sync"), user));
    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
    assertThat(problemsOf(target)).isEmpty();
    server.executeAsAdmin("GRANT SELECT, INSERT, UPDATE ON fencepost_parts_given_up TO " + user);
    assertThat(target.check().join()).allMatch(found -> found.getLevel() == Level.GOOD);
  }

  @Test
  void commitsAreSyncedOrTheCheckSaysThatTheyAreNot() throws SQLException {
    String setting =
        server.either(
            "ALTER DATABASE hospital SET synchronous_commit = ",
            "SET GLOBAL innodb_flush_log_at_trx_commit = ");
    server.executeAsAdmin(setting + "0");
    try {
      server.execute("CREATE TABLE seen (setting text)");
      Target target =
          connect(
              "{statements: {write: \"INSERT INTO seen VALUES (current_setting('synchronous_commit'))\"}}");
      if (server == Server.POSTGRES) {
        offer(target, write("a", 1, 0));
        assertThat(server.query("SELECT setting FROM seen")).containsExactly("on");
      } else {
        assertThat(target.check().join())
            .anyMatch(found -> found.getDetail().contains("innodb_flush_log_at_trx_commit"));
      }
    } finally {
      server.executeAsAdmin(setting + server.either("DEFAULT", "1"));
    }
  }

  /** A write to that table sleeps while the gate is closed. A wait for a lock would time out. */
  private void addGate(String table) {
    addTrigger(
        table,
        server.either(
            "WHILE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 4711)"
                + " LOOP PERFORM pg_sleep(0.05); END LOOP",
            "WHILE IS_FREE_LOCK('gate') = 0 DO DO SLEEP(0.05); END WHILE"));
  }

  /** The gate opens when that session ends. */
  private Connection closeGate() throws SQLException {
    Connection keeper = server.process().connectAsAdmin();
    Sql.run(keeper, server.either("SELECT pg_advisory_lock(4711)", "DO GET_LOCK('gate', 60)"));
    return keeper;
  }

  private void awaitCourierAtGate() {
    String sleepers =
        server.either(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'",
            "SELECT 1 FROM information_schema.processlist WHERE state = 'User sleep'");
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> !server.query(sleepers).isEmpty());
  }

  private static boolean isAppliedUnlessLocked(Target target, Write write) {
    Answer answer = offer(target, write).get(0);
    if (answer.getVerdict() == Answer.Verdict.FAILED) {
      return false;
    }
    assertThat(answer).isEqualTo(answer(APPLIED, write.getToken()));
    return true;
  }

  private void freezeAt(Relay relay, String text, Write... writes) {
    Target node = connect(relay.url(), "{}");
    offer(node);
    relay.arm(Relay.Fault.STALL, text);
    node.apply(List.of(writes));
    relay.struck.join();
  }

  private static void assertFails(Target target, String words) {
    assertThatThrownBy(() -> offer(target, write("a", 1, 0)))
        .hasMessageContaining(words)
        .hasMessageNotContaining("secret");
    assertThat(target.check().join())
        .noneMatch(found -> found.getDetail().contains("secret"))
        .anyMatch(found -> found.getLevel() == Level.PROBLEM && found.getDetail().contains(words));
  }
}
