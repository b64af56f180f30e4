package io.fencepost.core.courier;

import io.fencepost.core.Settings;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries one apply queue to its database, for one reign. Batches run side by side on disjoint
 * entities. It shares nothing with other couriers and waits for nothing, so a database that is down
 * or slow delays only itself.
 *
 * <p>It never needs to know whether it is deposed: it delivers only what was committed, and the
 * database's own check makes a repeat harmless.
 */
public final class Courier {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;
  private static final long PROBE_NANOS = 250_000_000;
  private static final long PROGRESS_NANOS = 100_000_000;
  private static final long LOOK_NANOS = 2_000_000_000L;

  /** Progress that writes to disk is logged in small pieces, so that no replay of it takes long. */
  private static final long BACKLOG_PROGRESS_NANOS = 10_000_000;

  /** Its multiples spread evenly, however many there are. */
  private static final double GOLDEN_RATIO = 0.618_034;

  /** What looks like an outage may be about the very entities that are in hand. */
  private static final int LEAST_CHAINS_TO_PROBE_WITH = 256;

  private static final long HITCH_SHOWN_NANOS = 30_000_000_000L;
  private static final int PARKED_CHAINS_SHOWN = 20;

  private final ApplyQueue queue;
  private final Settings settings;
  private final Ports ports;
  private final ProgressLog log;
  private final Chains chains;
  private final Lookout lookout;
  private final Ledger ledger;
  private final Verdicts verdicts;
  private final Pace pace;
  private final CatchUp catchUp;
  private final Rate arrivals;
  private final Rate departures = new Rate(0);
  private int batchesInFlight;
  private long nextDeliveryNanos;
  private long nextProgressNanos;
  private long nextLookNanos;
  private long latencyNanos;
  private long confirmed;
  private long peakPending;

  /** Why the last batch failed, until one succeeds. */
  private @Nullable String outage;

  /** Why some writes were lately left unanswered while others passed. */
  private String hitch = "";

  private long hitchNanos;

  public Courier(ApplyQueue queue, Settings settings, Ports ports, ProgressLog log) {
    this.queue = queue;
    this.settings = settings;
    this.ports = ports;
    this.log = log;
    chains = new Chains(queue);
    lookout = new Lookout(queue, ports, log);
    ledger = new Ledger(queue, chains, log, lookout);
    verdicts = new Verdicts(queue, chains, ledger);
    pace = new Pace(settings);
    catchUp = new CatchUp(queue, chains, pace, ports, this::sendIfUp);
    arrivals = new Rate(queue.line().end());
  }

  public ApplyQueue queue() {
    return queue;
  }

  /** To be called every few milliseconds. */
  public void tick() {
    long nowNanos = ports.nanoClock().getAsLong();
    arrivals.observe(queue.line().end(), nowNanos);
    departures.observe(confirmed, nowNanos);
    peakPending = queue.backlogCount() == 0 ? 0 : Math.max(peakPending, ledger.pendingEntries());
    if (outage != null || queue.backlogCount() == 0) {
      pace.observeUsual(log.latencyNanos());
    }
    // A paused database may be in the middle of a restore, and is left in peace.
    if (nowNanos >= nextLookNanos && !queue.isPaused()) {
      nextLookNanos = nextBeat(nowNanos, LOOK_NANOS);
      lookout.look();
    }
    if (queue.count() == 0) {
      return;
    }
    if (!queue.isPaused()) {
      pace.advance(nowNanos, latencyNanos, log.latencyNanos(), queue.catchUpCap());
      if (outage == null) {
        deliver(nowNanos);
      } else {
        probe(nowNanos);
      }
    }
    if (nowNanos >= nextProgressNanos) {
      logProgress(nowNanos);
    }
  }

  public QueueReport.Builder report() {
    long pending = ledger.pendingEntries();
    long nowMillis = log.queueTimeMillis();
    QueueReport.Builder report = QueueReport.newBuilder();
    queue.witnesses().alarm().ifPresent(report::setAlarm);
    return report
        .setDatabase(queue.database().getName())
        .setState(state())
        .setPending(pending)
        .setPendingBytes(ledger.pendingBytes())
        .setOldestMs(pending == 0 ? 0 : nowMillis - queue.oldestMillis().orElse(nowMillis))
        .setParked(queue.parked())
        .addAllParkedChains(queue.parked() == 0 ? List.of() : firstParkedChains())
        .setDrainRate(departures.perSecond())
        .setArrivalRate(arrivals.perSecond())
        .setPeakPending(Math.max(peakPending, pending))
        .setCatchUpCap(queue.catchUpCap())
        .setLastError(outage == null ? recentHitch(pending) : outage);
  }

  private String recentHitch(long pending) {
    return pending > 0 && ports.nanoClock().getAsLong() - hitchNanos < HITCH_SHOWN_NANOS
        ? hitch
        : "";
  }

  /** A database's message may quote data, so no report carries it. */
  private List<ParkedChain> firstParkedChains() {
    return queue.backlog().parkedChains(PARKED_CHAINS_SHOWN).stream()
        .map(chain -> chain.toBuilder().clearMessage().build())
        .toList();
  }

  private QueueReport.State state() {
    if (queue.isPaused()) {
      return QueueReport.State.PAUSED;
    }
    if (outage != null) {
      return QueueReport.State.DOWN;
    }
    return queue.backlogCount() > 0 ? QueueReport.State.CATCHING_UP : QueueReport.State.UP;
  }

  /** Fresh updates gather for a moment, since each batch costs the database a sync. */
  private void deliver(long nowNanos) {
    if (nowNanos >= nextDeliveryNanos && batchesInFlight < MAX_BATCHES_IN_FLIGHT) {
      nextDeliveryNanos = nextBeat(nowNanos, settings.deliveryMillis() * 1_000_000L);
      chains.takeUpLine();
      send(MAX_BATCHES_IN_FLIGHT);
    }
    catchUp.fetchIfDue(nowNanos);
  }

  /** Keeps just enough in hand to learn when the database is back. */
  private void probe(long nowNanos) {
    if (nowNanos >= nextDeliveryNanos && batchesInFlight == 0) {
      nextDeliveryNanos = nowNanos + PROBE_NANOS;
      if (chains.ready() < LEAST_CHAINS_TO_PROBE_WITH) {
        chains.takeUpLine();
        catchUp.fetchIfDue(nowNanos);
      }
      send(1);
    }
  }

  private void sendIfUp() {
    if (outage == null && !queue.isPaused()) {
      send(MAX_BATCHES_IN_FLIGHT);
    }
  }

  private void send(int mostInFlight) {
    while (batchesInFlight < mostInFlight && chains.hasReady()) {
      Batch batch = chains.nextBatch();
      if (!batch.items.isEmpty()) {
        long sentNanos = ports.nanoClock().getAsLong();
        batchesInFlight++;
        ports
            .databases()
            .offer(
                queue.database(),
                batch.writes(queue.givenUp()),
                answers -> answered(batch, answers, sentNanos),
                why -> failed(batch, why));
      }
    }
  }

  private void answered(Batch batch, List<Answer> answers, long sentNanos) {
    if (answers.size() != batch.items.size()) {
      failed(batch, "The database answered " + answers.size() + " of " + batch.items.size());
      return;
    }
    outage = null;
    latencyNanos = ports.nanoClock().getAsLong() - sentNanos;
    for (Answer answer : answers) {
      if (answer.getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED
          && !answer.getMessage().isEmpty()) {
        hitch = answer.getMessage();
        hitchNanos = sentNanos + latencyNanos;
      }
    }
    int newlyConfirmed = verdicts.judge(batch, answers);
    confirmed += newlyConfirmed;
    finish(batch);
    // A full batch means that more is waiting, and nothing is gained by letting it gather.
    if (batch.isFull() && newlyConfirmed > 0) {
      sendIfUp();
    }
  }

  private void failed(Batch batch, String why) {
    outage = why;
    finish(batch);
  }

  private void finish(Batch batch) {
    batchesInFlight--;
    for (int i = 0; i < batch.items.size(); i++) {
      if (batch.endsChain(i)) {
        Chain chain = batch.items.get(i).chain();
        chain.inFlight = false;
        chains.file(chain);
      }
    }
  }

  /**
   * Each courier keeps a beat of its own. Left to themselves they would all fall due together, and
   * hold up the shard's thread, and the disk if databases share one, for the sum of their work.
   */
  private long nextBeat(long nowNanos, long periodNanos) {
    if (periodNanos == 0) {
      return nowNanos;
    }
    long offsetNanos = (long) (queue.database().getId() * GOLDEN_RATIO % 1 * periodNanos);
    return nowNanos + periodNanos - Math.floorMod(nowNanos - offsetNanos, periodNanos);
  }

  private void logProgress(long nowNanos) {
    boolean onDisk = queue.backlogCount() > 0;
    nextProgressNanos = nextBeat(nowNanos, onDisk ? BACKLOG_PROGRESS_NANOS : PROGRESS_NANOS);
    ledger.flush(log.queueTimeMillis() - settings.shelveMillis(), catchUp.sweptTo());
  }
}
