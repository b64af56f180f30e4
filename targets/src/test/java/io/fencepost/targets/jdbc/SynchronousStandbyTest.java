package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.postgres.PostgresAtomicity;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SynchronousStandbyTest extends OnEachServer {
  private static final String CANCEL_WAITS =
      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  SynchronousStandbyTest() {
    super(Server.POSTGRES);
  }

  /** The server calls such a commit a success, though a fail-over would lose it. */
  @Test
  void aCommitWhoseWaitForTheStandbyIsCancelledConfirmsNothing() throws SQLException {
    Target target = connect("{connections: 1}");
    offer(target, write("a", 1, 0));
    addTrigger("fencepost_parts", "SET LOCAL client_min_messages = error");
    server.requireStandby("absent");
    try {
      for (String offer : List.of("the write", "its repeat, which changes nothing")) {
        var call = target.apply(List.of(write("a", 2, 1)));
        await().atMost(Duration.ofMinutes(1)).until(() -> !server.query(CANCEL_WAITS).isEmpty());
        assertThatThrownBy(call::join, offer).hasMessageContaining("standby");
      }
    } finally {
      server.requireStandby("");
    }
    assertThat(verdicts(target, write("a", 2, 1))).containsExactly(STALE);
  }

  @Test
  void aRepeatWaitsForItAlsoAfterAReloadHasTurnedTheSyncOff() throws SQLException {
    offer(connect("{}"), write("a", 1, 0));
    server.requireStandby("absent");
    try {
      Target target = connect("{connections: 1}");
      target.read(List.of("a"), false).join();
      server.executeAsAdmin("ALTER SYSTEM SET synchronous_commit = off", "SELECT pg_reload_conf()");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> server.query("SHOW synchronous_commit").contains("off"));

      var call = target.apply(List.of(write("a", 1, 0)));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> call.isDone() || !server.query(CANCEL_WAITS).isEmpty());
      assertThatThrownBy(call::join).hasMessageContaining("standby");
    } finally {
      server.executeAsAdmin("ALTER SYSTEM RESET synchronous_commit");
      server.requireStandby("");
    }
  }

  /** A session heeds a reload between any two commands, so also just before its commit. */
  @Test
  void aReloadAfterTheLastCheckLeavesTheSyncOn() throws SQLException {
    try (Connection delivery = server.process().connect()) {
      delivery.setAutoCommit(false);
      new PostgresAtomicity(List.of()).requireBeforeCommit(delivery);

      server.executeAsAdmin(
          "ALTER SYSTEM SET synchronous_commit = off",
          "ALTER SYSTEM SET work_mem = '5MB'",
          "SELECT pg_reload_conf()");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Sql.text(delivery, "SHOW work_mem").equals("5MB"));

      assertThat(Sql.text(delivery, "SHOW synchronous_commit")).isEqualTo("on");
    } finally {
      server.executeAsAdmin("ALTER SYSTEM RESET synchronous_commit", "ALTER SYSTEM RESET work_mem");
      server.requireStandby("");
    }
  }
}
