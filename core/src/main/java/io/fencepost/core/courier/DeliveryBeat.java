package io.fencepost.core.courier;

import io.fencepost.core.base.Beat;

/**
 * When a database gets its next batch of fresh updates. They gather because each batch costs it a
 * sync, which matters less the larger the batch is. So a busy database gets them more often, as
 * long as it answers promptly. See journal/delivery-beat.md.
 */
final class DeliveryBeat {
  /** These divide the usual period, so shards that choose differently still meet on its beat. */
  private static final int[] BEATS_A_PERIOD = {10, 5, 2};

  private static final int LEAST_WRITES_A_BATCH = 80;

  /** So half of a courier's places for batches stay free. */
  private static final int MOST_BEATS_AN_ANSWER = 2;

  private static final int SMOOTHING = 8;

  private final Beat usual;
  private long latencyNanos;

  DeliveryBeat(int database, long usualPeriodNanos) {
    usual = Beat.ofDatabase(database, usualPeriodNanos);
  }

  void answeredAfter(long nanos) {
    latencyNanos += (nanos - latencyNanos) / SMOOTHING;
  }

  /** The rate is that of all the node's shards, whose batches go to the database as one. */
  Beat at(double writesPerSecond) {
    for (int beats : BEATS_A_PERIOD) {
      long periodNanos = usual.periodNanos() / beats;
      if (writesPerSecond * periodNanos / 1e9 >= io.fencepost.core.base.Knobs.busy
          && latencyNanos <= MOST_BEATS_AN_ANSWER * periodNanos) {
        return new Beat(periodNanos, usual.offsetNanos());
      }
    }
    return usual;
  }
}
