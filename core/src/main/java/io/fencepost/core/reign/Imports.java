package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.Failures;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * While any database is importing, holds each lock, patch and read back until its entity's rows are
 * adopted, or are known not to exist. Either stays true, so all that follows can go by the record
 * alone. A commit needs no check: its grant came this way, since an import begins with a reign.
 *
 * <p>A refusal here speaks for one copy of a request, and uses up no token or idempotency key.
 */
final class Imports {
  private static final long LONGEST_WAIT_MILLIS = 2_000;
  private static final String LEAPT =
      "The restart guard was overridden meanwhile, so rows that were adopted may have been lost.";

  /** One entity's requests, in order of arrival, and the databases that they still wait for. */
  private static final class Held {
    final String entity;
    final List<Call> calls = new ArrayList<>(1);
    final List<Adopter> awaited;
    Timers.@Nullable Timer patience;

    Held(String entity, List<Adopter> awaited) {
      this.entity = entity;
      this.awaited = new ArrayList<>(awaited);
    }
  }

  private final Context reign;
  private final Consumer<Call> letIn;
  private final Consumer<Call> answerFromReceipt;
  private final List<Adopter> adopters;
  private final Map<String, Held> held = new LinkedHashMap<>();
  private final Set<ImportPage> pages = new LinkedHashSet<>();
  private int heldCalls;

  Imports(Context reign, Consumer<Call> letIn, Consumer<Call> answerFromReceipt) {
    this.reign = reign;
    this.letIn = letIn;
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

  /** Takes a lock, a patch or a read, or a cancel, which must not overtake its lock. */
  void offer(Call call) {
    Held entity = held.get(call.entity());
    boolean isFull = heldCalls >= reign.settings().maxWaiters();
    if (hasReceipt(call)) {
      answerFromReceipt.accept(call);
    } else if (call.request().hasCancel() && (entity == null || isFull)) {
      letIn.accept(call);
    } else if (isFull) {
      call.fail(Failures.busy("Too many requests wait for their rows to be imported."));
    } else {
      (entity == null ? hold(call.entity()) : entity).calls.add(call);
      heldCalls++;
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
      failed.accept(Failures.busy("The shard does not import that database as it is described."));
    } else if (isFromBeforeALeap(request)) {
      failed.accept(Failures.ofThisCopy(Code.PRECONDITION_FAILED, LEAPT));
    } else if (pages.size() >= ImportPage.MAX_OPEN) {
      failed.accept(Failures.busy("The shard has enough rows to adopt."));
    } else {
      ImportPage page = new ImportPage(reign, request, done, failed, pages::remove);
      pages.add(page);
      page.begin(adopter);
    }
  }

  void advance() {
    adopters.forEach(Adopter::advance);
  }

  void end() {
    for (Held entity : held.values()) {
      entity.calls.stream()
          .filter(call -> !call.request().hasCancel())
          .forEach(call -> call.fail(Failures.NOT_LEADER));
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

  /** A patch that has ended gets the same answer again, whatever state the database is in. */
  private boolean hasReceipt(Call call) {
    return call.request().hasPatch()
        && reign.state().receipts().find(call.entity(), Outcomes.receiptFor(call).build()) != null;
  }

  private Held hold(String key) {
    Held entity = new Held(key, adopters);
    held.put(key, entity);
    entity.patience = reign.timers().after(LONGEST_WAIT_MILLIS, () -> giveUp(entity));
    for (Adopter adopter : adopters) {
      adopter.adopt(key, /* urgent= */ true, adoption -> heard(entity, adopter, adoption));
    }
    return entity;
  }

  private void giveUp(Held entity) {
    heard(entity, entity.awaited.get(0), Adoption.unavailable("The row has not come in time."));
  }

  private void heard(Held entity, Adopter from, Adoption adoption) {
    if (!entity.awaited.remove(from)) {
      return;
    }
    switch (adoption.kind()) {
      case UNFIT -> release(entity, refusal(from, adoption.why() + " Repair the row there."));
      case UNAVAILABLE -> release(entity, refusal(from, adoption.why()));
      case ADOPTED, HAD_PART, NO_ROW -> {
        if (entity.awaited.isEmpty()) {
          release(entity, null);
        }
      }
    }
  }

  private void release(Held entity, @Nullable Failure refusal) {
    entity.awaited.clear();
    held.remove(entity.entity);
    heldCalls -= entity.calls.size();
    if (entity.patience != null) {
      reign.timers().cancel(entity.patience);
    }
    for (Call call : entity.calls) {
      if (refusal == null || call.request().hasCancel()) {
        letIn.accept(call);
      } else {
        call.fail(refusal);
      }
    }
    entity.calls.clear();
  }

  private static Failure refusal(Adopter adopter, String why) {
    return Failures.busy(
        "'%s' is being imported, and this entity's row has to be adopted first. %s"
            .formatted(adopter.database().getName(), why));
  }
}
