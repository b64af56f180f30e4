package io.fencepost.harness.sim;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time, and the only source of chance. Everything happens as one of its events. */
final class World {
  static final long MILLISECOND = 1_000;
  static final long SECOND = 1_000_000;

  private record Event(long dueMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(dueMicros, other.dueMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  final Tally tally = new Tally();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long scheduled;
  private double lateness;

  World(long seed, @Nullable Consumer<String> trace) {
    random = new SplittableRandom(seed);
    this.trace = trace;
  }

  long nowMicros() {
    return nowMicros;
  }

  void after(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, scheduled++, action));
  }

  void runFor(long micros) {
    long endMicros = nowMicros + micros;
    while (!events.isEmpty() && events.element().dueMicros() <= endMicros) {
      Event event = events.remove();
      nowMicros = event.dueMicros();
      event.action().run();
    }
    nowMicros = endMicros;
  }

  /** The line is only put together if somebody reads the trace. */
  void tell(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%10.6f  %s", nowMicros / 1e6, line.get()));
    }
  }

  void saw(Sighting sighting) {
    tally.add(sighting);
  }

  /** How often a {@link #delay} is far longer than usual. */
  void setLateness(double probability) {
    lateness = probability;
  }

  long delay(long usualMicros) {
    long micros = between(1, 2 * usualMicros);
    if (chance(lateness)) {
      micros += between(0, chance(0.1) ? SECOND : 30 * MILLISECOND);
    }
    return micros;
  }

  boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Both ends included. */
  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  /** As likely to be tens as to be thousands. */
  long anyMagnitude(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
