package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the department writes between a repair's look and its write stays as it is. */
@ParameterizedClass
@EnumSource(Server.class)
class SeenRowTest extends OnEachServer {
  enum Way {
    READY_MADE,
    MAPPED,
    OWN_STATEMENTS
  }

  /** In its SQL, the first parameter is the table and the second the entity. */
  private record Correction(boolean findsRow, String sql, String leaves) {}

  private static final List<Correction> CORRECTIONS =
      List.of(
          new Correction(true, "UPDATE %s SET value = '7' WHERE entity = '%s'", "7"),
          new Correction(true, "DELETE FROM %s WHERE entity = '%s'", ""),
          new Correction(
              false, "INSERT INTO %s (entity, token, value) VALUES ('%s', 0, '7')", "7"));

  SeenRowTest(Server server) {
    super(server);
  }

  @ParameterizedTest
  @EnumSource
  void noRepairUndoesACorrectionWhetherThatIsCommittedOrStillOpen(Way way) throws SQLException {
    Target target = connect(way);
    String table = way == Way.READY_MADE ? "fencepost_parts" : "things";
    int entities = 0;
    for (Correction correction : CORRECTIONS) {
      for (Write shape : List.of(restore("9"), restore(""), write("", 5, 0, "9"))) {
        for (boolean isOpen : List.of(false, true)) {
          String entity = "e" + entities++;
          if (correction.findsRow()) {
            offer(target, write(entity, 1, 0, "1"));
          }
          Write repair = forRowAsItIs(target, entity, shape);

          Answer answer = beside(correction.sql().formatted(table, entity), isOpen, target, repair);

          // PostgreSQL lets an upsert follow a deletion that it waited for. That replaces no value.
          boolean mayInsert =
              isOpen
                  && correction.leaves().isEmpty()
                  && way == Way.OWN_STATEMENTS
                  && server == Server.POSTGRES;
          assertThat(valueOf(target, entity))
              .as("The row after %s, open: %s, and %s", correction, isOpen, repair)
              .isIn(mayInsert ? List.of("", "9") : List.of(correction.leaves()));
          if (!isOpen && !correction.leaves().isEmpty() && shape.getKind() == Write.Kind.RESTORE) {
            assertThat(answer.getVerdict()).isEqualTo(ROW_CHANGED);
            assertThat(verdicts(target, forRowAsItIs(target, entity, shape)))
                .containsExactly(APPLIED);
            assertThat(valueOf(target, entity)).isEqualTo(shape.getValue().toStringUtf8());
          }
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void severalShardsFillAnEmptyDatabaseAtOnce(Way way) {
    Target target = connect(way);
    Write absent = forRowAsItIs(target, "none", restore("9"));

    List<CompletableFuture<List<Answer>>> calls =
        IntStream.range(0, 4)
            .mapToObj(
                shard ->
                    IntStream.range(0, 200)
                        .mapToObj(i -> absent.toBuilder().setEntity(i + "/" + shard).build())
                        .toList())
            .map(target::apply)
            .toList();

    assertThat(calls.stream().flatMap(it -> it.join().stream()).map(Answer::getVerdict))
        .contains(APPLIED)
        .isSubsetOf(APPLIED, Answer.Verdict.VERDICT_UNSPECIFIED);
  }

  /** An open transaction commits once the repair has had the time to meet its lock. */
  private Answer beside(String sql, boolean isOpen, Target target, Write repair)
      throws SQLException {
    try (Connection department = server.process().connect()) {
      department.setAutoCommit(!isOpen);
      Sql.run(department, sql);
      CompletableFuture<List<Answer>> call = target.apply(List.of(repair));
      if (isOpen) {
        call.copy().completeOnTimeout(List.of(), 100, MILLISECONDS).join();
        department.commit();
      }
      return call.join().get(0);
    }
  }

  private Target connect(Way way) {
    server.execute("CREATE TABLE things (entity varchar(20) PRIMARY KEY, token int, value int)");
    String upsert =
        "INSERT INTO things (entity, value) VALUES (:entity, :value) %s value = :value"
            .formatted(
                server.either("ON CONFLICT (entity) DO UPDATE SET", "ON DUPLICATE KEY UPDATE"));
    Target target =
        connect(
            switch (way) {
              case READY_MADE -> "{}";
              case MAPPED -> "{columns: {table: things, key_column: entity, fields: {value: ''}}}";
              case OWN_STATEMENTS ->
                  """
                  {statements: {write: '%s', restore: '%<s',
                    delete: 'DELETE FROM things WHERE entity = :entity',
                    read: 'SELECT value FROM things WHERE entity = :entity',
                    keys: 'SELECT entity FROM things WHERE entity > :after ORDER BY entity'}}
                  """
                      .formatted(upsert);
            });
    offer(target);
    return target;
  }

  private static Write restore(String value) {
    return write("", 5, 0, value).toBuilder()
        .setKind(Write.Kind.RESTORE)
        .setMayBeHeld(true)
        .build();
  }

  private static Write forRowAsItIs(Target target, String entity, Write shape) {
    var seen = SeenRows.of(target.read(List.of(entity), true).join().get(0));
    return shape.toBuilder().setEntity(entity).setPrevious(seen.getToken()).setSeen(seen).build();
  }

  private static String valueOf(Target target, String entity) {
    return target.read(List.of(entity), true).join().get(0).getValue().toStringUtf8();
  }
}
