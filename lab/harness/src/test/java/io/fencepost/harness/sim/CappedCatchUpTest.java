package io.fencepost.harness.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Settings;
import io.fencepost.protocol.QueueControl;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CappedCatchUpTest {
  private static final String PHARMACY = "pharmacy";
  private static final int BACKLOG = 1_500;
  private static final int SECONDS = 8;

  private final Hospital hospital = new Hospital(Settings.DEFAULTS);

  @ParameterizedTest
  @CsvSource({"1, 20, false", "1, 20, true", "100, 20, true", "1, 150, false"})
  void theCapHoldsAndFreshUpdatesOvertake(int entities, int cap, boolean theyStayBusy) {
    hospital.addOneByPatch("fresh", PHARMACY).answer();
    hospital.pass(ofSeconds(1));
    control(QueueControl.newBuilder().setPaused(true));
    for (int i = 0; i < BACKLOG; i++) {
      hospital.addOneByPatch("busy/" + i % entities, PHARMACY);
      hospital.pass(ofMillis(1));
    }
    hospital.pass(ofSeconds(10));
    control(QueueControl.newBuilder().setPaused(false).setCatchUpCap(cap));

    int added = 0;
    for (int second = 1; second <= SECONDS; second++) {
      for (int i = 0; theyStayBusy && i < entities; i++, added++) {
        hospital.addOneByPatch("busy/" + i, PHARMACY);
      }
      hospital.addOneByPatch("fresh", PHARMACY);
      hospital.pass(ofSeconds(1));
      assertThat(hospital.isUpToDate(PHARMACY, "fresh")).as("in second %d", second).isTrue();
      assertThat(BACKLOG + added - hospital.queue(PHARMACY).getPending())
          .as("delivered by second %d", second)
          .isBetween(cap * (second - 1L) * 3 / 4, cap * (second + 1L));
    }

    control(QueueControl.newBuilder().setCatchUpCap(0));
    hospital.pass(ofSeconds(10));
    assertThat(hospital.queue(PHARMACY).getPending()).isZero();
  }

  private void control(QueueControl.Builder control) {
    hospital.group.control(hospital.group.nodes.get(0), control.setDatabase(PHARMACY));
  }
}
