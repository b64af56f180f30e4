package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowProcedureTest extends OnEachServer {
  SlowProcedureTest() {
    super(Server.POSTGRES);
  }

  @Test
  void aBacklogLeavesAConnectionToLiveUpdates() {
    server.execute(
        "CREATE TABLE gate (open boolean)",
        "CREATE PROCEDURE take(who text) LANGUAGE plpgsql AS $$ BEGIN WHILE who <> 'live' AND NOT EXISTS (SELECT FROM gate) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$");
    Target target = connect("{connections: 3, statements: {write: 'CALL take(:entity)'}}");
    offer(target, write("live", 1, 0));
    List<CompletableFuture<List<Answer>>> backlog =
        IntStream.range(0, 5)
            .mapToObj(i -> write("old" + i, 1, 0).toBuilder().setCanWait(true).build())
            .map(write -> target.apply(List.of(write)))
            .toList();
    assertThat(verdicts(target, write("live", 2, 1))).containsExactly(APPLIED);
    assertThat(backlog).noneMatch(CompletableFuture::isDone);
    server.execute("INSERT INTO gate VALUES (true)");
    assertThat(backlog).allMatch(it -> it.join().get(0).getVerdict() == APPLIED);
  }

  @Test
  void aBatchThatCannotMeetItsDeadlineIsAnsweredInPartWhenOfferedAgain() {
    Target target =
        connect("{connections: 1, statements: {write: 'SELECT pg_sleep(0.02), :token::bigint'}}");
    List<Write> batch =
        IntStream.rangeClosed(1, 1_000).mapToObj(i -> write("a", i, i - 1)).toList();
    assertThatThrownBy(target.apply(batch)::join).hasCauseInstanceOf(SQLException.class);
    List<Answer> answers = target.apply(batch).join();
    long held = target.read(List.of("a"), false).join().get(0).getToken();
    assertThat(held).isPositive();
    assertThat(answers.subList(0, (int) held)).map(Answer::getVerdict).isSubsetOf(APPLIED, STALE);
    assertThat(answers.subList((int) held, 1_000)).containsOnly(Answer.getDefaultInstance());
  }
}
