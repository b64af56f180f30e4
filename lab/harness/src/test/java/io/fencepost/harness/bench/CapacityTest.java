package io.fencepost.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.workload.Workload;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void theTrialsGoOnWhileTheClusterWarmsUpAndCarryNoFault() throws Exception {
    Workload workload = Workload.read(Path.of("../../workloads/stress-cut.json"));
    Iterator<Long> rates = List.of(7_000L, 7_100L, 11_000L, 11_200L, 10_000L, 99_000L).iterator();

    long capacity =
        Capacity.settle(
            workload,
            trial -> {
              assertThat(trial.faults()).isEmpty();
              return rates.next();
            });

    assertThat(capacity).isEqualTo(11_200);
    assertThat(workload.atCapacity(capacity).traffic().get(0).rate()).isEqualTo(0.7 * 11_200);
  }
}
