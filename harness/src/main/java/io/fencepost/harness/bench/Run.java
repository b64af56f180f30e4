package io.fencepost.harness.bench;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.Checker;
import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.StoreContents;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.FaultInjector;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.traffic.Share;
import io.fencepost.harness.traffic.StatusWatch;
import io.fencepost.harness.traffic.Traffic;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One run of a workload on a cluster that has just started: traffic, faults, drain and check. */
final class Run implements AutoCloseable {
  /** Time for the pacers to start, so that the first arrivals are not late. */
  private static final long LEAD_MICROS = 200_000;

  private final Workload workload;
  private final Draws draws;
  private final LocalCluster cluster;
  private final FaultInjector injector;
  private final Progress progress;
  private final History history = History.inMemory();
  private final long startedMicros = nowMicros();
  private final StatusWatch status;
  private final UsageWatch usage;
  private UsageWatch.Cpu timedCpu = new UsageWatch.Cpu(Duration.ZERO, Duration.ZERO);

  Run(Workload workload, LocalCluster cluster, FaultInjector injector, Progress progress) {
    this.workload = workload;
    this.draws = new Draws(workload);
    this.cluster = cluster;
    this.injector = injector;
    this.progress = progress;
    this.status = new StatusWatch(cluster.endpoints());
    this.usage = new UsageWatch(cluster);
  }

  Report perform(double scale, Report.Machine machine) throws InterruptedException {
    var charter = cluster.charter();
    Recording recording;
    try (Traffic traffic = new Traffic(workload, cluster.endpoints(), Share.ALL, history)) {
      prepare(traffic);
      recording = record(traffic);
    }
    progress.begin("Reading the databases");
    StoreContents stores =
        StoreContents.read(
            draws, cluster.databases().stream().map(ClusterProcess::address).toList());
    progress.begin("Checking the history");
    Checker.Result checked = Checker.check(workload, history, stores, recording.circumstances());
    Figures figures = new Figures(recording, charter);
    return new Report(
        workload.name(),
        scale,
        figures.judgeFailures(checked.verdict()),
        figures.streams(),
        figures.databases(stores, checked.backlogs()),
        figures.faults(),
        nodes(figures.completed()),
        figures.generator(cores(timedCpu.generator())),
        machine);
  }

  @Override
  public void close() {
    status.close();
    usage.close();
  }

  private void prepare(Traffic traffic) throws InterruptedException {
    progress.begin("Connecting " + workload.clients() + " clients");
    traffic.awaitConnected();
    if (workload.preload()) {
      LiveFigures live = new LiveFigures(traffic.tally(), status);
      progress.begin("Preloading", () -> live.preload(workload.entities()));
      traffic.preload();
      if (!drain(live)) {
        throw new IllegalStateException("the apply queues did not drain after the preload");
      }
    }
  }

  private Recording record(Traffic traffic) throws InterruptedException {
    long warmupMicros = (long) (workload.warmupSeconds() * 1e6);
    // On a whole second, where status is sampled, so that each window has its sample.
    long zeroMicros = roundUp(nowMicros() + LEAD_MICROS + warmupMicros, StatusWatch.PERIOD_MICROS);
    traffic.start(zeroMicros);
    injector.start(
        cluster,
        () -> draws.busiestKey((nowMicros() - zeroMicros) / 1e6),
        HistoryClock.toNanoTime(zeroMicros));
    LiveFigures live = new LiveFigures(traffic.tally(), status);
    progress.begin("Warming up", () -> live.traffic(zeroMicros));
    TimeUnit.MICROSECONDS.sleep(zeroMicros - nowMicros());

    UsageWatch.Cpu before = usage.cpu();
    progress.begin("Measuring", () -> live.traffic(zeroMicros));
    traffic.awaitLastArrival();
    timedCpu = usage.cpu().since(before);

    progress.begin("Finishing", () -> live.traffic(zeroMicros));
    List<InjectedFault> faults = injector.finish();
    traffic.awaitOutcomes();
    boolean drained = drain(live);
    Circumstances circumstances =
        new Circumstances(
            roundUp(startedMicros, StatusWatch.PERIOD_MICROS) - StatusWatch.PERIOD_MICROS,
            nowMicros(),
            faults.stream().map(Run::outage).toList(),
            status.samples(),
            drained,
            /* skewMicros= */ 0);
    return new Recording(workload, history, zeroMicros, circumstances, faults);
  }

  private boolean drain(LiveFigures live) {
    progress.begin("Draining", live::queued);
    return status.awaitDrained();
  }

  private Report.Nodes nodes(long completed) {
    return new Report.Nodes(
        Math.round(timedCpu.nodes().toNanos() / 100.0 / Math.max(1, completed)) / 10.0,
        cores(timedCpu.nodes()),
        status.peakHeapBytes() >> 20,
        usage.peakResidentBytes() >> 20,
        usage.peakDiskBytes() >> 20);
  }

  private double cores(Duration used) {
    return Math.round(used.toMillis() / 10.0 / workload.durationSeconds()) / 100.0;
  }

  private static Outage outage(InjectedFault fault) {
    return new Outage(
        fault.fault().database(),
        HistoryClock.fromNanoTime(fault.beganNanos()),
        HistoryClock.fromNanoTime(fault.endedNanos()));
  }

  private static long roundUp(long micros, long unitMicros) {
    return -Math.floorDiv(-micros, unitMicros) * unitMicros;
  }
}
