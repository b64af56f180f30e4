package io.fencepost.core.reign;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Receipts;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Step;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a patch from running again if its receipt went with a restore, an override or a take-over.
 * A write id shows its age, but a key does not. So an update tells its databases of its key. Where
 * an entity {@linkplain Receipts#mayBeLost has lost receipts}, a key is new only once they say so.
 */
final class LostReceipts {
  private static final Failure MAY_HAVE_RUN =
      Failures.ofThisCopy(
          Code.TOO_OLD,
          "Receipts of this entity were lost in a restore, an override or a take-over, and an earlier copy may have been saved."
              + " This copy did nothing. Look for its parts in the entity, and for its events in their database.");

  /** A client would take TOO_OLD for a refusal, if it has not itself lost a copy. */
  private static final Failure KEY_MAY_HAVE_RUN =
      MAY_HAVE_RUN.toBuilder().setCode(Code.OUTCOME_UNKNOWN).setStaysUnknown(true).build();

  private static final long LONGEST_WAIT_MILLIS = 2_000;
  private static final long MAX_HELD_BYTES = 32 << 20;
  private static final int MAX_KEYS_IN_A_CALL = 256;

  /** Two of these are never equal. */
  private static final class Held {
    final Call call;
    final Runnable isNew;
    final Consumer<Failure> turnAway;

    Held(Call call, Runnable isNew, Consumer<Failure> turnAway) {
      this.call = call;
      this.isNew = isNew;
      this.turnAway = turnAway;
    }
  }

  private final Context reign;
  private final KeyTraces traces;
  private final Map<Held, Timers.Timer> held = new LinkedHashMap<>();
  private final SetMultimap<ApplyQueue, Held> unanswered = LinkedHashMultimap.create();
  private final Set<ApplyQueue> beingAsked = new HashSet<>();
  private long heldBytes;

  LostReceipts(Context reign) {
    this.reign = reign;
    traces = new KeyTraces(reign.settings().idempotencyKeyMillis());
  }

  /** The patch's update, with what its databases are to keep of its key. */
  Step traced(Step step, Call patch) {
    if (!patch.request().getPatch().hasIdempotencyKey()) {
      return step;
    }
    KeyTrace trace = traceOf(patch);
    Step.Builder traced = step.toBuilder();
    traced.getPartsBuilderList().forEach(part -> part.setKey(trace));
    return traced.build();
  }

  /** Takes a patch without a receipt. One callback follows, at once unless there is a doubt. */
  void check(Call call, Runnable isNew, Consumer<Failure> turnAway) {
    List<ApplyQueue> doubted = doubtedBy(call);
    if (doubted.isEmpty()) {
      isNew.run();
    } else if (call.request().getPatch().hasWriteId()) {
      turnAway.accept(MAY_HAVE_RUN);
    } else if (held.size() >= reign.settings().maxWaiters() || heldBytes >= MAX_HELD_BYTES) {
      turnAway.accept(Failures.busy("Too many patches wait for their keys to be looked up."));
    } else {
      Held patch = new Held(call, isNew, turnAway);
      Runnable giveUp = () -> turnAway(patch, unasked("No answer has come in time."));
      held.put(patch, reign.timers().after(LONGEST_WAIT_MILLIS, giveUp));
      heldBytes += call.bytes();
      doubted.forEach(queue -> unanswered.put(queue, patch));
      doubted.forEach(this::ask);
    }
  }

  void end() {
    held.keySet().forEach(patch -> patch.call.fail(Failures.NOT_LEADER));
  }

  private List<ApplyQueue> doubtedBy(Call call) {
    Patch patch = call.request().getPatch();
    Receipts receipts = reign.state().receipts();
    if (patch.hasWriteId() && !receipts.predatesOverride(patch.getWriteId())) {
      return List.of();
    }
    List<String> named = call.patchedDatabases();
    return reign.state().queues().all().stream()
        .filter(queue -> patch.getDeletesAll() || named.contains(queue.database().getName()))
        .filter(queue -> receipts.mayBeLost(call.entity(), queue.database()))
        .toList();
  }

  private void ask(ApplyQueue queue) {
    if (queue.isPaused()) {
      List.copyOf(unanswered.get(queue))
          .forEach(it -> turnAway(it, unasked("'" + queue.database().getName() + "' is paused.")));
    }
    List<Held> batch = unanswered.get(queue).stream().limit(MAX_KEYS_IN_A_CALL).toList();
    if (batch.isEmpty() || !beingAsked.add(queue)) {
      return;
    }
    reign
        .ports()
        .databases()
        .mayHaveHad(
            queue.database(),
            batch.stream().flatMap(patch -> questionsAbout(patch.call)).toList(),
            answers -> {
              for (int i = 0; i < batch.size(); i++) {
                heard(batch.get(i), queue, answers.get(2 * i), answers.get(2 * i + 1));
              }
              askNext(queue);
            },
            error -> {
              String why = "'%s' has failed (%s).".formatted(queue.database().getName(), error);
              batch.forEach(patch -> turnAway(patch, unasked(why)));
              askNext(queue);
            });
  }

  private void askNext(ApplyQueue queue) {
    beingAsked.remove(queue);
    ask(queue);
  }

  private void heard(Held patch, ApplyQueue from, boolean mayHaveHad, boolean cannotTell) {
    unanswered.remove(from, patch);
    if (cannotTell) {
      turnAway(patch, untold(from.database().getName()));
    } else if (mayHaveHad) {
      turnAway(patch, KEY_MAY_HAVE_RUN);
    } else if (!unanswered.containsValue(patch) && release(patch)) {
      patch.isNew.run();
    }
  }

  private void turnAway(Held patch, Failure why) {
    if (release(patch)) {
      patch.turnAway.accept(why);
    }
  }

  /** False if it has had its answer. */
  private boolean release(Held patch) {
    Timers.Timer patience = held.remove(patch);
    if (patience == null) {
      return false;
    }
    reign.timers().cancel(patience);
    heldBytes -= patch.call.bytes();
    List.copyOf(unanswered.keySet()).forEach(queue -> unanswered.remove(queue, patch));
    return true;
  }

  private static Failure untold(String database) {
    return KEY_MAY_HAVE_RUN.toBuilder()
        .setDetail(
            MAY_HAVE_RUN.getDetail()
                + " '"
                + database
                + "' cannot tell whether any key of this entity is new, since an earlier version or a repair has lately written there without keys."
                + " That ends within twice idempotency_key_millis. Until then, use `update` or a patch without a key of your own.")
        .build();
  }

  private static Failure unasked(String why) {
    return Failures.busy(
        "Receipts of this entity were lost, so its databases must say whether the key is new. "
            + why);
  }

  /** Whether the database has had the key, and whether a repair may have gone past it. */
  private Stream<AskedKey> questionsAbout(Call patch) {
    AskedKey.Builder asked = AskedKey.newBuilder().setEntity(patch.entity());
    return Stream.of(
        asked.setKey(traceOf(patch)).build(),
        asked.setKey(traces.ofAnyKey(patch.entity())).setOnlyUnexpired(true).build());
  }

  private KeyTrace traceOf(Call patch) {
    return traces.of(patch.entity(), patch.request().getPatch().getIdempotencyKey());
  }
}
