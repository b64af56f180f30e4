package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.patch.Operations;
import io.fencepost.core.patch.PatchTurn;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Chronicle;
import io.fencepost.core.request.PartCheck;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Receipts;
import io.fencepost.core.state.Records;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.ReceiptsReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.WriteId;
import io.fencepost.protocol.wire.RequestForms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Updates that the leader carries out itself. Those that wait for one entity share a turn and a log
 * record, so a crowd gets through faster than a few.
 *
 * <p>A patch has no token to fence a late copy with, so a refusal is logged as its receipt, just as
 * a success is. Nobody hears either before it is replayed; so no answer shows undurable state, and
 * the turn needs no round to confirm the leader.
 */
final class Patches implements Turns {
  private static final int MAX_COPIES = 8;
  private static final long MAX_COPY_BYTES = 32 << 20;
  private static final long MAX_REPEAT_BYTES = 32 << 20;
  private static final int FULL_TURN_BYTES = 1 << 20;

  /** A write id is the same whatever the entity; a caller's key holds for one entity. */
  private record Identity(String entity, Object id) {
    static Identity of(Call call) {
      Patch patch = call.request().getPatch();
      return patch.hasWriteId()
          ? new Identity("", Outcomes.writeIdOf(patch))
          : new Identity(call.entity(), patch.getIdempotencyKey());
    }
  }

  private final Context reign;
  private final Map<String, Integer> databaseIds;
  private final PartCheck partCheck;
  private final Chronicle chronicle;
  private final ReceiptBudget receiptBudget;
  private final PatchOutput output;
  private final CostlyTurns costly;
  private final LostReceipts lostReceipts;

  /** The patches that are waiting or in flight, each with the further copies that wait for it. */
  private final Map<Identity, List<Call>> open = new LinkedHashMap<>();

  /** Those that have left the lock's queue but are not yet in the log. */
  private final Set<Waiter> running = new LinkedHashSet<>();

  private List<Call> copiesToRetry = new ArrayList<>();
  private long copyBytes;
  private long repeatBytes;
  private int inLog;

  Patches(Context reign) {
    this.reign = reign;
    output = new PatchOutput(reign.share());
    receiptBudget = new ReceiptBudget(reign);
    lostReceipts = new LostReceipts(reign);
    costly = new CostlyTurns(reign.ports().nanoClock());
    List<Database> databases =
        reign.state().queues().all().stream().map(ApplyQueue::database).toList();
    partCheck = new PartCheck(databases, reign.ports().databases()::objectionTo);
    chronicle = new Chronicle(databases);
    databaseIds =
        databases.stream()
            .collect(Collectors.toUnmodifiableMap(db -> db.getName(), db -> db.getId()));
  }

  void patch(Call call) {
    Receipts receipts = reign.state().receipts();
    Receipt identity = Outcomes.receiptFor(call).build();
    Receipt receipt = receipts.find(call.entity(), identity);
    List<Call> copies = open.get(Identity.of(call));
    if (receipt != null) {
      repeat(call, Outcomes.answerFrom(Repeats.shown(receipt, call.entity(), reign.state()), call));
    } else if (copies != null && copies.size() < MAX_COPIES && copyBytes < MAX_COPY_BYTES) {
      // It is kept whole, since it takes the original's place if that is dropped.
      copies.add(call);
      copyBytes += call.bytes();
    } else if (copies != null) {
      call.fail(Failures.busy("Many copies of patches are in flight."));
    } else if (receipts.isBeyondHorizon(identity) || isOverdue(identity)) {
      answerTooOld(call);
    } else if (isFromTheFuture(identity)) {
      // Or this leader is deposed and its time has fallen behind, while its successor has a
      // receipt.
      Call bare = call.withoutParts();
      reign.confirmations().then(bare, () -> answerTooOld(bare));
    } else if (reign.proposals().isFull() || running.size() >= reign.settings().maxWaiters()) {
      call.fail(reign.proposals().whyFull());
    } else {
      admit(call);
    }
  }

  /** How many have had their wait for the lock, and are not yet replayed. */
  int begun() {
    return running.size() - costly.waitingPatches() + inLog;
  }

  /** The margin is for writes that were saved a while after they got their identity. */
  long oldestBirthMillis() {
    Settings settings = reign.settings();
    return reign.state().timeMillis() - settings.receiptMillis() - settings.maxHoldMillis();
  }

  /** Of the write ids that have yet to get their receipts. */
  LongStream births() {
    return open.keySet().stream()
        .map(Identity::id)
        .filter(WriteId.class::isInstance)
        .mapToLong(id -> ((WriteId) id).getBornMs());
  }

  ReceiptsReport receiptsReport() {
    return receiptBudget.report();
  }

  /** Runs the turns that waited for the log, or for their place among the costly. */
  void resumeTurns() {
    output.resume();
    costly.advance();
  }

  /** Copies whose original has ended come in anew, to find its receipt or to take its place. */
  void retryCopies() {
    while (!copiesToRetry.isEmpty()) {
      List<Call> copies = copiesToRetry;
      copiesToRetry = new ArrayList<>();
      copies.forEach(this::patch);
    }
  }

  /** The node has stopped counting what their callers sent. */
  void dropGoneCopies() {
    if (copyBytes > 0) {
      open.values().forEach(copies -> copies.removeIf(this::dropIfGone));
    }
  }

  private boolean dropIfGone(Call copy) {
    if (!copy.caller().isGone()) {
      return false;
    }
    copyBytes -= copy.bytes();
    copy.fail(Failures.OUTCOME_UNKNOWN);
    return true;
  }

  @Override
  public void begin(EntityLock lock, Waiter first, boolean confirmed) {
    List<Waiter> turn = new ArrayList<>(List.of(first));
    long bytes = first.bytes();
    while (turn.size() < reign.settings().maxTurnPatches() && bytes < FULL_TURN_BYTES) {
      Waiter next = reign.locks().peek(lock);
      if (next == null || !next.isPatch()) {
        break;
      }
      reign.locks().leave(lock, next);
      turn.add(next);
      bytes += next.bytes();
    }
    running.addAll(turn);
    run(lock, turn);
  }

  @Override
  public void timedOut(Waiter waiter) {
    refuse(waiter.call, Grants.LOCK_TIMEOUT);
  }

  @Override
  public void dropped(Waiter waiter) {
    close(waiter.call);
  }

  void end() {
    lostReceipts.end();
    running.forEach(waiter -> waiter.call.fail(Failures.NOT_LEADER));
    open.values().forEach(copiesToRetry::addAll);
    copiesToRetry.forEach(copy -> copy.fail(Failures.OUTCOME_UNKNOWN));
  }

  /** A deposed leader must show no part, since its successor may have deleted it. */
  private void repeat(Call call, Response.Builder response) {
    if (response.getSaved().getPartsCount() == 0) {
      answer(call, response);
    } else if (repeatBytes >= MAX_REPEAT_BYTES) {
      call.fail(Failures.busy("Many repeats of patches wait for this shard's majority."));
    } else {
      Call bare = call.withoutParts();
      int bytes = bare.bytes() + response.getSaved().getSerializedSize();
      repeatBytes += bytes;
      reign
          .confirmations()
          .then(
              bare,
              () -> {
                repeatBytes -= bytes;
                answer(bare, response);
              });
    }
  }

  /**
   * The horizon waits for every patch that is let in, so such ones could keep it still for ever.
   */
  private boolean isOverdue(Receipt identity) {
    return identity.hasWriteId() && identity.getWriteId().getBornMs() < oldestBirthMillis();
  }

  /** Its receipt would outstay all others. */
  private boolean isFromTheFuture(Receipt identity) {
    long latestMillis = reign.proposals().timeMillis() + reign.settings().receiptMillis();
    return identity.getWriteId().getBornMs() > latestMillis;
  }

  private void admit(Call call) {
    Failure unknown = unknownNameIn(call.request());
    if (unknown != null) {
      // A deposed leader's successor may know that name, and have saved an earlier copy.
      Call bare = call.withoutParts();
      reign.confirmations().then(bare, () -> bare.fail(unknown));
      return;
    }
    Failure noRoom = receiptBudget.refusalOf(call.request().getPatch());
    if (noRoom != null) {
      call.fail(noRoom);
      return;
    }
    open.put(Identity.of(call), new ArrayList<>());
    lostReceipts.check(
        call,
        () -> join(call),
        why -> {
          answer(call, Response.newBuilder().setFailure(why));
          close(call);
        });
  }

  private void join(Call call) {
    Failure full = lackOfBacklogRoom(call, call.patchedDatabases());
    if (full == null) {
      reign.locks().join(new Waiter(call, reign.proposals().nextSequence()));
    } else {
      refuse(call, full);
    }
  }

  private @Nullable Failure unknownNameIn(Request request) {
    for (Part part : request.getPatch().getPartsList()) {
      if (reign.state().queues().open(part.getDatabase()) == null) {
        return Failures.unknownDatabase(part.getDatabase());
      }
      Failure notAPart = chronicle.refusalOfPartFor(part.getDatabase());
      if (notAPart != null) {
        return notAPart;
      }
    }
    Failure unknown = EventTypes.refusalOf(request.getPatch().getEventsList(), reign);
    if (unknown == null) {
      unknown = DeliveryWatches.flawOf(RequestForms.namedByOnly(request), reign);
    }
    return unknown == null ? DeliveryWatches.flawOf(request.getThenWaitsForList(), reign) : unknown;
  }

  private @Nullable Failure lackOfBacklogRoom(Call call, List<String> databases) {
    for (String database : databases) {
      ApplyQueue queue = reign.state().queues().named(database);
      Failure full = queue == null ? null : reign.refusalOf(queue, call.entity());
      if (full != null && !Operations.onlyTest(call.request().getPatch(), database::equals)) {
        return full;
      }
    }
    String history = chronicle.database();
    ApplyQueue queue = history == null ? null : reign.state().queues().named(history);
    Failure full = queue == null ? null : reign.refusalOf(queue, call.entity());
    return full == null || Operations.onlyTest(call.request().getPatch(), any -> true)
        ? null
        : full;
  }

  /** The lock keeps the record still while a worker reads and patches it. */
  private void run(EntityLock lock, List<Waiter> turn) {
    long firstToken = takeTokens(lock, turn);
    if (firstToken == 0) {
      return;
    }
    Records records = reign.state().records();
    List<Patch> patches = turn.stream().map(waiter -> waiter.call.request().getPatch()).toList();
    Supplier<PatchTurn> work =
        () ->
            PatchTurn.runWhileCheap(
                records.read(lock.entity, valuesUsedBy(patches)),
                patches,
                firstToken,
                databaseIds,
                partCheck,
                chronicle);
    reign.ports().workers().run(() -> output.runIfRoom(work), outcome -> ran(lock, turn, outcome));
  }

  private void ran(EntityLock lock, List<Waiter> turn, Optional<PatchTurn> outcome) {
    if (outcome.isEmpty()) {
      output.putOff(() -> run(lock, turn));
    } else if (outcome.get().results().isEmpty()) {
      costly.add(turn, () -> runCostly(lock, turn), why -> turnAwayCostly(lock, turn, why));
    } else {
      proposeIfRoom(lock, turn, outcome.get());
    }
  }

  /** It ends before the next whose caller has gone. */
  private void runCostly(EntityLock lock, List<Waiter> turn) {
    long firstToken = takeTokens(lock, turn);
    if (firstToken == 0) {
      costly.ended();
      return;
    }
    Records records = reign.state().records();
    List<Patch> patches =
        Stream.concat(
                Stream.of(turn.get(0)),
                turn.stream().skip(1).takeWhile(it -> !it.call.caller().isGone()))
            .map(waiter -> waiter.call.request().getPatch())
            .toList();
    Supplier<PatchTurn> work =
        () ->
            PatchTurn.run(
                records.read(lock.entity, valuesUsedBy(patches)),
                patches,
                firstToken,
                databaseIds,
                partCheck,
                chronicle);
    reign
        .ports()
        .patchers()
        .run(
            () -> output.runIfRoom(work),
            outcome -> {
              costly.ended();
              ran(lock, turn, outcome);
            });
  }

  private IntPredicate valuesUsedBy(List<Patch> patches) {
    return database ->
        patches.stream()
            .flatMap(
                patch ->
                    Stream.concat(
                        patch.getPartsList().stream().map(Part::getDatabase),
                        patch.getOnly().getDatabasesList().stream()))
            .anyMatch(name -> databaseIds.getOrDefault(name, 0) == database);
  }

  /** Those behind it may be cheap, or have callers who still wait. */
  private void turnAwayCostly(EntityLock lock, List<Waiter> turn, Failure why) {
    turnAway(turn.get(0), why);
    goOn(lock, turn.subList(1, turn.size()), LockTable.NO_ENTRY);
  }

  /** The first of them, or 0 if there are none and the turn has been refused. */
  private long takeTokens(EntityLock lock, List<Waiter> turn) {
    long firstToken = reign.tokens().take(turn.size());
    if (firstToken == 0) {
      turn.forEach(waiter -> turnAway(waiter, reign.tokens().whyNone()));
      reign.locks().passOn(lock, LockTable.NO_ENTRY);
    }
    return firstToken;
  }

  /** Thousands may have been admitted while there was room. Those that fit run again alone. */
  private void proposeIfRoom(EntityLock lock, List<Waiter> turn, PatchTurn outcome) {
    List<Waiter> fitting = new ArrayList<>(turn.size());
    for (int n = 0; n < turn.size(); n++) {
      Waiter waiter = turn.get(n);
      Patch patch = waiter.call.request().getPatch();
      List<String> deleted = patch.getDeletesAll() ? outcome.partsWrittenBy(n) : List.of();
      Failure barred = refusalToDelete(waiter.call, deleted);
      Failure noRoom =
          reign.proposals().isShortOfDisk()
              ? reign.proposals().whyFull()
              : receiptBudget.refusalOf(patch);
      Failure full =
          lackOfBacklogRoom(
              waiter.call, patch.getDeletesAll() ? deleted : waiter.call.patchedDatabases());
      if (barred != null) {
        turnAway(waiter, barred);
      } else if (noRoom != null) {
        turnAway(waiter, noRoom);
      } else if (full != null) {
        running.remove(waiter);
        refuse(waiter.call, full);
      } else {
        fitting.add(waiter);
      }
    }
    if (fitting.size() == turn.size()) {
      propose(lock, turn, outcome);
    } else {
      output.release(outcome);
      goOn(lock, fitting, LockTable.NO_ENTRY);
    }
  }

  /** What {@link #admit} and the rights see to for a patch that names its parts. */
  private @Nullable Failure refusalToDelete(Call call, List<String> databases) {
    for (String database : databases) {
      Failure refusal =
          reign.state().queues().open(database) == null
              ? Failures.unknownDatabase(database)
              : reign.state().rights().of(call.request()).refusalToWrite(database);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private void turnAway(Waiter waiter, Failure failure) {
    running.remove(waiter);
    waiter.call.fail(failure);
    close(waiter.call);
  }

  private void goOn(EntityLock lock, List<Waiter> rest, long entry) {
    if (rest.isEmpty()) {
      reign.locks().passOn(lock, entry);
    } else {
      run(lock, rest);
    }
  }

  private void propose(EntityLock lock, List<Waiter> turn, PatchTurn outcome) {
    Intent.Builder intent =
        Intent.newBuilder().setEntity(lock.entity).setBaseVersion(outcome.baseVersion());
    List<Call> calls = new ArrayList<>();
    for (PatchTurn.Result result : outcome.results()) {
      Waiter waiter = turn.get(calls.size());
      running.remove(waiter);
      calls.add(waiter.call);
      if (result.refused() == null) {
        List<String> unknown = waiter.call.unknownParts(outcome::hasCurrentPart);
        Saved saved = unknown.isEmpty() ? result.saved() : without(unknown, result.saved());
        if (result.step().getPartsCount() > 0) {
          intent.addSteps(waiter.call.signed(lostReceipts.traced(result.step(), waiter.call)));
        }
        intent.addReceipts(Outcomes.receiptFor(waiter.call).setSaved(saved));
      } else {
        intent.addReceipts(Outcomes.refusedReceiptFor(waiter.call, result.refused()));
      }
    }
    List<Waiter> rest = turn.subList(calls.size(), turn.size());
    log(
        intent.build(),
        calls,
        entry -> {
          output.release(outcome);
          goOn(lock, rest, entry);
        });
    if (!lock.waiters.isEmpty()) {
      reign.proposals().hurry();
    }
  }

  private static Saved without(List<String> unknown, Saved saved) {
    return saved.toBuilder()
        .clearParts()
        .addAllParts(
            saved.getPartsList().stream()
                .filter(it -> !unknown.contains(it.getDatabase()))
                .toList())
        .addAllUnknownParts(unknown)
        .build();
  }

  private void refuse(Call call, Failure failure) {
    Intent intent =
        Intent.newBuilder()
            .setEntity(call.entity())
            .addReceipts(Outcomes.refusedReceiptFor(call, failure))
            .build();
    log(intent, List.of(call), entry -> {});
  }

  /** The intent has one receipt for each call. */
  private void log(Intent intent, List<Call> calls, LongConsumer then) {
    inLog += calls.size();
    reign
        .proposals()
        .add(
            intent,
            entry -> {
              inLog -= calls.size();
              then.accept(entry);
              long saved = reign.counts().getSavedUpdates() + intent.getStepsCount();
              reign.counts().setSavedUpdates(saved);
              for (int i = 0; i < calls.size(); i++) {
                answer(calls.get(i), Outcomes.answerFrom(intent.getReceipts(i), calls.get(i)));
                close(calls.get(i));
              }
            },
            () -> calls.forEach(call -> call.fail(Failures.OUTCOME_UNKNOWN)));
  }

  private void close(Call call) {
    List<Call> copies = open.remove(Identity.of(call));
    if (copies != null) {
      copies.forEach(copy -> copyBytes -= copy.bytes());
      copiesToRetry.addAll(copies);
    }
  }

  private void answerTooOld(Call call) {
    answer(call, Response.newBuilder().setFailure(Outcomes.TOO_OLD));
  }

  private void answer(Call call, Response.Builder response) {
    if (response.hasSaved()) {
      response.setSaved(
          reign.state().rights().filterFor(call.request()).applyTo(response.getSaved()));
    }
    reign.acknowledgements().send(call, response.setLogTimeMs(reign.proposals().timeMillis()));
  }
}
