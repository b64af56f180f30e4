package io.fencepost.harness.workload;

import java.util.SplittableRandom;

/**
 * Walks through the callers of a stream in the order that they first arrive: Poisson arrivals for a
 * rate, and all together at the start for writers and a burst. Whoever runs a share of the clients
 * walks all of them and skips the others', so the traffic is the same however it is shared out.
 */
public final class Arrivals {
  private final TrafficStream stream;
  private final int clients;
  private final SplittableRandom random;
  private long sequence = -1;
  private double dueSeconds;
  private int client;

  public Arrivals(Workload workload, int streamIndex) {
    this.stream = workload.traffic().get(streamIndex);
    this.clients = workload.clients();
    this.random = Seeds.ARRIVALS.random(workload.seed(), streamIndex);
    this.dueSeconds = stream.fromSeconds();
  }

  /** Moves to the next arrival, or returns false if there is none. */
  public boolean advance() {
    sequence++;
    if (stream.rate() > 0) {
      dueSeconds += random.nextExponential() / stream.rate();
      client = random.nextInt(clients);
      return dueSeconds < stream.untilSeconds();
    }
    client = (int) (sequence % clients);
    return sequence < stream.writers() + stream.burst();
  }

  public long sequence() {
    return sequence;
  }

  public double dueSeconds() {
    return dueSeconds;
  }

  public int client() {
    return client;
  }
}
