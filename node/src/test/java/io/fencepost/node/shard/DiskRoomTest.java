package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
  private static final long GIB = 1L << 30;

  private final AtomicLong freeBytes = new AtomicLong(11 * GIB);
  private final DiskRoom room = new DiskRoom(20 * GIB, freeBytes::get);

  @Test
  void itIsShortBelowTheReserveAndUntilAQuarterMoreIsFree() {
    assertThat(room.isShort()).isFalse();
    freeBytes.set(GIB - 1);
    await().until(room::isShort);

    freeBytes.set(GIB + GIB / 5);
    await().during(Duration.ofMillis(300)).until(room::isShort);
    freeBytes.set(GIB + GIB / 4);
    await().until(() -> !room.isShort());
  }

  @Test
  void backlogsGetNoneOfTheReserve() {
    assertThat(room.bytesForBacklogs(0)).isEqualTo(4 * GIB);
    freeBytes.set(GIB / 2);
    assertThat(room.bytesForBacklogs(0)).isZero();
  }
}
