package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.postgres.Postgres;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Only a known error of data rejects an update, and only if it comes again. */
class PassingErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "54000, multixact.c, GetNewMultiXactId, OUTAGE",
    "54000, varsup.c, GetNewTransactionId, OUTAGE",
    "54000, async.c, PreCommit_Notify, OUTAGE",
    "7Q000, new.c, OfALaterRelease, OUTAGE",
    "54000, nbtutils.c, _bt_check_third_page, REJECTION",
    "22003, int.c, int4pl, REJECTION",
    "7Q000, pl_exec.c, exec_stmt_raise, REJECTION",
    "53100, pl_exec.c, exec_stmt_raise, OUTAGE"
  })
  void postgresRejectsOnlyOverData(String state, String file, String routine, FailureKind kind) {
    String said = "SERROR\0C%s\0Mwords\0F%s\0R%s\0".formatted(state, file, routine);

    assertThat(new Postgres("", "").troubleOf(new PSQLException(new ServerErrorMessage(said))))
        .isEqualTo(kind);
  }

  @Test
  void mariaDbsOutdatedSnapshotIsAConflict() {
    assertThat(MariaDb.at("jdbc:mariadb://db/ward").troubleOf(new SQLException("", "HY000", 1020)))
        .isEqualTo(FailureKind.CONFLICT);
  }

  @Nested
  @ParameterizedClass
  @EnumSource(Server.class)
  class OnServers extends OnEachServer {
    OnServers(Server server) {
      super(server);
    }

    /** A sequence outlasts the rollback, and so counts the runs. */
    @Test
    void aRefusalCountsOnlyIfItComesAgain() {
      server.execute("CREATE TABLE t (id varchar(9))", "CREATE SEQUENCE runs");
      addTrigger(
          "t",
          "IF nextval(%s) = 1 OR NEW.id = 'bad' THEN %s; END IF"
              .formatted(
                  server.either("'runs'", "runs"),
                  server.either("RAISE 'It failed'", "SIGNAL SQLSTATE '45000'")));
      Target target = inserting();

      assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
      assertThat(verdicts(target, write("bad", 2, 0))).containsExactly(REJECTED);
    }

    @Test
    void aTableThatIsOutOfSerialNumbersIsAnOutage() {
      server.execute(
          server.either(
              "CREATE TABLE t (id varchar(9), n smallint GENERATED ALWAYS AS IDENTITY (START 32767))",
              "CREATE TABLE t (id varchar(9), n smallint AUTO_INCREMENT KEY) AUTO_INCREMENT = 32767"));
      Target target = inserting();
      assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);

      assertThatThrownBy(() -> offer(target, write("b", 2, 0)))
          .isInstanceOf(CompletionException.class);
    }

    private Target inserting() {
      return connect("{statements: {write: 'INSERT INTO t (id) VALUES (:entity)'}}");
    }
  }
}
