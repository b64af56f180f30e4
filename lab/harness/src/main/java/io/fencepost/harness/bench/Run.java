package io.fencepost.harness.bench;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.Background;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Effort;
import io.fencepost.harness.crew.Played;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.fault.Machine.Halt;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.harness.rate.RateSearch;
import io.fencepost.harness.traffic.StatusWatch;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One run on a cluster that has just started: a preload, one round of traffic or several, and one
 * check of it all. The figures are those of the last round.
 */
final class Run implements AutoCloseable {
  /** Time for the pacers to start, so that the first arrivals are not late. */
  private static final long LEAD_MICROS = 200_000;

  private final Subject.Deployment cluster;
  private final Crew crew;
  private final Progress progress;
  private final long startedMicros = nowMicros();
  private final StatusWatch status;
  private final UsageWatch usage;
  private final List<TrafficStream> streams = new ArrayList<>();
  private final List<InjectedFault> faults = new ArrayList<>();
  private Round round;
  private long nodesCpuNanos;
  private Effort effort = Effort.NONE;
  private StolenTime stolen = StolenTime.NONE;
  private @Nullable Long capacity;
  private boolean drained = true;

  Run(Workload workload, Subject.Deployment cluster, Crew crew, Progress progress) {
    this.round = new Round(workload, 0, startedMicros);
    this.cluster = cluster;
    this.crew = crew;
    this.progress = progress;
    this.status = new StatusWatch(cluster.endpoints());
    this.usage = new UsageWatch(cluster.usage());
  }

  void prepare() {
    Workload workload = round.workload();
    // With nothing to divide yet, this shows at once if the machines cannot reach each other.
    crew.divideAll(workload, cluster.stores());
    progress.begin("Connecting " + workload.clients() + " clients");
    crew.connect(workload, cluster.endpoints());
    if (workload.preload()) {
      LiveFigures live = new LiveFigures(crew.own().tally(), status);
      int share = Math.max(1, workload.entities() / crew.senders());
      progress.begin(here("Preloading"), () -> live.preload(share));
      crew.preload();
      drain(live);
      if (!drained) {
        throw new IllegalStateException("the apply queues did not drain after the preload");
      }
    }
  }

  RateSearch.Result findRate(double holdSeconds, double firstRate) throws InterruptedException {
    return RateSearch.find(
        round.workload(),
        holdSeconds,
        firstRate,
        step -> {
          StepFigures figures = new StepFigures(crew, cluster.stores());
          play(step);
          if (!drained) {
            throw new IllegalStateException("the apply queues stopped draining after a step");
          }
          return figures.of(round);
        },
        step ->
            progress.note(
                "%s. Generator: %.1f cores, %.2f the busiest thread. Stolen: %.2f cores"
                    .formatted(
                        step,
                        cores(effort.cpuNanos()),
                        cores(effort.busiestThreadNanos()),
                        stolen.meanCores())));
  }

  /** In operations a second. */
  long findCapacity() throws InterruptedException {
    long found = Capacity.settle(round.workload(), this::tryCapacity);
    capacity = found;
    return found;
  }

  /** Every machine that sends load has an even share of the callers. */
  private long tryCapacity(Workload steps) throws InterruptedException {
    begin(steps);
    Round trial = round;
    var watching = Background.call(() -> Capacity.watch(trial, crew.own().tally()));
    playRound();
    long found = watching.join() * crew.senders();
    if (found == 0 || !drained) {
      throw new IllegalStateException("the cluster did not work while its capacity was measured");
    }
    progress.note("A trial of the capacity completed %,d a second".formatted(found));
    return found;
  }

  /** Sends the traffic, and waits for the queues to drain. */
  void play(Workload workload) throws InterruptedException {
    begin(workload);
    playRound();
  }

  private void begin(Workload workload) {
    // A round's streams are numbered on from the earlier ones, so that no id comes twice.
    int firstStream = streams.size();
    streams.addAll(workload.traffic());
    long warmupMicros = (long) (workload.warmupSeconds() * 1e6);
    // On a whole second, where status is sampled, so that each window has its sample.
    long zeroMicros = roundUp(nowMicros() + LEAD_MICROS + warmupMicros, StatusWatch.PERIOD_MICROS);
    round =
        new Round(
            workload.withTraffic(workload.warmupSeconds(), workload.durationSeconds(), streams),
            firstStream,
            zeroMicros);
  }

  private void playRound() throws InterruptedException {
    long zeroMicros = round.zeroMicros();
    CompletableFuture<Played> playing = crew.play(round);
    Timeline growing = cluster.growth().start(round);
    Timeline switching = VariantSwitch.start(round);
    faults.addAll(
        FaultsByHand.announce(
            round.workload().faults().isEmpty() ? List.of() : cluster.byHand(), round, progress));
    LiveFigures live = new LiveFigures(crew.own().tally(), status);
    progress.begin(here("Warming up"), () -> live.traffic(zeroMicros));
    sleepUntil(zeroMicros, playing);

    long cpuBeforeNanos = usage.cpuNanos();
    progress.begin(here("Measuring"), () -> live.traffic(zeroMicros));
    sleepUntil(round.endMicros(), playing);
    nodesCpuNanos = usage.cpuNanos() - cpuBeforeNanos;

    progress.begin(here("Finishing"), () -> live.traffic(zeroMicros));
    switching.finish();
    growing.finish();
    faults.addAll(cluster.growth().happened(HistoryClock.toNanoTime(round.endMicros())));
    Played played = playing.join();
    faults.addAll(played.faults());
    effort = played.effort();
    stolen = stolenByMachine().values().stream().reduce(StolenTime.NONE, StolenTime::worst);
    drain(live);
  }

  private Map<String, StolenTime> stolenByMachine() {
    Map<String, StolenTime> all = usage.stolenByProcess(round.zeroMicros(), round.endMicros());
    all.put("the load", effort.stolen());
    return all;
  }

  private List<String> culprits() {
    List<String> culprits = new ArrayList<>(status.unfitNodes(round.zeroMicros()));
    stolenByMachine()
        .forEach(
            (process, lost) -> {
              if (lost.meanCores() >= Report.Machine.MOST_STOLEN_CORES) {
                culprits.add(
                    "the machine of %s lost %.2f cores to its host"
                        .formatted(process.replaceFirst(" since .*", ""), lost.meanCores()));
              }
            });
    return culprits;
  }

  Report check(double scale, Report.Machine machine, RateSearch.@Nullable Result search) {
    Recording recording = recording();
    Workload workload = recording.workload();
    progress.begin("Reading the databases");
    crew.divideAll(workload, cluster.stores());
    progress.begin("Checking the history");
    // Ranges only ever divide, so the last charter has every boundary that there was.
    Optional<Charter> grown = cluster.growth().charter();
    DividedCheck checked = DividedCheck.of(crew, recording, grown.orElse(cluster.charter()));
    Figures figures = checked.figures();
    Report.Stress stress = figures.stress(capacity);
    Verdict verdict = withHalts(checked.verdict());
    return new Report(
        workload.name(),
        /* peer= */ null,
        scale,
        stress == null ? verdict : LimitCheck.addMisses(stress, verdict),
        figures.streams(stolen),
        checked.databases(),
        drained ? plainJdbc(workload) : Map.of(),
        figures.faults(),
        stress,
        grown.map(charter -> cluster.growth().report(charter, round.zeroMicros())).orElse(null),
        nodes(figures.completed()),
        figures.generator(cores(effort.cpuNanos()), cores(effort.busiestThreadNanos())),
        machine.with(stolen),
        cluster.nodeRoundTripMs().isEmpty()
            ? null
            : new Report.Network(
                crew.size(),
                recording.circumstances().skewMicros() / 1000.0,
                cluster.nodeRoundTripMs()),
        search == null ? null : search.highestRate(),
        search == null ? null : search.steps());
  }

  @Override
  public void close() {
    status.close();
    usage.close();
  }

  private Map<String, Map<Integer, Long>> plainJdbc(Workload workload) {
    Draws draws = new Draws(workload);
    Map<String, Map<Integer, Long>> rates = new LinkedHashMap<>();
    for (Crew.Store store : cluster.stores()) {
      int database = workload.databaseNames().indexOf(store.database());
      if (draws.writingOf(database).isDepartment()) {
        progress.begin("Timing plain JDBC into " + store.database());
        rates.put(
            store.database(),
            PlainJdbc.measure(store.address(), draws, database, workload.durationSeconds()));
      }
    }
    return rates;
  }

  /** The others serve on without a node, so no caller need notice that it is gone. */
  private Verdict withHalts(Verdict verdict) {
    for (Halt halt : crew.own().halts()) {
      verdict = verdict.and(Rule.STOPPED_BY_ITSELF, halt + "." + halt.logTail());
    }
    for (String node : cluster.nodeRoundTripMs().keySet()) {
      if (cluster.byHand().isEmpty() && !NodeUsage.answers(node)) {
        verdict = verdict.and(Rule.STOPPED_BY_ITSELF, "the node at " + node + " no longer answers");
      }
    }
    return verdict;
  }

  private Recording recording() {
    faults.sort(Comparator.comparingDouble(injected -> injected.fault().atSeconds()));
    Circumstances circumstances =
        new Circumstances(
            roundUp(startedMicros, StatusWatch.PERIOD_MICROS) - StatusWatch.PERIOD_MICROS,
            nowMicros(),
            faults.stream().filter(it -> it.fault().hasVictim()).map(Run::outage).toList(),
            status.samples(),
            drained,
            crew.skewMicros());
    return new Recording(round.workload(), round.zeroMicros(), circumstances, faults);
  }

  private void drain(LiveFigures live) {
    progress.begin("Draining", live::queued);
    drained = status.awaitDrained();
  }

  private String here(String phase) {
    return crew.size() == 1 ? phase : phase + " (this machine's share)";
  }

  private Report.Nodes nodes(long completed) {
    return new Report.Nodes(
        Math.round(nodesCpuNanos / 100.0 / Math.max(1, completed)) / 10.0,
        cores(nodesCpuNanos),
        status.peakHeapBytes() >> 20,
        usage.peakResidentBytes() >> 20,
        usage.peakDiskBytes() >> 20,
        culprits());
  }

  private double cores(long usedNanos) {
    return Math.round(usedNanos / 1e7 / round.workload().durationSeconds()) / 100.0;
  }

  /** Throws as soon as a machine fails, instead of at the end of a long run. */
  private static void sleepUntil(long micros, CompletableFuture<Played> playing)
      throws InterruptedException {
    while (nowMicros() < micros) {
      HistoryClock.sleepUntil(Math.min(micros, nowMicros() + StatusWatch.PERIOD_MICROS));
      if (playing.isCompletedExceptionally()) {
        playing.join();
      }
    }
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
