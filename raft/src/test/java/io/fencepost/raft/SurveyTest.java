package io.fencepost.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Message.Answer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The rules for logs that nobody could elect, which take many faults in a row to matter. */
class SurveyTest {
  private static final NodeId A = new NodeId("A");
  private static final NodeId B = new NodeId("B");
  private static final NodeId C = new NodeId("C");
  private static final NodeId LEARNER = new NodeId("D");
  private static final Position SETTLED = new Position(2, 5);
  private static final Position LATER = new Position(2, 9);
  private static final Configuration MEMBERS =
      new Configuration(SETTLED, Members.of(Set.of(A, B, C), Set.of(), Set.of(LEARNER), Set.of()));

  private final Map<NodeId, Answer> answers =
      new HashMap<>(
          Map.of(
              A, answer(SETTLED, Position.NONE, null, false),
              B, answer(SETTLED, Position.NONE, null, false),
              C, answer(SETTLED, Position.NONE, null, false),
              LEARNER, answer(LATER, Position.NONE, null, true)));

  @Test
  void anIdleLogIsLeftOutOnlyIfItWasIdleBeforeTheRound() {
    assertThat(new Survey(answers, Set.of(), Set.of()).best()).isEqualTo(LATER);
    assertThat(new Survey(answers, Set.of(LEARNER), Set.of()).best()).isEqualTo(SETTLED);
  }

  @Test
  void aLogThatIsLeftOutEndsNoDoubt() {
    answers.put(A, answer(SETTLED, null, null, false));
    answers.put(B, answer(Position.NONE, LATER, new ReplicaState.Loss(LATER), false));

    assertThat(new Survey(answers, Set.of(), Set.of()).lostBesideDoubted()).isEmpty();
    assertThat(new Survey(answers, Set.of(LEARNER), Set.of()).lostBesideDoubted())
        .containsExactly(B);
  }

  @Test
  void aSettledEntryIsInTheFloorThoughNoAnswersLogHoldsIt() {
    answers.replaceAll((node, answer) -> answer(new Position(2, 4), Position.NONE, null, false));

    assertThat(new Survey(answers, Set.of(), Set.of()).best()).isEqualTo(SETTLED);
  }

  @Test
  void onlyAMajorityThatWasNotMerelyReopenedRestsOnItsDisks() {
    Answer reopened =
        new Answer(
            0, 2, SETTLED, SETTLED, MEMBERS, List.of(), null, null, false, true, ByteString.EMPTY);
    answers.put(A, answer(SETTLED, null, null, false));
    answers.put(B, reopened);
    assertThat(new Survey(answers, Set.of(), Set.of()).needsMarks()).isTrue();
    assertThat(new Survey(answers, Set.of(), Set.of()).doubt().restsOnDisks()).isFalse();

    answers.put(C, answer(SETTLED, null, null, false));
    assertThat(new Survey(answers, Set.of(), Set.of()).doubt().restsOnDisks()).isTrue();
  }

  private static Answer answer(
      Position last, @Nullable Position floor, ReplicaState.@Nullable Loss loss, boolean idle) {
    return new Answer(
        0, 2, last, SETTLED, MEMBERS, List.of(), floor, loss, idle, false, ByteString.EMPTY);
  }
}
