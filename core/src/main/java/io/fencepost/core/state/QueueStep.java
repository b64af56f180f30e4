package io.fencepost.core.state;

import java.util.Comparator;

/** A {@link QueueEntry} without its content. */
public record QueueStep(String entity, long token, long timeMillis, long wallMicros, int bytes) {
  /** A queue's own time never goes back. The commit clock tells apart what shares a millisecond. */
  public static final Comparator<QueueStep> OLDEST_FIRST =
      Comparator.comparingLong(QueueStep::timeMillis)
          .thenComparingLong(QueueStep::wallMicros)
          .thenComparingLong(QueueStep::token);

  public static QueueStep of(QueueEntry entry) {
    return new QueueStep(
        entry.entity(), entry.token(), entry.timeMillis(), entry.wallMicros(), entry.bytes());
  }
}
