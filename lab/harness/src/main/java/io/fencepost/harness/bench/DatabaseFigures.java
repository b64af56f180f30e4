package io.fencepost.harness.bench;

import io.fencepost.harness.bench.Lags.CatchUp;
import io.fencepost.harness.check.Backlog;
import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.Circumstances.StatusSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sums up one database's lag, from the times at which it applied each write. */
final class DatabaseFigures {
  /** A database has caught up once it is no more updates behind than arrive in this time. */
  private static final long CAUGHT_UP_MICROS = 300_000;

  private final String name;
  private final Recording recording;
  private final Backlog backlog;
  private final List<CatchUp> catchUps = new ArrayList<>();

  DatabaseFigures(String name, Recording recording, Backlog backlog) {
    this.name = name;
    this.recording = recording;
    this.backlog = backlog;
    for (Outage outage : recording.circumstances().outages()) {
      if (name.equals(outage.database())) {
        catchUps.add(new CatchUp(outage.endedMicros(), caughtUpAfter(outage.endedMicros())));
      }
    }
  }

  List<CatchUp> catchUps() {
    return catchUps;
  }

  Report.Database report(List<Lags.Sums> shares) {
    Lags lags = new Lags(recording.zeroMicros(), catchUps);
    shares.forEach(lags::add);
    long peakPending = 0;
    for (long at = recording.zeroMicros(); at <= untilMicros(); at += Backlog.STEP_MICROS) {
      peakPending = Math.max(peakPending, backlog.pendingAt(at));
    }
    Double catchUpSeconds =
        catchUps.stream()
            .map(catchUp -> Math.round((catchUp.untilMicros() - catchUp.fromMicros()) / 1e5) / 10.0)
            .max(Double::compare)
            .orElse(null);
    return new Report.Database(
        lags.all.millisAt(50),
        lags.all.millisAt(99),
        lags.fresh.millisAt(50),
        lags.fresh.millisAt(99),
        lags.untied.millisAt(50),
        lags.untied.millisAt(99),
        timedWritesPerSecond(),
        peakPending,
        catchUpSeconds,
        catchUps.stream()
            .flatMap(catchUp -> writesPerSecond(catchUp).stream())
            .min(Long::compare)
            .orElse(null),
        windows(lags));
  }

  private long timedWritesPerSecond() {
    long writes = backlog.appliedBetween(recording.zeroMicros(), recording.endMicros());
    return Math.round(writes / recording.workload().durationSeconds());
  }

  /** From its first write after its return, since until then it may be recovering. */
  private Optional<Long> writesPerSecond(CatchUp catchUp) {
    for (long at = catchUp.fromMicros(); at < catchUp.untilMicros(); at += Backlog.STEP_MICROS) {
      if (backlog.appliedBetween(at, at + Backlog.STEP_MICROS) > 0) {
        long writes = backlog.appliedBetween(at, catchUp.untilMicros());
        return Optional.of(writes * 1_000_000 / (catchUp.untilMicros() - at));
      }
    }
    return Optional.empty();
  }

  private long caughtUpAfter(long returnedMicros) {
    long at = returnedMicros;
    while (at < untilMicros() && backlog.pendingThroughout(at - CAUGHT_UP_MICROS, at) > 0) {
      at += Backlog.STEP_MICROS;
    }
    return at;
  }

  private List<Report.DatabaseWindow> windows(Lags lags) {
    Map<Long, Long> reported = new HashMap<>();
    for (StatusSample sample : recording.circumstances().samples()) {
      Lag lag = sample.databases().get(name);
      if (lag != null) {
        long second = Math.floorDiv(sample.askedMicros() - recording.zeroMicros(), 1_000_000);
        reported.put(second, lag.pending());
      }
    }
    List<Report.DatabaseWindow> windows = new ArrayList<>();
    for (int second = 0; recording.micros(second) <= untilMicros(); second++) {
      long pending = backlog.pendingAt(recording.micros(second));
      Double lag = lags.p99MillisIn(second);
      windows.add(new Report.DatabaseWindow(second, pending, reported.get((long) second), lag));
    }
    return windows;
  }

  private long untilMicros() {
    return recording.circumstances().untilMicros();
  }
}
