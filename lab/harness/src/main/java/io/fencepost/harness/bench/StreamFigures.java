package io.fencepost.harness.bench;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.protocol.Charter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Sums up the timed operations of one stream. */
final class StreamFigures {
  private static final int WINDOWS_A_SECOND = 10;
  private static final long WINDOW_MICROS = 1_000_000 / WINDOWS_A_SECOND;
  private static final int BUSIEST_RANKS = 10;

  /** What one share of the entities adds. */
  record Sums(
      List<Waits.Packed> windows,
      Map<Integer, Integer> answered,
      Waits.Packed waits,
      Waits.Packed busiestWaits,
      List<VariantFigures.Sums> variants,
      Waits.Packed handoffs,
      Waits.Packed expiryHandoffs,
      Map<String, Long> failures,
      long excused,
      long stalled,
      long abandoned,
      long reruns,
      long lastEndedMicros) {}

  private final TrafficStream stream;
  private final Recording recording;
  private final Draws draws;
  private final Excuses excuses;
  private final int firstWindow;
  private final List<Waits> windows = new ArrayList<>();
  private final Int2IntOpenHashMap answered = new Int2IntOpenHashMap();
  private final Waits waits = new Waits();
  private final Waits busiestWaits = new Waits();
  private final List<VariantFigures> variants;
  private final Waits handoffs = new Waits();
  private final Waits expiryHandoffs = new Waits();
  private final Map<String, Long> failures = new TreeMap<>();
  private long excused;
  private long stalled;
  private long abandoned;
  private long reruns;
  private long lastEndedMicros;

  StreamFigures(TrafficStream stream, Recording recording, Draws draws, Charter charter) {
    this.excuses = new Excuses(recording.faults(), stream, charter);
    this.variants = VariantFigures.of(recording);
    this.stream = stream;
    this.recording = recording;
    this.draws = draws;
    this.firstWindow = window(recording.micros(Math.max(0, stream.fromSeconds())));
  }

  void add(Operation operation) {
    if (!Recording.isLastRun(operation)) {
      reruns++;
    } else if (isCountedApart(operation)) {
      stalled += operation.conduct() == Conduct.STALL ? 1 : 0;
      abandoned += operation.conduct() == Conduct.ABANDON ? 1 : 0;
    } else {
      addWait(operation);
    }
  }

  /** A caller that was to freeze but never got the lock has failed like any other. */
  static boolean isCountedApart(Operation operation) {
    return operation.conduct() != Conduct.NORMAL && operation.shownMicros() != 0;
  }

  synchronized void addHandoff(long micros) {
    handoffs.add(micros);
  }

  synchronized void addExpiryHandoff(long micros) {
    expiryHandoffs.add(micros);
  }

  synchronized Sums sums() {
    return new Sums(
        windows.stream().map(Waits::packed).toList(),
        Map.copyOf(answered),
        waits.packed(),
        busiestWaits.packed(),
        variants.stream().map(VariantFigures::sums).toList(),
        handoffs.packed(),
        expiryHandoffs.packed(),
        failures,
        excused,
        stalled,
        abandoned,
        reruns,
        lastEndedMicros);
  }

  synchronized void add(Sums share) {
    Waits.addWindows(windows, share.windows());
    share.answered().forEach(answered::addTo);
    waits.add(share.waits());
    busiestWaits.add(share.busiestWaits());
    for (int i = 0; i < variants.size(); i++) {
      variants.get(i).add(share.variants().get(i));
    }
    handoffs.add(share.handoffs());
    expiryHandoffs.add(share.expiryHandoffs());
    share.failures().forEach((code, count) -> failures.merge(code, count, Long::sum));
    excused += share.excused();
    stalled += share.stalled();
    abandoned += share.abandoned();
    reruns += share.reruns();
    lastEndedMicros = Math.max(lastEndedMicros, share.lastEndedMicros());
  }

  synchronized Report.Stream report(StolenTime stolen) {
    Map<String, Report.Variant> byVariant = new TreeMap<>();
    variants.forEach(variant -> byVariant.put(variant.name(), variant.report(stolen)));
    return new Report.Stream(
        waits.finite(),
        waits.infinite(),
        excused,
        stalled,
        abandoned,
        reruns,
        failures,
        perSecond(),
        waits.millisAt(50),
        waits.millisAt(99),
        waits.millisAt(99.9),
        waits.millisAt(100),
        busiestWaits.millisAt(99),
        handoffs.millisAt(99),
        expiryHandoffs.millisAt(100),
        byVariant,
        windowReports(stolen));
  }

  private void addWait(Operation operation) {
    // Another machine's first arrivals may, by this one's clock, be due just before their stream.
    int window = Math.max(0, window(operation.dueMicros()) - firstWindow);
    addWait(operation, waits);
    addWait(operation, Waits.window(windows, window));
    boolean busiest = draws.rank(operation.id()) < stream.keys().firstRank() + BUSIEST_RANKS;
    variants.forEach(variant -> variant.add(operation, busiest));
    if (busiest) {
      addWait(operation, busiestWaits);
    }
    if (operation.outcome() != Outcome.SUCCEEDED) {
      failures.merge(
          operation.endedMicros() == 0 ? "NO_ANSWER" : operation.code().name(), 1L, Long::sum);
      excused += excuses.cover(operation) || recording.limitsFailuresOf(operation) ? 1 : 0;
    } else {
      answered.addTo(window(operation.endedMicros()), 1);
    }
    lastEndedMicros = Math.max(lastEndedMicros, operation.endedMicros());
  }

  static void addWait(Operation operation, Waits waits) {
    if (operation.outcome() == Outcome.SUCCEEDED) {
      waits.add(operation.endedMicros() - operation.dueMicros());
    } else {
      waits.addInfinite();
    }
  }

  /**
   * Counts to the last answer, so that a system that falls behind does not show the rate offered.
   */
  private double perSecond() {
    long fromMicros = recording.micros(Math.max(0, stream.fromSeconds()));
    long untilMicros = stream.burst() > 0 ? 0 : recording.micros(stream.untilSeconds());
    long spanMicros = Math.max(untilMicros, lastEndedMicros) - fromMicros;
    return spanMicros <= 0 ? 0 : Math.round(waits.finite() * 1e7 / spanMicros) / 10.0;
  }

  private List<Report.StreamWindow> windowReports(StolenTime stolen) {
    List<Report.StreamWindow> reports = new ArrayList<>();
    for (Waits window : windows) {
      double at = (firstWindow + reports.size()) / (double) WINDOWS_A_SECOND;
      double p99 = Objects.requireNonNullElse(window.millisAt(99), 0.0);
      reports.add(
          new Report.StreamWindow(
              at,
              window.finite(),
              window.infinite(),
              p99,
              Objects.requireNonNullElse(window.millisAt(50), 0.0),
              recording.micros(at) / 1000,
              Report.rounded(stolen.coresIn(firstWindow + reports.size()))));
    }
    return reports;
  }

  private int window(long micros) {
    return (int) ((micros - recording.zeroMicros()) / WINDOW_MICROS);
  }
}
