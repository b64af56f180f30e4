package io.fencepost.node.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  /** In the least heap that the manual allows, the couriers' budget is half of that quarter. */
  @Test
  void theSharesLeaveAQuarterOfTheHeap() {
    assertThat(Stream.of(HeapShare.values()).mapToLong(HeapShare::bytes).sum())
        .isLessThan(Runtime.getRuntime().maxMemory() / 4 * 3);
  }
}
