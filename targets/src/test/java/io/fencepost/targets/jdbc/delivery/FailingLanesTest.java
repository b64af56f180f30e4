package io.fencepost.targets.jdbc.delivery;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of a batch when one of its lanes does not get through. */
class FailingLanesTest {
  private static final List<Write> BATCH =
      IntStream.rangeClosed(1, 500)
          .mapToObj(
              n ->
                  Write.newBuilder()
                      .setEntity("p" + n)
                      .setToken(n)
                      .setCommittedUs(n)
                      .setValue(ByteString.copyFromUtf8("{}"))
                      .build())
          .toList();

  /** Otherwise its courier would take the token for one that it has never sent. */
  @Test
  void whatALaneMayHaveCommittedUnheardIsKnownToHaveBeenTried() {
    Answer unheard = Answer.newBuilder().setMessage("The connection was lost.").build();

    List<Answer> answers =
        deliver((writes, role) -> all(writes, role.lane().isPresent() ? unheard : verdict(STALE)));

    assertThat(answers).allMatch(it -> it.getVerdict() == STALE && it.getTriedBefore());
  }

  @Test
  void nothingTiedGoesWithoutALaneThatHasFailed() {
    AtomicInteger deliveries = new AtomicInteger();
    Answer tied = Answer.newBuilder().setWaits(true).build();

    List<Answer> answers =
        deliver(
            (writes, role) ->
                deliveries.incrementAndGet() == 1
                    ? failedFuture(new SQLException("The connection was lost."))
                    : completedFuture(
                        writes.stream()
                            .map(it -> it.getToken() % 2 == 0 ? tied : verdict(APPLIED))
                            .toList()));

    assertThat(deliveries).as("two lanes, and no ordered pass").hasValue(2);
    assertThat(answers).extracting(Answer::getVerdict).containsOnly(APPLIED, VERDICT_UNSPECIFIED);
  }

  private static List<Answer> deliver(Lanes.Deliverer deliverer) {
    Ties ties =
        new Ties(List.of(), List.of(), List.of(), List.of(), Optional.empty(), true, Map.of());
    TyingFields tying = new TyingFields(List.of(), false, Set.of("transfer"), true);
    return new Lanes(BATCH, 2, write -> false, deliverer).run(ties, Optional.of(tying)).join();
  }

  private static CompletableFuture<List<Answer>> all(List<Write> writes, Answer answer) {
    return completedFuture(Collections.nCopies(writes.size(), answer));
  }

  private static Answer verdict(Answer.Verdict verdict) {
    return Answer.newBuilder().setVerdict(verdict).build();
  }
}
