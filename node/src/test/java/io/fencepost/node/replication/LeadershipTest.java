package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.replication.Leadership.Spell;
import org.junit.jupiter.api.Test;

class LeadershipTest {
  private final Values listener = new Values();
  private final Leadership leadership = new Leadership(listener);

  @Test
  void aBurstOfFailuresEndsOneSpellOnly() {
    leadership.elected(3);
    Spell first = requireNonNull(leadership.spellIn(3));
    leadership.callFailed(first);
    assertThat(listener.term).isZero();
    leadership.resume(3);
    leadership.callFailed(first);
    assertThat(listener.term).isEqualTo(3);
  }

  @Test
  void aDeposedLeaderDoesNotResume() {
    leadership.elected(3);
    leadership.callFailed(requireNonNull(leadership.spellIn(3)));
    leadership.deposed();
    leadership.resume(3);
    assertThat(listener.term).isZero();
  }

  @Test
  void aNewTermDoesNotBeginBeforeEarlierEntriesArePassed() {
    leadership.elected(3);
    leadership.callFailed(requireNonNull(leadership.spellIn(3)));
    leadership.resume(5);
    assertThat(listener.term).isZero();
    assertThat(leadership.spellIn(5)).isNull();
  }
}
