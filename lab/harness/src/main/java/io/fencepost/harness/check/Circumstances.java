package io.fencepost.harness.check;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What went on around a history. Times are those of {@link HistoryClock}.
 *
 * @param fromMicros before the first operation, the preload included
 * @param untilMicros when the wait for the queues to drain ended
 * @param drained whether the cluster then said that its queues were empty
 * @param skewMicros how far apart the recording processes' clocks may be; 0 for one process
 */
public record Circumstances(
    long fromMicros,
    long untilMicros,
    List<Outage> outages,
    List<StatusSample> samples,
    boolean drained,
    long skewMicros) {

  /** A time in which a database, or else some node, was disturbed on purpose. */
  public record Outage(@Nullable String database, long beganMicros, long endedMicros) {}

  /** What {@code /v1/status} said of each database, at a moment when every shard had a leader. */
  public record StatusSample(long askedMicros, long answeredMicros, Map<String, Lag> databases) {
    public long pending() {
      return databases.values().stream().mapToLong(Lag::pending).sum();
    }
  }

  /** One database's lag, as reported. */
  public record Lag(long pending, long oldestMillis) {}
}
