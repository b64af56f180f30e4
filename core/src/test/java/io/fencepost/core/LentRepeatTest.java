package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The next merger may run on another node than the one that remembers an unanswered commit. */
class LentRepeatTest {
  @Test
  void aLentUpdateMayBeARepeatOnceItsCommitWasUnansweredAndNotForAMereOutage() {
    Wards wards = new Wards(1, 3, 0);
    wards.move("x", BED + 1);
    wards.awaitAllDelivered(30_000);

    wards.table.down = true;
    wards.move("x", BED + 2);
    wards.world.pass(5_000);
    assertThat(wards.table.repeated).isEmpty();

    wards.world.commitsAreUnanswered = true;
    wards.world.pass(5_000);
    assertThat(wards.table.repeated).containsExactly("x");
  }
}
