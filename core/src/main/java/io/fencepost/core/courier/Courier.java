package io.fencepost.core.courier;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.fencepost.core.base.Beat;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries one apply queue to its database, for one reign. Batches run side by side on disjoint
 * entities. It shares only spare memory with other couriers and waits for nothing, so a database
 * that is down or slow delays only itself.
 *
 * <p>A database whose constraints tie entities together refuses such batches. It then gets all
 * shards' updates in the {@link CommitOrder}, from whichever courier is their {@link Merger}.
 *
 * <p>It never needs to know whether it is deposed: it delivers only what was committed, and the
 * database's own check makes a repeat harmless.
 */
public final class Courier {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  /** For this long after a live update, the backlog leaves the last place to the next ones. */
  private static final long KEPT_PLACE_NANOS = 10_000_000_000L;

  /** These may last until the database's time-out. With one of retries, they leave a place free. */
  private static final int MAX_REPEATS_IN_FLIGHT = 2;

  private static final long SLOW_NANOS = 1_000_000_000;
  private static final long PROBE_NANOS = 250_000_000;
  private static final long PROGRESS_NANOS = 100_000_000;
  private static final long LOOK_NANOS = 2_000_000_000L;

  /** Progress that writes to disk is logged in small pieces, so that no replay of it takes long. */
  private static final long BACKLOG_PROGRESS_NANOS = 10_000_000;

  /** The progress of queues this short is logged together, since each entry costs a round. */
  private static final int FEW_ENTRIES = 64;

  /** So few that each may have a transaction to itself. */
  private static final int QUIET_WRITES_PER_SECOND = 20;

  /** What looks like an outage may be about the very entities that are in hand. */
  private static final int LEAST_CHAINS_TO_PROBE_WITH = 256;

  private final ApplyQueue queue;
  private final Settings settings;
  private final Ports ports;
  private final ProgressLog log;
  private final BooleanSupplier isYetToNoteServer;
  private final SentTokens sentTokens;
  private final Chains chains;
  private final RestoreDetector restoreDetector;
  private final ParkedSample parkedSample;
  private final DeliveryProgress deliveryProgress;
  private final DatabaseHealth health;
  private final FenceSetup fenceSetup;
  private final Retries retries;
  private final Verdicts verdicts;
  private final GivingUp givingUp;
  private final LiveStretch liveStretch;
  private final CatchUpRate pace;
  private final CatchUp catchUp;
  private final Holders holders;
  private final CommitOrder order;
  private final FastLane fastLane;
  private final Conflicts conflicts;
  private final Merger orderMerger;
  private final Merger conflictMerger;
  private final SplitTrimmer splitTrimmer;
  private final DeliveryBeat deliveries;
  private final Rate arrivals;
  private final Rate departures = new Rate(0);
  private final Multiset<Batch.Kind> inFlight = EnumMultiset.create(Batch.Kind.class);
  private final Share share;
  private int withBacklog;
  private long keepsPlaceUntilNanos = Long.MIN_VALUE;
  private long nextDeliveryNanos;
  private long nextProgressNanos;
  private long nextLookNanos;
  private long restsUntilNanos;
  private long latencyNanos;
  private long confirmed;
  private long peakPending;
  private long seenEnd;

  /**
   * Whether the last batch of backlog took long, or there has been none. If so, live updates share
   * nothing with the next.
   */
  private boolean isSlow = true;

  private boolean wasEmpty;
  private boolean awaited;

  public Courier(
      ApplyQueue queue,
      HashRange range,
      long firstTokenOfReign,
      Settings settings,
      Ports ports,
      ProgressLog log,
      FetchBudget fetchBudget,
      BooleanSupplier isYetToNoteServer) {
    this.isYetToNoteServer = isYetToNoteServer;
    this.queue = queue;
    this.settings = settings;
    this.ports = ports;
    this.log = log;
    sentTokens = new SentTokens(firstTokenOfReign);
    chains = new Chains(queue, sentTokens);
    parkedSample = new ParkedSample(queue, ports);
    restoreDetector = new RestoreDetector(queue, ports, log);
    deliveryProgress = new DeliveryProgress(queue, chains, log, restoreDetector, ports.wallClock());
    health = new DatabaseHealth(ports.nanoClock());
    fenceSetup = new FenceSetup(queue, ports, log, health);
    retries = new Retries(queue, chains, deliveryProgress, health, ports, this::isOrdered);
    verdicts = new Verdicts(queue, chains, sentTokens, deliveryProgress, retries, restoreDetector);
    givingUp = new GivingUp(queue, chains, retries);
    liveStretch = new LiveStretch(queue, chains, log, ports.fetchers());
    share = fetchBudget.share();
    pace = new CatchUpRate(settings, share);
    catchUp = new CatchUp(queue, chains, pace, ports, fetchBudget, this::sendFetched);
    CommitTimes times = new CommitTimes(ports.otherShards(), log);
    holders = new Holders(queue, deliveryProgress, ports.nanoClock());
    order =
        new CommitOrder(
            queue, chains, pace, times, ports.fetchers(), fetchBudget, holders, new OrderOwner());
    fastLane = new FastLane(chains, order);
    conflicts = new Conflicts(queue, chains, order, deliveryProgress, ports);
    Function<Lender.Source, Lender> lender =
        source ->
            new Lender(
                source, queue, chains, times, restoreDetector, range, firstTokenOfReign, ports);
    long periodNanos = settings.deliveryMillis() * 1_000_000L;
    orderMerger =
        new Merger(
            MergeCall.Stream.IN_ORDER, lender.apply(order), queue, ports, fetchBudget, periodNanos);
    conflictMerger =
        new Merger(
            MergeCall.Stream.CONFLICTS,
            lender.apply(conflicts),
            queue,
            ports,
            fetchBudget,
            periodNanos);
    fetchBudget.add(this::bytesInHand);
    splitTrimmer = new SplitTrimmer(queue, ports.fetchers(), log);
    deliveries = new DeliveryBeat(queue.database().getId(), periodNanos);
    arrivals = new Rate(queue.line().end());
  }

  private long bytesInHand() {
    return catchUp.bytesInHand()
        + order.bytesBeingRead()
        + orderMerger.bytesInHand()
        + conflictMerger.bytesInHand();
  }

  public ApplyQueue queue() {
    return queue;
  }

  /** Whether the database has yet to answer something that may write to it. */
  public boolean isOffering() {
    return !inFlight.isEmpty()
        || fenceSetup.isAsking()
        || orderMerger.isOffering()
        || conflictMerger.isOffering();
  }

  /** From the courier of another shard. Exactly one reply follows. */
  public void merge(MergeCall call, Consumer<MergeReply> reply) {
    restsUntilNanos = 0;
    (call.getStream() == MergeCall.Stream.IN_ORDER ? orderMerger : conflictMerger)
        .handle(call, reply);
  }

  public boolean isDelivering() {
    return !queue.isPaused() && !health.isDown();
  }

  /** Only a department's own tables have keys and code. */
  public static boolean mayHaveTies(Database database) {
    return database.getAddress().startsWith("jdbc:");
  }

  /** Whether its newest update is of that time by the commit clock, and may have to go in order. */
  public boolean mayOrderUpdateOf(long micros) {
    boolean isUnknown = mayHaveTies(queue.database()) && (mayBeDown() || queue.isPaused());
    if (!(isUnknown || isOrdered()) || queue.line().count() == 0) {
      return false;
    }
    QueueEntry newest = queue.line().get(queue.line().end() - 1);
    return newest != null && newest.wallMicros() == micros;
  }

  private boolean isOrdered() {
    return order.isNeeded();
  }

  /** What the queue is known to hold for this shard, while it may hold another's entries too. */
  public long ownBytes() {
    return splitTrimmer.isCounting() ? queue.line().bytes() : queue.bytes() - splitTrimmer.bytes();
  }

  /** A resync may write parts up to that token, though their updates are still queued. */
  public void expectRestores(long token) {
    sentTokens.allowThrough(token);
  }

  /** The database has shown a lower token than one that it had confirmed before it was asked. */
  public void foundBehind(String entity, long confirmedToken, long held) {
    restoreDetector.foundBehind(entity, confirmedToken, held);
  }

  /** Reads all witnesses back, even in a pause. It calls back with why that failed, if it did. */
  public void readWitnessesBack(Consumer<Optional<String>> done) {
    afterProgress(() -> restoreDetector.lookAfresh(done));
  }

  /** A repair is about to log those losses. */
  public void repairs(List<Loss> losses) {
    restoreDetector.repairs(losses);
  }

  /**
   * Runs the action once no try of that entity's parked update is under way. None begins until the
   * action has run what it is given.
   */
  public void betweenTries(String entity, Consumer<Runnable> action) {
    givingUp.betweenTries(entity, action);
  }

  /** Runs the action once all that the database has confirmed so far has been trimmed. */
  public void afterProgress(Runnable then) {
    if (deliveryProgress.hasNews()) {
      logProgress(ports.nanoClock().getAsLong());
    }
    deliveryProgress.afterReplay(then);
  }

  /**
   * Offers once more what is parked as rejected, or is about to be. It may have been a conflict.
   */
  public void retryRejected() {
    deliveryProgress.unparkRejected();
    afterProgress(deliveryProgress::unparkRejected);
  }

  /** While a caller waits for a delivery, what the database has answered is logged at once. */
  public void setAwaited(boolean awaited) {
    this.awaited = awaited;
    restsUntilNanos = 0;
  }

  public boolean hasWork() {
    return queue.count() > 0
        || queue.isPaused()
        || queue.isShedding()
        || isOffering()
        || orderMerger.hasWork()
        || conflictMerger.hasWork();
  }

  /** To be called every few milliseconds while it has work, and otherwise every second. */
  public void tick() {
    long nowNanos = ports.nanoClock().getAsLong();
    if (nowNanos >= restsUntilNanos || wasEmpty != (queue.count() == 0)) {
      work(nowNanos);
      restsUntilNanos = isRoutine() ? nextChoreNanos(nowNanos) : 0;
    }
  }

  /** Whether it has nothing to do but to pass fresh updates to a database that takes them. */
  private boolean isRoutine() {
    return isDelivering()
        && confirmed > 0
        && !awaited
        && queue.backlogCount() + queue.parked() == 0
        && !queue.isShedding()
        && chains.areRoutine()
        && !order.isNeeded()
        && !orderMerger.hasWork()
        && !conflictMerger.hasWork();
  }

  /** A node has thousands of couriers, and most of their ticks would find nothing due. */
  private long nextChoreNanos(long nowNanos) {
    if (wasEmpty) {
      return Math.min(nextLookNanos, nowNanos + PROGRESS_NANOS);
    }
    return isQuiet() ? 0 : Math.min(nextLookNanos, Math.min(nextDeliveryNanos, nextProgressNanos));
  }

  private void work(long nowNanos) {
    arrivals.observe(queue.line().end(), nowNanos);
    departures.observe(confirmed, nowNanos);
    splitTrimmer.tick();
    givingUp.advance();
    peakPending =
        queue.backlogCount() == 0 || splitTrimmer.isCounting()
            ? 0
            : Math.max(peakPending, pending());
    if (health.isDown() || queue.backlogCount() == 0) {
      pace.observeUsual(log.latencyNanos());
    }
    // A paused database may be in the middle of a restore, and is left in peace.
    if ((nowNanos >= nextLookNanos || restoreDetector.isCrowded()) && !queue.isPaused()) {
      nextLookNanos = next(Beat.ofDatabase(queue.database().getId(), LOOK_NANOS));
      restoreDetector.look();
    }
    if (!isDelivering()) {
      catchUp.makeRoomForOthers(nowNanos);
    }
    if (queue.isPaused() || health.isDown() && !fenceSetup.isOver()) {
      liveStretch.end();
    }
    orderMerger.tick(nowNanos);
    conflictMerger.tick(nowNanos);
    if (queue.count() == 0) {
      wasEmpty = true;
      return;
    }
    if (!queue.isPaused() && !fenceSetup.isOver()) {
      fenceSetup.advance(nowNanos);
    } else if (!queue.isPaused()) {
      pace.advance(nowNanos, latencyNanos, log.latencyNanos(), queue.catchUpCap());
      retries.fetchIfDue(nowNanos);
      conflicts.lookIfDue(nowNanos);
      if (!mayBeDown()) {
        liveStretch.inheritIfDue();
      }
      if (order.isNeeded()) {
        deliverOutOfTurn(nowNanos);
      } else if (!health.isDown()) {
        deliver(nowNanos);
      } else {
        probe(nowNanos);
      }
    }
    if (nowNanos >= nextProgressNanos || (awaited && deliveryProgress.hasNews())) {
      logProgress(nowNanos);
    }
  }

  public QueueReport.Builder report() {
    long pending = pending();
    long nowMillis = log.queueTimeMillis();
    QueueReport.Builder report = QueueReport.newBuilder();
    queue.witnesses().alarm().ifPresent(report::setAlarm);
    return report
        .setDatabase(queue.database().getName())
        .setDatabaseId(queue.database().getId())
        .setUsed(confirmed > 0 || queue.hasBeenUsed())
        .setOffered(confirmed > 0 || queue.mayHaveBeenOffered())
        .addAllWitnesses(queue.witnesses().toReport())
        .setState(state())
        .setPending(pending)
        .setPendingBytes(deliveryProgress.pendingBytes() - splitTrimmer.bytes())
        .setCounting(splitTrimmer.isCounting())
        .setOldestMs(pending == 0 ? 0 : nowMillis - queue.oldestMillis().orElse(nowMillis))
        .setParked(queue.parked())
        .setHasLosses(queue.repairNotes().hasLosses())
        .addAllParkedChains(parkedSample.take())
        .addAllHoldingUpdates(holders.report())
        .setDrainRate(departures.perSecond())
        .setArrivalRate(arrivals.perSecond())
        .setPeakPending(Math.max(peakPending, pending))
        .setCatchUpCap(queue.catchUpCap())
        .setLastError(health.lastError(pending > 0));
  }

  private long pending() {
    return deliveryProgress.pendingEntries() - splitTrimmer.entries();
  }

  private QueueReport.State state() {
    if (queue.isPaused()) {
      return QueueReport.State.PAUSED;
    }
    if (health.isDown()) {
      return QueueReport.State.DOWN;
    }
    return queue.backlogCount() > 0 ? QueueReport.State.CATCHING_UP : QueueReport.State.UP;
  }

  /** Fresh updates gather for a moment, since each batch costs the database a sync. */
  private void deliver(long nowNanos) {
    chains.takeUpMissed();
    if (queue.line().end() > seenEnd) {
      seenEnd = queue.line().end();
      if (queue.line().bytes() > 0) {
        keepsPlaceUntilNanos = nowNanos + KEPT_PLACE_NANOS;
      }
      if (isQuiet()) {
        nextDeliveryNanos = nowNanos;
      } else if (wasEmpty) {
        nextDeliveryNanos = nextDelivery();
      }
      wasEmpty = false;
    }
    if (nowNanos >= nextDeliveryNanos) {
      // Full batches may follow one another, and what is not taken up would age into the backlog.
      chains.takeUpLine();
      if (inFlight.size() < MAX_BATCHES_IN_FLIGHT) {
        nextDeliveryNanos = nextDelivery();
        sendIfUp();
      }
    }
    catchUp.fetchIfDue(nowNanos, mayBeDown(), /* onlyLive= */ false);
  }

  private void deliverOutOfTurn(long nowNanos) {
    if (fastLane.advance(nowNanos, isDelivering()) && !order.wantsToRead()) {
      catchUp.fetchIfDue(nowNanos, mayBeDown(), /* onlyLive= */ true);
    }
    send(/* mostRepeats= */ 0, /* mostUsual= */ 0);
  }

  private boolean isQuiet() {
    return writesPerSecondHere() < QUIET_WRITES_PER_SECOND;
  }

  private long nextDelivery() {
    return next(deliveries.at(writesPerSecondHere()));
  }

  private double writesPerSecondHere() {
    return Math.max(
        arrivals.perSecond(), ports.otherShards().writesPerSecondHere(queue.database()));
  }

  /**
   * Keeps just enough in hand to learn when the database is back. One that answers is offered every
   * new entity, since any number of failures does not show that the next would fail too.
   */
  private void probe(long nowNanos) {
    if (nowNanos >= nextDeliveryNanos && !inFlight.contains(Batch.Kind.USUAL)) {
      nextDeliveryNanos = nowNanos + PROBE_NANOS;
      if (chains.ready() < LEAST_CHAINS_TO_PROBE_WITH || health.failsEachUpdate()) {
        chains.takeUpLine();
        catchUp.fetchIfDue(nowNanos, mayBeDown(), /* onlyLive= */ false);
      }
      send(1, 1);
    }
  }

  /** A new leader does not know until the database has confirmed something. */
  private boolean mayBeDown() {
    return health.isDown() || confirmed == 0;
  }

  /** In an outage only a probe reads, and what it has read is part of that probe. */
  private void sendFetched() {
    if (health.isDown() && !queue.isPaused()) {
      send(Batch.Kind.USUAL, 1);
    }
    sendIfUp();
  }

  private void sendIfUp() {
    if (!health.isDown() && !queue.isPaused()) {
      send(MAX_REPEATS_IN_FLIGHT, MAX_BATCHES_IN_FLIGHT);
    }
  }

  /** The usual batches come last, since they could fill every place for ever. */
  private void send(int mostRepeats, int mostUsual) {
    Batch retry = inFlight.size() < MAX_BATCHES_IN_FLIGHT ? retries.takeBatch() : null;
    if (retry != null) {
      offer(retry);
    }
    send(Batch.Kind.REPEAT, mostRepeats);
    send(Batch.Kind.USUAL, mostUsual);
    send(Batch.Kind.OUT_OF_TURN, fastLane.maySend(ports.nanoClock().getAsLong()) ? 1 : 0);
  }

  private void send(Batch.Kind kind, int most) {
    while (order.isNeeded() == (kind == Batch.Kind.OUT_OF_TURN)
        && inFlight.size() < MAX_BATCHES_IN_FLIGHT
        && inFlight.count(kind) < most) {
      Batch batch = nextBatch(kind);
      if (batch.items.isEmpty()) {
        return;
      }
      offer(batch);
    }
  }

  private Batch nextBatch(Batch.Kind kind) {
    boolean withBacklog = !order.isNeeded() && hasPlaceForBacklog();
    Batch batch = chains.nextBatch(kind, /* withLive= */ !isSlow, withBacklog);
    return isSlow && batch.items.isEmpty()
        ? chains.nextBatch(kind, /* withLive= */ true, /* withBacklog= */ false)
        : batch;
  }

  /** One batch may always have some. Further ones must be full, and a node's shards share those. */
  private boolean hasPlaceForBacklog() {
    boolean keepsOne = ports.nanoClock().getAsLong() < keepsPlaceUntilNanos;
    int places = MAX_BATCHES_IN_FLIGHT - (keepsOne ? 1 : 0);
    return withBacklog == 0
        || !mayBeDown()
            && inFlight.size() < places
            && withBacklog < share.of(places, 1)
            && chains.backlogFillsBatch();
  }

  private void offer(Batch batch) {
    long sentNanos = ports.nanoClock().getAsLong();
    inFlight.add(batch.kind);
    withBacklog += batch.hasBacklog ? 1 : 0;
    List<Write> writes = new ArrayList<>(batch.writes(queue));
    if (batch.kind != Batch.Kind.RETRY) {
      writes.set(
          0,
          writes.get(0).toBuilder()
              .setCouldBeOrdered(true)
              .setOutOfTurn(batch.kind == Batch.Kind.OUT_OF_TURN)
              .build());
    }
    boolean canWait = isSlow && batch.isCatchingUp() && !health.isDown();
    if (canWait) {
      writes.set(0, writes.get(0).toBuilder().setCanWait(true).build());
    }
    Consumer<List<Answer>> answered =
        answers -> answered(timed(batch, sentNanos), answers, sentNanos);
    Consumer<String> failed = why -> failed(timed(batch, sentNanos), why, sentNanos);
    if (batch.kind == Batch.Kind.USUAL && !health.isDown() && !canWait) {
      ports.databases().offerWithOthers(queue.database(), writes, answered, failed);
    } else {
      ports.databases().offer(queue.database(), writes, answered, failed);
    }
  }

  private Batch timed(Batch batch, long sentNanos) {
    if (batch.isCatchingUp()) {
      isSlow = ports.nanoClock().getAsLong() - sentNanos > SLOW_NANOS;
    }
    return batch;
  }

  private void answered(Batch batch, List<Answer> answers, long sentNanos) {
    if (answers.size() != batch.items.size()) {
      String why = "The database answered " + answers.size() + " of " + batch.items.size();
      failed(batch, why, sentNanos);
      return;
    }
    if (batch.kind == Batch.Kind.OUT_OF_TURN) {
      endOutOfTurn(batch, holders.heed(batch, answers));
      return;
    }
    if (answers.get(0).getNeedsOrder()) {
      order.need();
      finish(batch);
      return;
    }
    if (answers.stream().allMatch(Answer.getDefaultInstance()::equals)) {
      // It shared a call with other shards' batches, and the database ran out of time over those.
      if (batch.kind != Batch.Kind.RETRY) {
        batch.items.forEach(item -> chains.leftUnreached(item.chain()));
      }
      finish(batch);
      return;
    }
    if (answers.stream().allMatch(it -> it.getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED)) {
      failed(batch, answers.get(0).getMessage(), sentNanos);
      return;
    }
    health.answered(batch, answers, sentNanos);
    if (batch.kind == Batch.Kind.RETRY) {
      retries.judge(batch, answers);
      finish(batch);
      return;
    }
    latencyNanos = ports.nanoClock().getAsLong() - sentNanos;
    deliveries.answeredAfter(latencyNanos);
    int newlyConfirmed = verdicts.judge(batch, answers);
    confirmed += newlyConfirmed;
    finish(batch);
    // More may be waiting for this place, and nothing is gained by letting it gather.
    if ((batch.isFull() || batch.hasBacklog) && newlyConfirmed > 0) {
      sendIfUp();
    }
  }

  /** Whether the database is well is left to the batches in order. */
  private void endOutOfTurn(Batch batch, List<Answer> answers) {
    confirmed += verdicts.judge(batch, answers);
    fastLane.ended(batch, answers, ports.nanoClock().getAsLong());
    finish(batch);
  }

  private void failed(Batch batch, String why, long sentNanos) {
    if (batch.kind == Batch.Kind.OUT_OF_TURN) {
      endOutOfTurn(batch, List.of());
      return;
    }
    // One failure may be a slow database's time-out. Only a failed probe shows that it is away.
    if (health.wasDownAt(sentNanos)) {
      liveStretch.end();
    }
    health.failed(batch, why, sentNanos);
    if (batch.kind != Batch.Kind.RETRY) {
      batch.items.forEach(item -> chains.leftOpen(item.chain()));
    }
    finish(batch);
  }

  private void finish(Batch batch) {
    inFlight.remove(batch.kind);
    withBacklog -= batch.hasBacklog ? 1 : 0;
    if (batch.kind == Batch.Kind.RETRY) {
      retries.rest();
    }
    for (int i = 0; i < batch.items.size(); i++) {
      if (batch.endsChain(i)) {
        Chain chain = batch.items.get(i).chain();
        chain.offered = Math.max(chain.offered, batch.items.get(i).entry().token());
        chain.inFlight = false;
        chains.file(chain);
      }
    }
    if (!isRoutine()) {
      restsUntilNanos = 0;
    }
  }

  private long next(Beat beat) {
    return ports.nanoClock().getAsLong() + beat.nanosAfter(ports.otherShards().wallMicros());
  }

  private void logProgress(long nowNanos) {
    boolean onDisk = queue.backlogCount() > 0;
    Beat beat =
        Beat.ofDatabase(
            queue.count() < FEW_ENTRIES ? 0 : queue.database().getId(),
            onDisk ? BACKLOG_PROGRESS_NANOS : PROGRESS_NANOS);
    // By the reign's own clock, so that the shards of one thread do not all do this at once.
    nextProgressNanos = nowNanos + beat.nanosAfter(nowNanos / 1_000);
    deliveryProgress.flush(
        log.queueTimeMillis() - settings.shelveMillis(),
        catchUp.sweptTo(),
        chains.liveFromMillis());
  }

  private final class OrderOwner implements CommitOrder.Owner {
    @Override
    public boolean mayLend() {
      return (fenceSetup.isOver() || queue.count() == 0)
          && !isYetToNoteServer.getAsBoolean()
          && !inFlight.contains(Batch.Kind.USUAL)
          && !inFlight.contains(Batch.Kind.REPEAT);
    }

    @Override
    public void answered(Batch batch, List<Answer> answers, long sentNanos) {
      Courier.this.answered(batch, answers, sentNanos);
    }

    @Override
    public void failed(Batch batch, String why, long sentNanos) {
      Courier.this.failed(batch, why, sentNanos);
    }

    @Override
    public void heldUp(String why) {
      health.heldUp(why);
    }

    @Override
    public void beforeLending() {
      deliverOutOfTurn(ports.nanoClock().getAsLong());
    }
  }
}
