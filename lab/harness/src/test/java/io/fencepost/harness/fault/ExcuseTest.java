package io.fencepost.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExcuseTest {
  private static final String REBUILDS = "WARN Shard 0 is damaged, and rebuilds from its peers.\n";
  private static final String BUG =
      "ERROR This node stops: Shard 1 cannot go on\njava.lang.IllegalStateException: a bug\n";
  private static final String DAMAGE = "ERROR This node stops: Shard 1 is damaged. Start it.\n";

  @Test
  void damageExcusesAHaltThatNamesDamage() {
    assertThat(Excuse.DAMAGE.covers(70, REBUILDS + DAMAGE)).isTrue();
    assertThat(Excuse.DAMAGE.covers(1, "fencepost node: Shard 0: It is damaged (...)\n")).isTrue();
  }

  @Test
  void damageExcusesNoOtherHalt() {
    assertThat(Excuse.DAMAGE.covers(70, REBUILDS + BUG)).isFalse();
    assertThat(Excuse.DAMAGE.covers(1, REBUILDS + "fencepost node: Cannot unpack\n")).isFalse();
    assertThat(Excuse.DAMAGE.covers(137, DAMAGE)).isFalse();
  }

  @Test
  void aPlannedCrashExcusesOnlyTheKill() {
    assertThat(Excuse.CRASH.covers(137, "")).isTrue();
    assertThat(Excuse.CRASH.covers(70, BUG)).isFalse();
    assertThat(Excuse.CRASH.covers(70, DAMAGE)).isFalse();
    assertThat(Excuse.CRASH.covers(1, "")).isFalse();
  }
}
