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
import io.fencepost.targets.jdbc.ties.Foresight.Sight;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.SQLException;
import java.util.ArrayList;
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
  static final Ties ORDERED =
      new Ties(List.of(), List.of(), List.of(), List.of(), Optional.empty(), true, Map.of());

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

  /** The pass is run a second time, for what the lanes beside it have left. */
  @Test
  void whatAPassBesideTheLanesMayHaveCommittedUnheardIsKnownToHaveBeenTried() {
    AtomicInteger passes = new AtomicInteger();
    Answer locked = Answer.newBuilder().setVerdict(Answer.Verdict.FAILED).build();
    Lanes.Deliverer foreseeing =
        new Lanes.Deliverer() {
          @Override
          public CompletableFuture<List<Answer>> deliver(List<Write> writes, Lanes.Role role) {
            if (role.lane().isPresent()) {
              return all(writes, locked);
            }
            return passes.incrementAndGet() == 1
                ? failedFuture(new SQLException("The connection was lost."))
                : all(writes, verdict(STALE));
          }

          @Override
          public CompletableFuture<Sight> foresee(
              List<Write> writes, Ties ties, TyingFields tying) {
            return completedFuture(new Sight(Set.of("p1"), 0));
          }
        };

    List<Answer> answers = deliver(foreseeing);

    assertThat(passes).hasValue(2);
    assertThat(answers).allMatch(it -> it.getVerdict() == STALE && it.getTriedBefore());
  }

  @Test
  void admissionsThatAreSureToBeTiedAreLockedInNoLane() {
    TyingFields anyRow = new TyingFields(List.of(), true, Set.of(), true, List.of());
    List<Write> admissions =
        BATCH.stream().map(it -> it.toBuilder().setFirst(true).build()).toList();
    List<Lanes.Role> roles = new ArrayList<>();
    Lanes.Deliverer applying =
        (writes, role) -> {
          roles.add(role);
          return all(writes, verdict(APPLIED));
        };

    List<Answer> answers =
        new Lanes(admissions, 2, write -> false, applying).run(ORDERED, Optional.of(anyRow)).join();

    assertThat(roles).containsExactly(Lanes.Role.ALONE);
    assertThat(answers).hasSameSizeAs(admissions).allMatch(it -> it.getVerdict() == APPLIED);
  }

  private static List<Answer> deliver(Lanes.Deliverer deliverer) {
    TyingFields tying = new TyingFields(List.of(), false, Set.of("transfer"), true, List.of());
    return new Lanes(BATCH, 2, write -> false, deliverer).run(ORDERED, Optional.of(tying)).join();
  }

  private static CompletableFuture<List<Answer>> all(List<Write> writes, Answer answer) {
    return completedFuture(Collections.nCopies(writes.size(), answer));
  }

  private static Answer verdict(Answer.Verdict verdict) {
    return Answer.newBuilder().setVerdict(verdict).build();
  }
}
