package io.fencepost.harness.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class FarClockTest {
  private static final long SECOND = 1_000_000;

  private final FarClock clock = new FarClock();

  @Test
  void aClockThatIsAnHourAheadAndDriftsIsFollowedWithinTheStatedError() {
    for (long near = 0; near < 1800 * SECOND; near += SECOND / 10) {
      boolean isCongested = near > 600 * SECOND && near < 612 * SECOND;
      long outMicros = isCongested ? 80_000 : 300;
      clock.record(near, far(near + outMicros), near + outMicros + 100);
    }

    LongUnaryOperator toNear = clock.toNear();
    assertThat(clock.errorMicros()).isLessThan(2_000);
    for (long near = 0; near < 1800 * SECOND; near += SECOND) {
      assertThat(toNear.applyAsLong(far(near))).isCloseTo(near, within(clock.errorMicros()));
    }
  }

  @Test
  void aHistoryArrivesInTheReceiversTime() throws IOException {
    clock.record(1_000, 501_100, 1_200);
    History sent = History.inMemory();
    sent.begin(new Operation.Call(7, Op.PATCH, Conduct.NORMAL, 3, 1, 502_000), 0, 502_010)
        .recordSent(502_020);
    ByteArrayOutputStream wire = new ByteArrayOutputStream();
    sent.send(new DataOutputStream(wire));

    List<Operation> received = new ArrayList<>();
    History.receive(
            new DataInputStream(new ByteArrayInputStream(wire.toByteArray())), clock.toNear())
        .forEach(received::add);

    assertThat(received)
        .singleElement()
        .extracting(
            Operation::id, Operation::dueMicros, Operation::sentMicros, Operation::endedMicros)
        .containsExactly(7L, 2_000L, 2_020L, 0L);
  }

  /** Gains 50 parts in a million. */
  private static long far(long near) {
    return 3600 * SECOND + near + near / 20_000;
  }
}
