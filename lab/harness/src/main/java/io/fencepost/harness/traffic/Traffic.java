package io.fencepost.harness.traffic;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.harness.check.History;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;

/**
 * Sends a share of a workload's traffic to any cluster, and records it in a history.
 *
 * <pre>{@code
 * try (Traffic traffic = new Traffic(workload, endpoints, Share.ALL, history)) {
 *   traffic.awaitConnected();
 *   traffic.preload();
 *   traffic.start(endOfWarmUpMicros);
 *   traffic.awaitLastArrival();
 *   traffic.awaitOutcomes();
 * }
 * }</pre>
 *
 * <p>All shares of a run need the same workload and the same end of the warm-up. A share may start
 * late, also as the successor of a process that was killed; it leaves out what it has missed.
 */
public final class Traffic implements AutoCloseable {
  private static final int RATE_FOR_EACH_PACER = 25_000;
  private static final Duration OUTCOME_GRACE = Duration.ofSeconds(10);

  private final Workload workload;
  private final Share share;
  private final Callers callers;
  private final Caller.Shared shared;
  private final Tally tally = new Tally();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(daemons("traffic-timer"));
  private final ExecutorService pacerThreads = Executors.newCachedThreadPool(daemons("pacer-%d"));
  private final List<CompletableFuture<Void>> pacers = new ArrayList<>();
  private long endMicros;

  /** Returns at once. {@code endpoints} is {@code host:port} of some nodes, with commas between. */
  public Traffic(Workload workload, String endpoints, Share share, History history) {
    this(
        workload,
        share,
        history,
        timer -> new Clients(endpoints, workload.clients(), share, timer));
  }

  /** The same traffic for another system. It takes over the callers, and closes them. */
  public Traffic(Workload workload, Callers callers, History history) {
    this(workload, Share.ALL, history, timer -> callers);
  }

  private Traffic(
      Workload workload,
      Share share,
      History history,
      Function<ScheduledExecutorService, Callers> connect) {
    this.workload = workload;
    this.share = share;
    this.shared = new Caller.Shared(new Draws(workload), workload.databaseNames(), history, timer);
    this.callers = connect.apply(timer);
  }

  public Tally tally() {
    return tally;
  }

  public void awaitConnected() {
    callers.awaitConnected();
  }

  /** Writes each of this share's entities once, as fast as the cluster takes them. */
  public void preload() throws InterruptedException {
    new Preload(
            workload,
            share,
            callers.starter(workload, shared.history(), /* zeroMicros= */ 0),
            tally)
        .run();
  }

  /** Returns at once. The warm-up ends at {@code zeroMicros}, a time of the history's clock. */
  public void start(long zeroMicros) {
    start(workload, 0, shared.history(), zeroMicros);
  }

  /**
   * Like {@link #start(long)}, for other streams from the same clients: those of {@code round} from
   * {@code firstStream} on.
   */
  public void start(Workload round, int firstStream, History history, long zeroMicros) {
    endMicros = zeroMicros + (long) (round.durationSeconds() * 1e6);
    var forRound = new Caller.Shared(new Draws(round), round.databaseNames(), history, timer);
    List<TrafficStream> streams = round.traffic().subList(firstStream, round.traffic().size());
    List<StreamDriver> drivers = new ArrayList<>();
    Callers.Starter starter = callers.starter(round, history, zeroMicros);
    for (TrafficStream stream : streams) {
      int index = firstStream + drivers.size();
      drivers.add(new StreamDriver(index, stream, forRound, starter, tally, zeroMicros));
    }
    double rate = peakRate(streams) / share.count();
    int count = (int) Math.max(1, Math.ceil(rate / RATE_FOR_EACH_PACER));
    count = Math.min(count, Runtime.getRuntime().availableProcessors());
    for (int part = 0; part < count; part++) {
      Pacer pacer = new Pacer(round, drivers, share.part(part, count));
      pacers.add(CompletableFuture.runAsync(pacer, pacerThreads));
    }
  }

  /** Returns when the timed traffic ends. Some operations will still be outstanding. */
  public void awaitLastArrival() throws InterruptedException {
    pacers.forEach(CompletableFuture::join);
    if (!Pacer.sleepUntil(endMicros)) {
      throw new InterruptedException();
    }
  }

  /** Waits as long as the callers' timeouts allow. What is open even then stays unknown. */
  public void awaitOutcomes() {
    double longestMillis = 0;
    for (TrafficStream stream : workload.traffic()) {
      // A stalled caller has one timeout for its lock, and another for its commit.
      longestMillis =
          Math.max(longestMillis, 2.0 * stream.timeoutMillis() + 1000 * stream.stallSeconds());
    }
    Polling.until(OUTCOME_GRACE.plusMillis((long) longestMillis), () -> tally.outstanding() == 0);
  }

  @Override
  public void close() {
    pacerThreads.shutdownNow();
    timer.shutdownNow();
    callers.close();
  }

  private static double peakRate(List<TrafficStream> streams) {
    double peak = 0;
    for (TrafficStream starting : streams) {
      double rate =
          streams.stream()
              .filter(stream -> stream.runsAt(starting.fromSeconds()))
              .mapToDouble(TrafficStream::rate)
              .sum();
      peak = Math.max(peak, rate);
    }
    return peak;
  }

  private static ThreadFactory daemons(String nameFormat) {
    return new ThreadFactoryBuilder().setNameFormat(nameFormat).setDaemon(true).build();
  }
}
