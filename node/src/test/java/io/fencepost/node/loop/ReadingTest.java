package io.fencepost.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingTest {
  private static final long MILLI = 1_000_000;

  private long nanos;
  private final Reading reading = new Reading(() -> nanos);
  private final List<Integer> handled = new ArrayList<>();
  private final List<Long> lateMillis = new ArrayList<>();
  private int arrived;

  @Test
  void aFloodIsHandledInShortTurnsAndInItsOrder() {
    turnWith(20);
    assertThat(handled).hasSize(8);
    turnWith(1);
    assertThat(handled).hasSize(16);
    assertThat(reading.isBehind()).isTrue();

    turnWith(0);

    assertThat(handled).isEqualTo(IntStream.range(0, 21).boxed().toList());
    assertThat(reading.isBehind()).isFalse();
  }

  @Test
  void readingGetsAsLongAsTheLastTurnsWorkTook() {
    turnWith(0);
    nanos += 30 * MILLI;
    turnWith(100);
    assertThat(handled).hasSize(30);
  }

  @Test
  void aTurnThatHasReadForLongerMayDoMoreUpToALimit() {
    turnWith(3);
    assertThat(reading.scale()).isEqualTo(4);
    turnWith(0);
    assertThat(reading.scale()).isEqualTo(1);
    turnWith(100);
    assertThat(reading.scale()).isEqualTo(Reading.MOST_SCALE);
  }

  @Test
  void sleepIsNoReading() {
    reading.begin();
    nanos += 100 * MILLI;
    assertThat(reading.hasTime()).isTrue();
    reading.end();
    assertThat(reading.scale()).isEqualTo(1);
  }

  @Test
  void postponedBytesKeepTheTimeAtWhichTheyWereRead() {
    turnWith(9);
    nanos += 5 * MILLI;
    turnWith(1);
    assertThat(lateMillis).endsWith(0L, 5L, 0L);
  }

  /** Each takes a millisecond. */
  private void turnWith(int reads) {
    reading.begin();
    for (int i = 0; i < reads; i++) {
      int number = arrived++;
      Runnable handling =
          () -> {
            handled.add(number);
            lateMillis.add(reading.lateNanos() / MILLI);
            nanos += MILLI;
          };
      if (reading.hasTime()) {
        handling.run();
      } else {
        reading.postpone(handling);
      }
    }
    reading.end();
  }
}
