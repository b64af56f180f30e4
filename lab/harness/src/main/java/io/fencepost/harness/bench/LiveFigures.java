package io.fencepost.harness.bench;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.traffic.StatusWatch;
import io.fencepost.harness.traffic.Tally;
import org.HdrHistogram.Histogram;

/** The words of the progress line. Each rate and wait covers the time since the last line. */
final class LiveFigures {
  private final Tally tally;
  private final StatusWatch status;
  private long lastMicros = nowMicros();

  LiveFigures(Tally tally, StatusWatch status) {
    this.tally = tally;
    this.status = status;
    tally.takeWaitsMicros();
  }

  String preload(int entities) {
    long done = tally.completed();
    return "%,d of %,d (%d%%), %s"
        .formatted(done, entities, 100 * done / entities, recent() + ", " + queued());
  }

  String traffic(long zeroMicros) {
    return "%d s, %s, %,d open, %,d failed, %s"
        .formatted(
            Math.floorDiv(nowMicros() - zeroMicros, 1_000_000),
            recent(),
            tally.outstanding(),
            tally.failed(),
            queued());
  }

  String queued() {
    return status
        .latest()
        .filter(sample -> sample.answeredMicros() > nowMicros() - 3 * StatusWatch.PERIOD_MICROS)
        .map(sample -> "%,d queued".formatted(sample.pending()))
        .orElse("no status");
  }

  private String recent() {
    Histogram waitsMicros = tally.takeWaitsMicros();
    long elapsedMicros = Math.max(1, nowMicros() - lastMicros);
    lastMicros += elapsedMicros;
    return "%,d/s, p99 %.1f ms"
        .formatted(
            waitsMicros.getTotalCount() * 1_000_000 / elapsedMicros,
            waitsMicros.getValueAtPercentile(99) / 1000.0);
  }
}
