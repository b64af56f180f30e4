package io.fencepost.core.reign;

import static java.util.Objects.requireNonNull;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.RowWait;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * While any database is importing, holds each lock, patch and read back until its entity's rows are
 * adopted, or are known not to exist. Either stays true, so all that follows can go by the record
 * alone. A commit needs no check: its grant came this way, since an import begins with a reign.
 *
 * <p>A request that allows unknown parts goes ahead if a row cannot be had, and carries the list of
 * such databases with it ({@link Call#unseen}). Its answer names them, and its grant cannot write
 * them.
 *
 * <p>A request that outlives a reign brings along how long each database has kept it waiting, so
 * that a change of leader does not double its wait.
 *
 * <p>A refusal here speaks for one copy of a request, and uses up no token or idempotency key.
 */
final class Imports {
  private static final long MAX_HELD_BYTES = 64 << 20;

  private static final long LONGEST_WAIT_MILLIS = 2_000;

  /** However long earlier leaders have waited, this one asks for itself. */
  private static final long SHORTEST_WAIT_MILLIS = 250;

  /** A longer time between two ticks is a stall of the leader's, and no database's fault. */
  private static final long LONGEST_TICK_NANOS = 100_000_000;

  private static final Adoption OVERDUE = Adoption.unavailable("The row has not come in time.");
  private static final String PAUSED =
      "The database is paused, and so may be in the middle of a restore. Resume it first.";
  private static final String WAS_PAUSED =
      "The database was paused meanwhile, so a restore may have brought back rows that were passed.";
  private static final String LEAPT =
      "The restart guard was overridden meanwhile, so rows that were adopted may have been lost.";

  private final Context reign;
  private final Consumer<Call> letIn;
  private final Consumer<Call> answerFromReceipt;
  private final List<Adopter> adopters;
  private final Map<String, HeldEntity> held = new LinkedHashMap<>();
  private final Set<ImportPage> pages = new LinkedHashSet<>();
  private int heldCalls;
  private long heldBytes;
  private long tickedNanos;
  private long awakeNanos;

  Imports(Context reign, Consumer<Call> letIn, Consumer<Call> answerFromReceipt) {
    this.reign = reign;
    this.letIn = letIn;
    tickedNanos = reign.ports().nanoClock().getAsLong();
    this.answerFromReceipt = answerFromReceipt;
    adopters =
        reign.state().queues().all().stream()
            .map(ApplyQueue::database)
            .filter(Database::getImporting)
            .map(database -> new Adopter(reign, database))
            .toList();
  }

  /** It is the same for the whole reign. */
  boolean areUnderWay() {
    return !adopters.isEmpty();
  }

  /**
   * A commit from before a leap may have been delivered by a past whose receipts are lost. Only the
   * adoption of its rows shows that, so it must not be refused before.
   */
  boolean holdsBack(Call commit) {
    long token = commit.request().getCommit().getToken();
    return token < reign.state().firstTokenOfReign()
        && adopters.stream().anyMatch(it -> reign.state().mayBeOfLostPast(it.database(), token));
  }

  /**
   * Takes such a commit, a lock, a patch or a read, or a cancel, which must not overtake its lock.
   */
  void offer(Call call) {
    HeldEntity entity = held.get(call.entity());
    if (hasReceipt(call)) {
      (call.request().hasPatch() ? answerFromReceipt : letIn).accept(call);
    } else {
      HeldEntity waiting = entity == null ? new HeldEntity(call.entity()) : entity;
      call.request().getRowWaitsList().forEach(wait -> carryOver(waiting, wait));
      consider(waiting, call);
    }
  }

  /** For the import command. */
  void adopt(AdoptRequest request, Consumer<AdoptResponse> done, Consumer<Failure> failed) {
    Adopter adopter =
        adopters.stream()
            .filter(it -> it.database().equals(request.getDatabase()))
            .findFirst()
            .orElse(null);
    if (adopter == null) {
      failed.accept(Failures.busy(Failures.OTHER_DESCRIPTION));
    } else if (adopter.isPaused()) {
      // Not BUSY, or the command would go on later from a listing that may have lacked rows.
      failed.accept(Failures.ofThisCopy(Code.PRECONDITION_FAILED, PAUSED));
    } else if (isFromBeforeALeap(request)) {
      failed.accept(Failures.ofThisCopy(Code.PRECONDITION_FAILED, LEAPT));
    } else if (isFromBeforeAPause(request)) {
      failed.accept(Failures.ofThisCopy(Code.PRECONDITION_FAILED, WAS_PAUSED));
    } else if (pages.size() >= ImportPage.MAX_OPEN) {
      failed.accept(Failures.busy("The shard has enough rows to adopt."));
    } else {
      ImportPage page = new ImportPage(reign, adopter, request, done, failed, pages::remove);
      pages.add(page);
      page.begin();
    }
  }

  void advance(long nowNanos) {
    awakeNanos += Math.min(nowNanos - tickedNanos, LONGEST_TICK_NANOS);
    tickedNanos = nowNanos;
    adopters.forEach(Adopter::advance);
  }

  void end() {
    for (HeldEntity entity : held.values()) {
      List<RowWait> waits = entity.waitsAt(awakeMillis());
      entity.calls.stream()
          .filter(call -> !call.request().hasCancel())
          .forEach(call -> call.after(waits).fail(Failures.NOT_LEADER));
    }
    List.copyOf(pages).forEach(page -> page.fail(Failures.NOT_LEADER));
  }

  /** A run's first request has no rows, and asks where to begin. */
  private boolean isFromBeforeALeap(AdoptRequest request) {
    long leap = reign.state().lastLeap();
    return leap != 0
        && (request.getEntitiesCount() > 0 || request.getBookmark().getRows() > 0)
        && !request.getBookmark().getLeapsList().contains(leap);
  }

  private boolean isFromBeforeAPause(AdoptRequest request) {
    ApplyQueue queue = reign.state().queues().withId(request.getDatabase().getId());
    return (request.getEntitiesCount() > 0 || request.getBookmark().getSerializedSize() > 0)
        && !request.getBookmark().getLeapsList().containsAll(queue.pauseMarks());
  }

  /** A write that has ended gets the same answer again, whatever state the database is in. */
  private boolean hasReceipt(Call call) {
    return isWrite(call)
        && reign.state().receipts().find(call.entity(), Outcomes.receiptFor(call).build()) != null;
  }

  /** Lets the request in, refuses it, or holds it. */
  private void consider(HeldEntity entity, Call call) {
    boolean isFull =
        heldCalls >= reign.settings().maxWaiters()
            || (isWrite(call) && heldBytes >= MAX_HELD_BYTES);
    if (call.request().hasCancel()) {
      if (isFull || entity.calls.stream().noneMatch(it -> isCancelledBy(it, call))) {
        letIn.accept(call);
      } else {
        hold(entity, call, List.of());
      }
      return;
    }
    HeldEntity.Prospect prospect =
        entity.prospectOf(call, reign.state().rights().filterFor(call.request()), adopters);
    if (prospect.refusal() != null) {
      call.fail(prospect.refusal());
    } else if (prospect.awaited().isEmpty()) {
      letIn.accept(call.without(prospect.unseen()).after(entity.waitsAt(awakeMillis())));
    } else if (isFull) {
      call.fail(Failures.busy("Too many requests wait for their rows to be imported."));
    } else {
      hold(entity, call, prospect.awaited());
    }
  }

  private static boolean isWrite(Call call) {
    return call.request().hasPatch() || call.request().hasCommit();
  }

  private static boolean isCancelledBy(Call call, Call cancel) {
    return call.request().getId() == cancel.request().getId()
        && call.caller().equals(cancel.caller());
  }

  private void hold(HeldEntity entity, Call call, List<Adopter> awaited) {
    if (held.putIfAbsent(entity.key, entity) == null) {
      entity.patience = reign.timers().after(LONGEST_WAIT_MILLIS, () -> giveUp(entity));
    }
    entity.calls.add(call);
    heldCalls++;
    heldBytes += call.bytes();
    for (Adopter adopter : awaited) {
      if (entity.asked.add(adopter)) {
        entity.sinceMillis.putIfAbsent(adopter, awakeMillis());
        adopter.adopt(entity.key, /* urgent= */ true, adoption -> heard(entity, adopter, adoption));
      }
    }
  }

  private void carryOver(HeldEntity entity, RowWait wait) {
    long waitedMillis = Math.min(Integer.toUnsignedLong(wait.getWaitedMs()), LONGEST_WAIT_MILLIS);
    long sinceMillis = awakeMillis() - waitedMillis;
    for (Adopter adopter : adopters) {
      if (adopter.database().getId() == wait.getDatabase()
          && sinceMillis < entity.sinceMillis.getOrDefault(adopter, Long.MAX_VALUE)) {
        entity.sinceMillis.put(adopter, sinceMillis);
        long leftMillis = Math.max(SHORTEST_WAIT_MILLIS, LONGEST_WAIT_MILLIS - waitedMillis);
        reign.timers().after(leftMillis, () -> giveUpOn(entity, adopter));
      }
    }
  }

  private void giveUpOn(HeldEntity entity, Adopter adopter) {
    if (adopter.owesRow(entity.key) && !entity.heard.containsKey(adopter)) {
      heard(entity, adopter, OVERDUE);
    }
  }

  private long awakeMillis() {
    return awakeNanos / 1_000_000;
  }

  private void giveUp(HeldEntity entity) {
    adopters.forEach(adopter -> entity.heard.putIfAbsent(adopter, OVERDUE));
    reconsider(entity);
  }

  private void heard(HeldEntity entity, Adopter from, Adoption adoption) {
    if (!entity.calls.isEmpty()) {
      entity.heard.put(from, adoption);
      reconsider(entity);
    }
  }

  /** What was heard is forgotten with the last request, so the next one asks anew. */
  private void reconsider(HeldEntity entity) {
    List<Call> calls = List.copyOf(entity.calls);
    entity.calls.clear();
    heldCalls -= calls.size();
    calls.forEach(call -> heldBytes -= call.bytes());
    calls.forEach(call -> consider(entity, call));
    if (entity.calls.isEmpty()) {
      held.remove(entity.key);
      reign.timers().cancel(requireNonNull(entity.patience));
    }
  }
}
