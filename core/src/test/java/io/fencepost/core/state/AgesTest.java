package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class AgesTest {
  @Test
  void aBacklogOfTenHoursTakesBoundedMemoryAndNeverLooksYoungerThanItIs() {
    int seconds = 36_000;
    Ages ages = new Ages(Map.of());
    for (long second = 0; second < seconds; second++) {
      ages.add(second * 1_000);
    }
    assertThat(ages.image()).hasSizeLessThan(10_000);

    for (long second = 0; second < seconds; second++) {
      long ageMillis = (seconds - second) * 1_000;
      assertThat(ages.oldestMillis().orElseThrow())
          .isBetween(second * 1_000 - ageMillis / 50, second * 1_000);
      ages.remove(second * 1_000);
    }
    assertThat(ages.oldestMillis()).isEmpty();
  }
}
