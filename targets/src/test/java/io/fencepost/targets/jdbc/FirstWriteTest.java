package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.UNADOPTED;
import static io.fencepost.targets.TargetConformance.first;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What can come between the look for a row and the first write of its entity. */
@ParameterizedClass
@EnumSource(Server.class)
class FirstWriteTest extends OnEachServer {
  private static final String MAPPED =
      "{columns: {table: beds, key_column: id, fields: {bed: ''}}}";

  FirstWriteTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute("CREATE TABLE beds (id int PRIMARY KEY, bed int)");
  }

  /** The fence is written just between the two, so its trigger stands in for the other writer. */
  @Test
  void aRowThatAppearsAfterTheLookIsNeitherReplacedNorDeleted() {
    Target target = connect(MAPPED);
    offer(target);
    addTrigger(
        "fencepost_fence",
        "IF NEW.applied IS NULL THEN INSERT INTO beds VALUES (NEW.token, 99); END IF");

    assertThat(verdicts(target, first(write("1", 1, 0, "5")))).doesNotContain(APPLIED);
    Answer deletion = offer(target, first(write("2", 2, 0, ""))).get(0);

    assertThat(deletion.getVerdict()).isEqualTo(Answer.Verdict.REJECTED);
    assertThat(deletion.getMessage()).contains("still had the row");
    assertThat(server.query("SELECT id FROM beds")).as("Rows after both rollbacks").isEmpty();
  }

  @Test
  void aRowThatARivalCourierMadeIsNotTakenForOneThatWasNeverAdopted() {
    List<Target> couriers = Stream.generate(() -> connect(MAPPED)).limit(4).toList();
    couriers.forEach(OnEachServer::offer);
    server.execute("INSERT INTO beds VALUES (0, 99)");

    for (int round = 0; round < 200; round++) {
      List<Write> batch =
          IntStream.of(0, 1 + round).mapToObj(id -> first(write("" + id, 1, 0))).toList();
      List<CompletableFuture<List<Answer>>> calls =
          couriers.stream().map(courier -> new Offers().deliver(courier, batch)).toList();
      for (CompletableFuture<List<Answer>> call : calls) {
        assertThat(call.join().get(0).getVerdict()).isEqualTo(UNADOPTED);
        assertThat(call.join().get(1).getVerdict()).isIn(APPLIED, STALE);
      }
    }
  }
}
