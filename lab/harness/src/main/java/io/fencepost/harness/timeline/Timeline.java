package io.fencepost.harness.timeline;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time, and the only source of chance. Everything happens as one of its events. */
public abstract class Timeline {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;

  private record Event(long dueMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(dueMicros, other.dueMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long scheduled;
  private double lateness;

  protected Timeline(long seed, @Nullable Consumer<String> trace) {
    random = new SplittableRandom(seed);
    this.trace = trace;
  }

  public long nowMicros() {
    return nowMicros;
  }

  public void after(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, scheduled++, action));
  }

  public void runFor(long micros) {
    long endMicros = nowMicros + micros;
    while (!events.isEmpty() && events.element().dueMicros() <= endMicros) {
      Event event = events.remove();
      nowMicros = event.dueMicros();
      event.action().run();
    }
    nowMicros = endMicros;
  }

  /** The line is only put together if somebody reads the trace. */
  public void tell(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%10.6f  %s", nowMicros / 1e6, line.get()));
    }
  }

  /** Counts something that the run has reached. */
  public abstract void saw(Enum<?> sighting);

  public long anyLong() {
    return random.nextLong();
  }

  /** How often a {@link #delay} is far longer than usual. */
  public void setLateness(double probability) {
    lateness = probability;
  }

  public long delay(long usualMicros) {
    long micros = between(1, 2 * usualMicros);
    if (chance(lateness)) {
      micros += between(0, chance(0.1) ? SECOND : 30 * MILLISECOND);
    }
    return micros;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Both ends included. */
  public long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  /** As likely to be tens as to be thousands. */
  public long anyMagnitude(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
