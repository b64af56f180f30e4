package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.session.Sql;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure that is about one update is pinned on that update, whatever kind it is. */
@ParameterizedClass
@EnumSource(Server.class)
class StuckUpdateTest extends OnEachServer {
  private static final String BEDS = "{columns: {table: beds, key_column: id, fields: {bed: ''}}}";

  StuckUpdateTest(Server server) {
    super(server);
  }

  @Test
  void anUncheckedExceptionOrErrorRejectsOnlyItsOwnUpdateAndQuotesNoData() {
    Target target =
        connectThrough(
            arguments -> {
              if (arguments.contains("thrower")) {
                throw new ClassCastException("private");
              } else if (arguments.contains("bottomless")) {
                throw new StackOverflowError("private");
              }
            });
    List<Answer> answers =
        offer(
            target,
            write("a", 1, 0),
            write("a", 2, 1, "\"thrower\""),
            write("a", 3, 2),
            write("b", 1, 0),
            write("c", 1, 0, "\"bottomless\""));
    assertThat(answers)
        .noneMatch(answer -> answer.getMessage().contains("private"))
        .extracting(Answer::getVerdict)
        .containsExactly(APPLIED, REJECTED, GAP, APPLIED, REJECTED);
    assertThat(answers.get(1).getMessage()).contains("ClassCastException");
    assertThat(server.query("SELECT token FROM fencepost_parts")).containsExactly("1", "1");
  }

  @Test
  void anUncheckedExceptionThatDoesNotComeAgainIsNoRejection() {
    AtomicInteger faults = new AtomicInteger(1);
    Target target =
        connectThrough(
            arguments -> {
              if (arguments.contains("flaky") && faults.getAndDecrement() > 0) {
                throw new IllegalStateException();
              }
            });
    assertThat(verdicts(target, write("flaky", 1, 0))).containsExactly(APPLIED);
  }

  @Test
  void aRowThatCannotBeReadKeepsNoOtherFromBeingRead() {
    offer(connect("{}"), write("a", 1, 0, "1"), write("bottomless", 2, 0), write("c", 3, 0, "3"));
    Target target =
        connectThrough(
            arguments -> {
              if (arguments.matches(".*(bottomless.*|, 10, )true]")) {
                throw new StackOverflowError();
              }
            });
    List<HeldRow> rows = target.read(List.of("a", "bottomless", "c"), true).join();
    assertThat(rows)
        .map(row -> row.getToken() + " " + row.getValue().toStringUtf8())
        .containsExactly("1 1", "2 (unreadable)", "3 3");
    assertThat(target.page("", 10, true).join()).isEqualTo(rows);
  }

  /** If each cost a time-out, no call would get through them. */
  @ParameterizedTest
  @ValueSource(
      strings = {BEDS, "{statements: {write: 'UPDATE beds SET bed = :value WHERE id = :entity'}}"})
  void aHundredLockedRowsAreFoundAndGoThroughOnceTheyAreFree(String options) throws SQLException {
    server.execute("CREATE TABLE beds (id int PRIMARY KEY, bed int)");
    if (!options.equals(BEDS)) {
      server.execute(
          "INSERT INTO beds (id) SELECT * FROM "
              + server.either("generate_series(0, 299)", "seq_0_to_299"));
    }
    Target target = connect(options);
    offer(target, IntStream.range(0, 300).mapToObj(id -> bed(id, 1)).toArray(Write[]::new));
    List<Write> pending = new ArrayList<>();
    IntStream.range(0, 300).forEach(id -> pending.addAll(List.of(bed(id, 2), bed(id, 3))));
    List<Write> failed = new ArrayList<>();
    try (Connection clerk = server.process().connectAsAdmin()) {
      clerk.setAutoCommit(false);
      for (int id = 0; id < 300; id += 3) {
        Sql.run(clerk, "UPDATE beds SET bed = 0 WHERE id = " + id);
      }
      failed.addAll(offerAndSetAside(target, pending));
      assertThat(failed).as("found by the first call").isNotEmpty();
      for (int call = 1; call < 8 && !pending.isEmpty(); call++) {
        failed.addAll(offerAndSetAside(target, pending));
      }
    }
    assertThat(pending).isEmpty();
    assertThat(failed)
        .containsAll(IntStream.range(0, 100).mapToObj(i -> bed(3 * i, 2)).toList())
        .hasSizeLessThan(110);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !verdicts(target, failed.toArray(Write[]::new)).contains(FAILED));
    assertThat(server.query("SELECT id FROM beds WHERE bed < 2")).isEmpty();
  }

  @Test
  void aLockedTableIsAnOutage() throws SQLException {
    server.execute("CREATE TABLE beds (id int PRIMARY KEY, bed int)");
    Target target = connect(BEDS);
    offer(target, bed(1, 1));
    try (Connection clerk = server.process().connectAsAdmin()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, server.either("LOCK TABLE beds", "LOCK TABLES beds WRITE"));
      assertThatThrownBy(() -> offer(target, bed(1, 2), bed(2, 1)))
          .hasCauseInstanceOf(SQLException.class);
    }
  }

  @Test
  void aTablesWaitIsToldFromTwoRowsWaitsThoughTheServersClockRunsFast() throws SQLException {
    if (server == Server.MARIADB) {
      MariaDb dialect = MariaDb.at(server.process().url());
      try (Connection connection = server.process().connect()) {
        assertThat(dialect.isTableLocked(connection, new SQLException(), 2_900_000_000L))
            .as("a wait for a table that ends early")
            .isTrue();
        assertThat(dialect.isTableLocked(connection, new SQLException(), 2_100_000_000L)).isFalse();
      }
    }
  }

  /** MariaDB has none. */
  @Test
  void aRowPolicysRefusalIsARejection() {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE TABLE beds (id int PRIMARY KEY, bed int)",
          "ALTER TABLE beds ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
          "CREATE POLICY ward ON beds USING (true) WITH CHECK (id <> 2)");
      assertThat(verdicts(connect(BEDS), bed(1, 1), bed(2, 1), bed(3, 1)))
          .containsExactly(APPLIED, REJECTED, APPLIED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deadlock", "full disk", "kill"})
  void whatATriggerDoesToOneValueIsPinnedOnThatWrite(String fault) {
    Target target = connect("{}");
    offer(target);
    String action =
        switch (fault) {
          case "deadlock" -> server.either("RAISE deadlock_detected", "SIGNAL SQLSTATE '40001'");
          case "full disk" ->
              server.either("RAISE disk_full", "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1114");
          default ->
              server.either(
                  "PERFORM pg_terminate_backend(pg_backend_pid())", "KILL CONNECTION_ID()");
        };
    addTrigger("fencepost_parts", "IF NEW.token = 2 THEN " + action + "; END IF");
    assertOnlyTheSecondWriteFails(target);
  }

  /** Each try lasts until the call's deadline, so one server has to do. */
  @Test
  void aTriggerThatSleepsForEverIsPinnedOnItsWrite() {
    if (server == Server.POSTGRES) {
      Target target = connect("{}");
      offer(target);
      addTrigger("fencepost_parts", "IF NEW.token = 2 THEN PERFORM pg_sleep(60); END IF");
      offer(target, write("bad", 1, 0));
      assertThat(offerBesideOthers(target, new ArrayList<>(List.of(write("bad", 2, 1)))))
          .containsExactly(write("bad", 2, 1));
    }
  }

  @Test
  void whatFailsEveryWriteIsPinnedOnNone() {
    Target target = connect("{}");
    offer(target);
    addTrigger(
        "fencepost_parts",
        server.either("RAISE disk_full", "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1114"));
    for (int call = 0; call < 6; call++) {
      assertThatThrownBy(() -> offer(target, write("a", 1, 0), write("b", 1, 0)))
          .hasCauseInstanceOf(SQLException.class);
    }
  }

  private void assertOnlyTheSecondWriteFails(Target target) {
    List<Write> pending =
        new ArrayList<>(
            List.of(write("bad", 1, 0), write("bad", 2, 1), write("bad", 3, 2), write("a", 1, 0)));
    assertThat(offerBesideOthers(target, pending)).containsExactly(write("bad", 2, 1));
    assertThat(server.query("SELECT token FROM fencepost_parts WHERE entity IN ('a', 'bad')"))
        .containsExactly("1", "1");
  }

  /** Offers them until each has a verdict, while other entities are written now and then. */
  private static List<Write> offerBesideOthers(Target target, List<Write> pending) {
    List<Write> failed = new ArrayList<>();
    AtomicInteger others = new AtomicInteger();
    await()
        .atMost(Duration.ofSeconds(100))
        .until(
            () -> {
              offer(target, write("other" + others.incrementAndGet(), 1, 0));
              failed.addAll(offerAndSetAside(target, pending));
              return pending.isEmpty();
            });
    return failed;
  }

  /**
   * One call, as a courier makes it. Leaves pending what is still to do, and returns what failed.
   */
  private static List<Write> offerAndSetAside(Target target, List<Write> pending) {
    List<Write> batch = List.copyOf(pending);
    List<Answer> answers = target.apply(batch).exceptionally(outage -> List.of()).join();
    List<Write> failed = new ArrayList<>();
    for (int i = 0; i < answers.size(); i++) {
      Write write = batch.get(i);
      Verdict verdict = answers.get(i).getVerdict();
      assertThat(verdict).isNotIn(REJECTED, GAP);
      if (verdict == FAILED) {
        failed.add(write);
        pending.removeIf(it -> it.getEntity().equals(write.getEntity()));
      } else if (verdict != VERDICT_UNSPECIFIED) {
        pending.remove(write);
      }
    }
    return failed;
  }

  /** The ready-made table, but whatever is asked of its way of writing first passes the fault. */
  private Target connectThrough(Consumer<String> fault) {
    return closeLater(
        new JdbcTarget(
            Server.database(server.process().url(), "{}"),
            () -> Usage.NEW,
            strategy ->
                Reflection.newProxy(
                    WriteStrategy.class,
                    (proxy, method, arguments) -> {
                      fault.accept(Arrays.toString(arguments));
                      try {
                        return method.invoke(strategy, arguments);
                      } catch (InvocationTargetException thrown) {
                        throw thrown.getCause();
                      }
                    })));
  }

  private static Write bed(int id, long token) {
    return write(Integer.toString(id), token, token - 1, Long.toString(token));
  }
}
