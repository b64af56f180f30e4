package io.fencepost.harness.bench;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.Effort;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.peer.PeerServers;
import io.fencepost.harness.rate.RateSearch;
import io.fencepost.harness.rate.RateTrial;
import io.fencepost.harness.traffic.Traffic;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Like a {@link Run}, on a peer. It has no faults, and no databases to wait for. */
final class PeerRun implements AutoCloseable {
  /** Time for the pacers to start, so that the first arrivals are not late. */
  private static final long LEAD_MICROS = 200_000;

  private final PeerCallers callers;
  private final Progress progress;
  private final History history = History.inMemory();
  private final Traffic traffic;
  private final UsageWatch usage;
  private final List<TrafficStream> streams = new ArrayList<>();
  private Workload round;
  private long zeroMicros;
  private long serversCpuNanos;
  private Effort effort = Effort.NONE;

  PeerRun(Workload workload, PeerCallers callers, PeerServers servers, Progress progress) {
    this.round = workload;
    this.callers = callers;
    this.progress = progress;
    this.traffic = new Traffic(workload, callers, history);
    this.usage =
        new UsageWatch(
            () ->
                servers.running().stream()
                    .flatMap(
                        each ->
                            NodeUsage.ofFamily(each.server().process(), each.place().data())
                                .stream())
                    .toList());
  }

  void prepare() throws InterruptedException {
    traffic.awaitConnected();
    if (round.preload()) {
      progress.begin("Preloading", this::totals);
      traffic.preload();
    }
  }

  RateSearch.Result findRate(double holdSeconds) throws InterruptedException {
    return RateSearch.find(
        round,
        holdSeconds,
        /* firstRate= */ 0,
        step -> {
          callers.settle();
          play(step);
          return outcome();
        },
        step ->
            progress.note("%s. Stolen: %.2f cores".formatted(step, effort.stolen().meanCores())));
  }

  void play(Workload workload) throws InterruptedException {
    // A round's streams are numbered on from the earlier ones, so that no id comes twice.
    int firstStream = streams.size();
    streams.addAll(workload.traffic());
    round = workload.withTraffic(workload.warmupSeconds(), workload.durationSeconds(), streams);
    zeroMicros = nowMicros() + LEAD_MICROS + (long) (round.warmupSeconds() * 1e6);
    traffic.start(round, firstStream, history, zeroMicros);
    progress.begin("Warming up", this::totals);
    HistoryClock.sleepUntil(zeroMicros);

    long serversBeforeNanos = usage.cpuNanos();
    progress.begin("Measuring", this::totals);
    effort = Effort.until(zeroMicros + (long) (round.durationSeconds() * 1e6));
    serversCpuNanos = usage.cpuNanos() - serversBeforeNanos;

    progress.begin("Finishing", this::totals);
    traffic.awaitLastArrival();
    traffic.awaitOutcomes();
  }

  Report check(
      double scale,
      Report.Machine machine,
      Report.@Nullable Network network,
      RateSearch.@Nullable Result search) {
    progress.begin("Checking the history against the records and the outbox");
    Verdict verdict = callers.audit(round, history);
    var undisturbed = new Circumstances(zeroMicros, nowMicros(), List.of(), List.of(), true, 0);
    Figures figures =
        new Figures(
                new Recording(round, zeroMicros, undisturbed, List.of()),
                Charter.getDefaultInstance())
            .measure(history);
    return new Report(
        round.name(),
        callers.description(),
        scale,
        figures.judgeFailures(verdict),
        figures.streams(effort.stolen()),
        Map.of(),
        /* plainJdbc= */ Map.of(),
        List.of(),
        /* stress= */ null,
        /* growth= */ null,
        new Report.Nodes(
            Math.round(serversCpuNanos / 100.0 / Math.max(1, figures.completed())) / 10.0,
            cores(serversCpuNanos),
            /* peakHeapMb= */ 0,
            usage.peakResidentBytes() >> 20,
            usage.peakDiskBytes() >> 20,
            /* culprits= */ List.of()),
        figures.generator(cores(effort.cpuNanos()), cores(effort.busiestThreadNanos())),
        machine.with(effort.stolen()),
        network,
        search == null ? null : search.highestRate(),
        search == null ? null : search.steps());
  }

  @Override
  public void close() {
    usage.close();
    traffic.close();
  }

  private RateTrial.Outcome outcome() {
    Waits waits = new Waits();
    history.forEach(
        operation -> {
          if (operation.dueMicros() >= zeroMicros && Recording.isLastRun(operation)) {
            StreamFigures.addWait(operation, waits);
          }
        });
    return new RateTrial.Outcome(
        Objects.requireNonNullElse(waits.millisAt(50), 0.0),
        Objects.requireNonNullElse(waits.millisAt(99), 0.0),
        /* lagP99Ms= */ 0,
        waits.finite(),
        waits.infinite());
  }

  private String totals() {
    return "%,d completed, %,d open, %,d failed"
        .formatted(
            traffic.tally().completed(), traffic.tally().outstanding(), traffic.tally().failed());
  }

  private double cores(long usedNanos) {
    return Math.round(usedNanos / 1e7 / round.durationSeconds()) / 100.0;
  }
}
