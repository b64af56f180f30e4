package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QuorumsTest {
  private static final List<String> OLD = List.of("a:1", "b:1", "c:1");
  private static final List<String> NEW = List.of("a:1", "b:1", "d:1");

  @Test
  void aLeaderThatIsLeavingBeginsNoReign() {
    assertThat(new Quorums("c:1", () -> NEW).beginTerm(2)).isFalse();
  }

  @Test
  void lateNewsDoesNotEndAChange() {
    Quorums quorums = new Quorums("a:1", () -> OLD);
    quorums.beginTerm(2);
    quorums.beginChange(2, OLD, NEW);
    quorums.beginTerm(2);
    quorums.endChange(1, OLD);
    assertThat(quorums.sets().each()).containsExactly(OLD, NEW);
  }
}
