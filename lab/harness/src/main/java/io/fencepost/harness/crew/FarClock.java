package io.fencepost.harness.crew;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.ClockMap;
import io.fencepost.harness.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Follows another machine's clock, so that its times can be put in terms of this one's. Clocks
 * drift, so it keeps the quickest exchange of every few seconds, and interpolates between them.
 */
public final class FarClock {
  private static final long PERIOD_MICROS = 5_000_000;
  private static final int FIRST_EXCHANGES = 50;
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A period whose every exchange was this much slower than the quickest tells nothing. */
  private static final long MOST_DELAY_MICROS = 2_000;

  /** Asks the other machine for its time. */
  public interface Source {
    long micros() throws IOException;
  }

  private record Reading(long farMicros, long aheadMicros, long roundTripMicros) {}

  private final NavigableMap<Long, Reading> bestOfPeriod = new TreeMap<>();

  /** Until it has a reading, it stands for this machine's own clock. */
  public FarClock() {}

  /** Takes the first readings, and then goes on in the background until the source fails. */
  public CompletableFuture<Void> follow(Source source) throws IOException {
    for (int i = 0; i < FIRST_EXCHANGES; i++) {
      exchange(source);
    }
    return Background.call(
        () -> {
          while (true) {
            Polling.sleep(PAUSE);
            exchange(source);
          }
        });
  }

  /** Turns its times into ours, by what is known so far. */
  public ClockMap toNear() {
    List<Reading> readings = readings();
    return new ClockMap(
        readings.stream().mapToLong(Reading::farMicros).toArray(),
        readings.stream().mapToLong(Reading::aheadMicros).toArray());
  }

  /** How far it was ahead of ours at the latest reading. */
  public long aheadMicros() {
    List<Reading> readings = readings();
    return readings.isEmpty() ? 0 : readings.get(readings.size() - 1).aheadMicros();
  }

  /** How wrong {@link #toNear} may be: half a round trip, and the most that one period moved. */
  public long errorMicros() {
    List<Reading> readings = readings();
    long halfTrip = 0;
    long moved = 0;
    for (int i = 0; i < readings.size(); i++) {
      Reading reading = readings.get(i);
      halfTrip = Math.max(halfTrip, reading.roundTripMicros() / 2 + 1);
      long earlier = readings.get(Math.max(0, i - 1)).aheadMicros();
      moved = Math.max(moved, Math.abs(reading.aheadMicros() - earlier));
    }
    return halfTrip + moved;
  }

  synchronized void record(long askedMicros, long farMicros, long answeredMicros) {
    long tripMicros = answeredMicros - askedMicros;
    bestOfPeriod.merge(
        farMicros / PERIOD_MICROS,
        new Reading(farMicros, farMicros - askedMicros - tripMicros / 2, tripMicros),
        (kept, next) -> kept.roundTripMicros() <= next.roundTripMicros() ? kept : next);
  }

  private void exchange(Source source) throws IOException {
    long askedMicros = nowMicros();
    long farMicros = source.micros();
    record(askedMicros, farMicros, nowMicros());
  }

  private synchronized List<Reading> readings() {
    long quickest =
        bestOfPeriod.values().stream().mapToLong(Reading::roundTripMicros).min().orElse(0);
    return bestOfPeriod.values().stream()
        .filter(reading -> reading.roundTripMicros() <= quickest + MOST_DELAY_MICROS)
        .toList();
  }
}
