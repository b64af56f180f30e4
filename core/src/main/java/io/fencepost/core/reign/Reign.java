package io.fencepost.core.reign;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.fencepost.core.base.Beat;
import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.courier.FetchBudget;
import io.fencepost.core.marks.Markers;
import io.fencepost.core.marks.Marking;
import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.Ports;
import io.fencepost.core.request.Call;
import io.fencepost.core.rewind.Rewinder;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.KeyPeriods;
import io.fencepost.core.state.Receipts;
import io.fencepost.core.state.Restored;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Blanking;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReceiptHorizon;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.wire.RequestForms;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * One replica's time as its shard's leader, and all that it keeps in memory for that: locks, rounds
 * in flight, couriers. None of it outlives the reign, and every request that it took is answered
 * when it ends.
 */
public final class Reign {
  /** Receipts are let go in this many steps over the time that they last. */
  private static final int HORIZON_STEPS = 10;

  private static final Failure TOO_MANY_WAIT =
      Failures.busy("Too many requests wait for this shard's majority.");

  private final long term;
  private final boolean awaitsResuming;
  private final boolean isDrill;
  private final ReignPorts guard = new ReignPorts();
  private final Context context;
  private final Grants grants;
  private final Previews previews;
  private final Commits commits;
  private final Patches patches;
  private final Reads reads;
  private final DeliveryWatches watches;
  private final Awaits awaits;
  private final DeliveryGate gate;
  private final Controls controls;
  private final Intake intake;
  private final Imports imports;
  private final Expectations expectations;
  private final List<Courier> couriers = new ArrayList<>();
  private final Map<Integer, Rewinder> rewinders = new LinkedHashMap<>();
  private final Optional<Markers> markers;
  private final FetchBudget fetchBudget;
  private final Pulse pulse;
  private boolean movingHorizon;

  /** Marks came with the same format as conflicts, so a shard that has none may predate both. */
  private boolean mayPredateConflicts;

  /** The state has just replayed {@code begin}. */
  public Reign(
      BeginReign begin,
      ShardState state,
      Settings settings,
      Ports shardPorts,
      Optional<Marking> marking) {
    term = begin.getTerm();
    awaitsResuming = Restored.isAnyAt(Database.RestoreStage.WAITING, state.queues());
    isDrill = Restored.isAnyAt(Database.RestoreStage.DRILL, state.queues());
    Ports ports = guard.over(shardPorts);
    RoundGap gap = new RoundGap(settings.roundMicros() * 1_000L);
    LongSupplier budgetBytes =
        settings.backlogBudgetBytes() > 0 ? settings::backlogBudgetBytes : ports.diskBudgetBytes();
    Share share = shardPorts.otherShards().commons().join();
    Timers timers = new Timers(ports.nanoClock());
    Proposals proposals = new Proposals(ports, term, state, gap);
    ReadAhead readAhead = new ReadAhead(ports.workers(), state, share);
    context =
        new Context(
            settings,
            ports,
            share,
            state,
            timers,
            proposals,
            new Acknowledgements(ports.otherShards()),
            new Confirmations(ports, readAhead, term, proposals),
            new Tokens(state, proposals, begin.getReserveTokens(), ports.noise().getAsLong()),
            new LockTable(settings, share, timers, this::turnsFor, this::previewIsWaitedFor),
            new Budgets(state.queues(), ports, budgetBytes, this::usedBytes, this::isDelivering),
            LeaderReport.newBuilder()
                .setReign(state.reign())
                .setDatabasesVersion(state.queues().version()));
    controls = new Controls(context, this::courierOf, this::rewinderOf);
    grants = new Grants(context, readAhead);
    previews = new Previews(context, grants, readAhead);
    commits = new Commits(context, grants, previews);
    patches = new Patches(context);
    reads = new Reads(context);
    watches = new DeliveryWatches(context, this::courierOf);
    awaits = new Awaits(context, watches);
    gate = new DeliveryGate(context, grants, watches, this::isDelivering);
    expectations =
        new Expectations(
            state, ports, proposals, term, this::courierOf, context.tokens()::takeAbove);
    intake = new Intake(ports.nanoClock(), settings.maxWaiters(), this::begun, this::begin);
    imports = new Imports(context, intake::offer, patches::patch);
    markers = marking.map(it -> new Markers(state, term, ports, it, proposals));
    mayPredateConflicts = markers.isPresent() && state.lineage().isBlank();
    Ports marked = markers.map(ports::with).orElse(ports);
    fetchBudget = new FetchBudget(share, ports.kept());
    for (ApplyQueue queue : state.queues().all()) {
      Rewinder rewinder = new Rewinder(queue, state.range(), ports, proposals, expectations);
      rewinders.put(queue.database().getId(), rewinder);
      couriers.add(
          new Courier(
              queue,
              state.range(),
              state.lineage().firstUnsentToken(queue.database().getId(), state.firstTokenOfReign()),
              settings,
              marked,
              proposals,
              fetchBudget,
              rewinder::isYetToNoteServer));
    }
    pulse = new Pulse(ports.otherShards()::wallMicros, this::hasWork, this::runCouriers);
    keepHouseSoon();
  }

  public long term() {
    return term;
  }

  /** Since it proposed an entry, or else since it began. */
  public long nanosSinceLastEntry() {
    return context.proposals().nanosSinceLastEntry();
  }

  public Expectations expectations() {
    return expectations;
  }

  public Rewinder rewinderOf(ApplyQueue queue) {
    return requireNonNull(rewinders.get(queue.database().getId()));
  }

  /** Why it must be given no request, if it must not. */
  public Optional<Failure> refusal() {
    return awaitsResuming ? Optional.of(Restored.WAITING) : markers.flatMap(Markers::refusal);
  }

  /** Returns why its state is not fit for a backup, if it is not. */
  public Optional<Failure> confirm(Runnable confirmed) {
    Optional<Failure> unfit = isDrill ? Optional.of(Restored.DRILL) : refusal();
    if (unfit.isEmpty()) {
      context.ports().log().confirm(term, confirmed);
    }
    return unfit;
  }

  public void handle(Call call, long waitedNanos) {
    if (isDrill && !call.request().hasRead() && !call.request().hasCancel()) {
      call.fail(Restored.DRILL);
      return;
    }
    Failure forbidden = context.state().rights().of(call.request()).refusalOf(call.request());
    if (forbidden != null) {
      refuseOnceConfirmed(call, forbidden);
      return;
    }
    Failure noRoom = watches.lackOfRoomFor(RequestForms.waitedForBy(call.request()));
    if (noRoom != null) {
      call.fail(noRoom);
      return;
    }
    switch (call.request().getOperationCase()) {
      case LOCK, PATCH, READ, CANCEL -> {
        if (imports.areUnderWay()) {
          imports.offer(call);
        } else {
          intake.offer(call, waitedNanos);
        }
      }
      case AWAIT -> intake.offer(call, waitedNanos);
      case COMMIT -> {
        if (imports.holdsBack(call)) {
          imports.offer(call);
        } else {
          begin(call);
        }
      }
      default -> begin(call);
    }
  }

  public void control(QueueControl control, Consumer<Optional<Failure>> done) {
    Runnable logIt = () -> controls.control(control, done);
    if (control.getPaused() && markers.isPresent()) {
      markers
          .get()
          .beforePause(
              control.getDatabase(), logIt, () -> done.accept(Optional.of(Failures.NOT_LEADER)));
    } else {
      logIt.run();
    }
  }

  /** Nothing follows, so whoever wants it looks again. */
  public void blank(Blanking blanking) {
    if (refusal().isEmpty() && !context.proposals().isBehind()) {
      context.proposals().addOther(entry -> entry.mergeBlanking(blanking), () -> {}, () -> {});
    }
  }

  public boolean isResuming(String database) {
    return controls.isResuming(database);
  }

  public void adopt(AdoptRequest request, Consumer<AdoptResponse> done, Consumer<Failure> failed) {
    imports.adopt(request, done, failed);
  }

  /** Exactly one reply follows, unless the reign ends. */
  public void merge(MergeCall call, Consumer<MergeReply> reply) {
    Rewinder rewinder = rewinders.get(call.getDatabase());
    if (call.hasRewind() && rewinder != null) {
      reply.accept(rewinder.toldOf(call.getRewind()));
      return;
    }
    couriers.stream()
        .filter(it -> it.queue().database().getId() == call.getDatabase())
        .findFirst()
        .ifPresentOrElse(
            it -> it.merge(call, reply), () -> reply.accept(MergeReply.getDefaultInstance()));
  }

  /** The state has just replayed that entry of this reign. */
  public void replayed(LogEntry entry) {
    markers.ifPresent(it -> it.replayed(entry));
    long micros = context.state().commitMicros();
    boolean orderMatters =
        entry.getIntentsCount() > 0
            && couriers.stream().anyMatch(it -> it.mayOrderUpdateOf(micros));
    context.acknowledgements().keepUntil(orderMatters ? micros : 0);
    context.proposals().replayed(entry.getSequence());
    watches.replayed(entry);
  }

  /** Returns the nanoseconds until something more is due. */
  public long tick(int mostNewRequests) {
    long nowNanos = context.ports().nanoClock().getAsLong();
    context.timers().runDue(nowNanos);
    imports.advance(nowNanos);
    intake.advance(nowNanos, mostNewRequests);
    patches.retryCopies();
    patches.resumeTurns();
    previews.flush();
    long nextTimer = Math.min(pulse.advance(nowNanos), context.timers().nextNanos());
    nextTimer = Math.min(nextTimer, context.acknowledgements().flush(nowNanos));
    long nextRound =
        Math.min(context.confirmations().flush(nowNanos), context.proposals().flush(nowNanos));
    return intake.wantsTick() ? 0 : Math.min(nextRound, nextTimer) - nowNanos;
  }

  public void end() {
    guard.end();
    context.share().end();
    markers.ifPresent(Markers::end);
    imports.end();
    intake.end();
    context.confirmations().end();
    context.acknowledgements().end();
    context.proposals().end();
    context.locks().end();
    watches.end();
    previews.end();
    patches.end();
    controls.end();
    expectations.end();
  }

  public LeaderReport report() {
    LeaderReport.Builder report =
        context
            .counts()
            .clone()
            .setLockedEntities(context.locks().lockedEntities())
            .setWaiters(context.locks().waiters())
            .setLongestWaitMs(context.locks().longestWaitMillis())
            .setReceipts(patches.receiptsReport())
            .addAllBusiest(context.locks().busiest());
    for (Courier courier : couriers) {
      report.addQueues(
          rewinderOf(courier.queue())
              .addTo(courier.report())
              .setBudgetBytes(context.budgets().bytesFor(courier.queue())));
    }
    return report.build();
  }

  private void runCouriers() {
    // This is logged before the first name, so that the next reign does it if this one ends first.
    if (mayPredateConflicts) {
      mayPredateConflicts = false;
      couriers.forEach(Courier::retryRejected);
    }
    markers.ifPresent(Markers::tick);
    couriers.forEach(Courier::tick);
    long nowNanos = context.ports().nanoClock().getAsLong();
    rewinders.values().forEach(it -> it.tick(nowNanos));
    fetchBudget.review();
    controls.answerPauses();
  }

  private boolean hasWork() {
    return context.locks().lockedEntities() > 0
        || imports.areUnderWay()
        || markers.filter(Markers::haveWork).isPresent()
        || couriers.stream().anyMatch(Courier::hasWork);
  }

  private void begin(Call call) {
    if (call.request().hasCancel()) {
      context.locks().cancel(call);
      gate.cancel(call);
      return;
    }
    if (context.confirmations().waiting() >= context.settings().maxWaiters() && !hasGrant(call)) {
      call.fail(TOO_MANY_WAIT);
      return;
    }
    // A patch looks for its receipt first.
    Failure unknown =
        call.request().hasPatch()
            ? null
            : DeliveryWatches.flawOf(RequestForms.namedByOnly(call.request()), context);
    if (unknown != null) {
      refuseOnceConfirmed(call, unknown);
      return;
    }
    switch (call.request().getOperationCase()) {
      case LOCK -> gate.lock(call);
      case AWAIT -> awaits.await(call);
      case COMMIT -> commits.commit(call);
      case RENEW -> grants.renew(call);
      case RELEASE -> grants.release(call);
      case PATCH -> patches.patch(call);
      case READ -> reads.read(call);
      default -> throw new IllegalArgumentException("An unchecked request reached the shard");
    }
  }

  /** A deposed leader's successor may have another list of databases, or other rights. */
  private void refuseOnceConfirmed(Call call, Failure refusal) {
    Call bare = call.withoutParts();
    if (context.confirmations().waiting() < context.settings().maxWaiters()) {
      context.confirmations().then(bare, () -> bare.fail(refusal));
    } else {
      call.fail(TOO_MANY_WAIT);
    }
  }

  private Courier courierOf(ApplyQueue queue) {
    return couriers.stream().filter(it -> it.queue() == queue).findFirst().orElseThrow();
  }

  /** False while that database is paused or down. */
  public boolean isDelivering(ApplyQueue queue) {
    return couriers.stream().anyMatch(it -> it.queue() == queue && it.isDelivering());
  }

  private int begun() {
    return context.confirmations().waiting() + previews.begun() + commits.begun() + patches.begun();
  }

  /** Work that has begun goes on however busy the shard is, or a flood of reads could starve it. */
  private boolean hasGrant(Call call) {
    Request request = call.request();
    long token =
        switch (request.getOperationCase()) {
          case COMMIT -> request.getCommit().getToken();
          case RENEW -> request.getRenew().getToken();
          default -> request.getRelease().getToken();
        };
    return context.locks().grant(call.entity(), token) != null;
  }

  private long usedBytes(ApplyQueue queue) {
    return queue.isShedding()
        ? couriers.stream().filter(it -> it.queue() == queue).mapToLong(Courier::ownBytes).sum()
        : queue.bytes();
  }

  private Turns turnsFor(Waiter waiter) {
    if (waiter.isPatch()) {
      return patches;
    }
    if (waiter.waitsForDelivery()) {
      return gate;
    }
    // An adoption needs the lock for itself, and changes the record without a commit.
    return previews.suit(waiter) && !imports.areUnderWay() ? previews : grants;
  }

  private void previewIsWaitedFor(Grant preview) {
    previews.waitedFor(preview);
  }

  /** On the beat that wakes an idle shard anyway. */
  private void keepHouseSoon() {
    long nanos = Beat.IDLE.nanosAfter(context.ports().otherShards().wallMicros());
    context
        .timers()
        .after(LongMath.divide(nanos, 1_000_000, RoundingMode.CEILING), this::keepHouse);
  }

  private void keepHouse() {
    context.locks().dropGone();
    patches.dropGoneCopies();
    watches.dropGone();
    moveHorizon();
    keepHouseSoon();
  }

  /** The leader decides when receipts go, so that replay need not consult a setting. */
  private void moveHorizon() {
    Settings settings = context.settings();
    Receipts receipts = context.state().receipts();
    ReceiptHorizon horizon = receipts.horizon();
    long nowMillis = context.state().timeMillis();
    long stepMillis = settings.receiptMillis() / HORIZON_STEPS;
    long usualMillis = patches.oldestBirthMillis();
    if (movingHorizon || usualMillis <= horizon.getBornMs() + stepMillis) {
      return;
    }
    // A patch may wait for its lock much longer.
    long oldestMillis =
        LongStream.concat(
                patches.births(), receipts.birthsOfThoseSince(nowMillis - settings.receiptMillis()))
            .reduce(usualMillis, Math::min);
    if (oldestMillis <= horizon.getBornMs() + stepMillis) {
      return;
    }
    long budgetBytes = patches.receiptsReport().getBudgetBytes();
    ReceiptHorizon.Builder next =
        KeyPeriods.movedOn(receipts, nowMillis, settings.idempotencyKeyMillis(), budgetBytes)
            .setBornMs(oldestMillis)
            .setToken(Math.max(horizon.getToken(), receipts.tokenAt(oldestMillis)));
    movingHorizon = true;
    context
        .proposals()
        .addOther(entry -> entry.setHorizon(next), () -> movingHorizon = false, () -> {});
  }
}
