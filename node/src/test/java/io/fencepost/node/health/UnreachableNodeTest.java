package io.fencepost.node.health;

import static io.fencepost.node.health.Participation.UNREACHABLE_JUDGEMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node a of three, whose own calls work, and what b and c tell it. */
class UnreachableNodeTest {
  private static final int GROUP = 7;
  private static final NodeHealth A = reaching("b", "c");
  private static final NodeHealth B = reaching("c");
  private static final NodeHealth C = reaching("b");

  private final Participation replica = new Participation(GROUP, new FailureLatch());

  @Test
  void itStandsAsideUntilItIsReachedAgain() {
    hear(UNREACHABLE_JUDGEMENTS, B, C);
    assertThat(replica.standsAside()).as("a node that nobody can call stands aside").isTrue();

    hear(1, reaching("a", "c"), C);
    assertThat(replica.standsAside()).isFalse();
  }

  @Test
  void itStaysWhileTheOthersAreOnlyFindingItAgain() {
    hear(UNREACHABLE_JUDGEMENTS - 1, B, C);
    hear(1, B, reaching("a", "b"));
    hear(UNREACHABLE_JUDGEMENTS - 1, B, C);
    assertThat(replica.standsAside()).isFalse();
  }

  @Test
  void itStaysIfTheOthersCannotDoWithoutIt() {
    for (NodeHealth b :
        List.of(
            reaching(), // It is cut off too, or is of an earlier version.
            B.toBuilder().addBehind(GROUP).build(),
            B.toBuilder().addAside(GROUP).build(),
            B.toBuilder().setDiskFailed(true).build())) {
      hear(UNREACHABLE_JUDGEMENTS, b, C);
      assertThat(replica.standsAside()).as("left a group with %s", b).isFalse();
    }
  }

  @Test
  void itReturnsWhenAnotherFallsSilentAndNotWhenOneLags() {
    hear(UNREACHABLE_JUDGEMENTS, B, C);
    hear(1, B.toBuilder().addBehind(GROUP).build(), C);
    assertThat(replica.standsAside()).isTrue();

    judge(Map.of("a", A, "b", B));
    assertThat(replica.standsAside()).isFalse();
  }

  private void hear(int times, NodeHealth b, NodeHealth c) {
    for (int i = 0; i < times; i++) {
      judge(Map.of("a", A, "b", b, "c", c));
    }
  }

  private void judge(Map<String, NodeHealth> heard) {
    replica.judge(
        new Verdicts("a", heard, Set.of()),
        List.of("a", "b", "c"),
        /* lacksRoomForCopy= */ false,
        new Room(1, 0, false));
  }

  private static NodeHealth reaching(String... nodes) {
    return NodeHealth.newBuilder().addAllReaches(List.of(nodes)).build();
  }
}
