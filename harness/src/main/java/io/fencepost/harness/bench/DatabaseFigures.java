package io.fencepost.harness.bench;

import io.fencepost.harness.check.Backlog;
import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.Circumstances.StatusSample;
import io.fencepost.harness.check.StoreContents.Applied;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums up one database's lag, from the times at which it applied each write. */
final class DatabaseFigures {
  /** A database has caught up once it is no more updates behind than arrive in this time. */
  private static final long CAUGHT_UP_MICROS = 300_000;

  private record CatchUp(long fromMicros, long untilMicros) {}

  private final String name;
  private final Recording recording;
  private final Backlog backlog;
  private final List<CatchUp> catchUps = new ArrayList<>();
  private final Waits lags = new Waits();
  private final List<Waits> lagsBySecond = new ArrayList<>();
  private final Waits freshLags = new Waits();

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

  void add(Applied write) {
    long acknowledgedMicros = write.acknowledgedMicros();
    if (acknowledgedMicros < recording.zeroMicros()) {
      return;
    }
    long lagMicros = write.appliedMicros() - acknowledgedMicros;
    lags.add(lagMicros);
    int second = (int) ((acknowledgedMicros - recording.zeroMicros()) / 1_000_000);
    while (lagsBySecond.size() <= second) {
      lagsBySecond.add(Waits.compact());
    }
    lagsBySecond.get(second).add(lagMicros);
    for (CatchUp catchUp : catchUps) {
      if (catchUp.fromMicros() <= acknowledgedMicros
          && acknowledgedMicros < catchUp.untilMicros()) {
        freshLags.add(lagMicros);
        return;
      }
    }
  }

  Report.Database report() {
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
        lags.millisAt(50),
        lags.millisAt(99),
        freshLags.millisAt(50),
        freshLags.millisAt(99),
        peakPending,
        catchUpSeconds,
        windows());
  }

  private long caughtUpAfter(long returnedMicros) {
    long at = returnedMicros;
    while (at < untilMicros() && backlog.pendingThroughout(at - CAUGHT_UP_MICROS, at) > 0) {
      at += Backlog.STEP_MICROS;
    }
    return at;
  }

  private List<Report.DatabaseWindow> windows() {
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
      Double lag = second < lagsBySecond.size() ? lagsBySecond.get(second).millisAt(99) : null;
      windows.add(new Report.DatabaseWindow(second, pending, reported.get((long) second), lag));
    }
    return windows;
  }

  private long untilMicros() {
    return recording.circumstances().untilMicros();
  }
}
