package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** PostgreSQL sends the equal notifications of one transaction as one. */
class NotificationsTest extends OnEachServer {
  private static final int UPDATES = 12;

  NotificationsTest() {
    super(Server.POSTGRES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The trigger's condition | the event's | trusted | heard | transactions
          true          | false      |      | 12 | 12
          NEW.v % 6 = 0 | false      |      | 2  | 2
          false         | :token > 0 |      | 12 | 12
          NEW.v = 1     | false      |      | 1  | 1
          true          | false      | fire | 1  | 1
          """)
  void aListenerHearsOfEachUpdateUnlessItsCodeIsTrusted(
      String inTrigger, String inEvent, String trusted, int heard, int transactions)
      throws SQLException {
    server.execute("CREATE TABLE t (id text PRIMARY KEY, v int)");
    addTrigger("t", "IF %s THEN PERFORM pg_notify('ward', 'x'); END IF".formatted(inTrigger));
    Target target =
        connect(
            """
            {independent_entities: true, trusted_code: [%s], columns: {table: t, key_column: id, fields: {v: v}},
             events: {charge: "SELECT pg_notify('ward', 'x') WHERE %s"}}"""
                .formatted(trusted == null ? "" : trusted, inEvent));
    List<Write> batch =
        IntStream.range(0, UPDATES)
            .mapToObj(n -> withPart("p" + n, n + 1, 0, "{\"v\":%d}".formatted(n), charge(1)))
            .toList();

    try (Connection listener = server.process().connect()) {
      Sql.run(listener, "LISTEN ward");
      for (int done = 0; done < UPDATES; ) {
        List<Answer> answers = target.apply(batch.subList(done, UPDATES)).join();
        assertThat(answers).extracting(Answer::getVerdict).containsOnly(APPLIED);
        done += answers.size();
      }
      // A session gets its own notification behind all earlier ones, before its statement ends.
      Sql.run(listener, "NOTIFY ward, 'end'");

      assertThat(listener.unwrap(PGConnection.class).getNotifications())
          .extracting(PGNotification::getParameter)
          .filteredOn("x"::equals)
          .hasSize(heard);
    }
    assertThat(server.query("SELECT DISTINCT xmin::text FROM t")).hasSize(transactions);
  }
}
