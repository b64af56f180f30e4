package io.fencepost.core.reign;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.HeldRow;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads rows of one database for the requests that wait for it. However many they are, they share a
 * few calls, and each gets a row that was read after it asked. A call that fails is made again.
 */
final class RowReader {
  private static final long RETRY_MILLIS = 250;
  private static final int MAX_CALLS = 2;
  private static final int MAX_TOKENS = 1_000;
  private static final int FIRST_VALUES = 16;
  private static final int MAX_VALUES = 256;

  /** Well below what a target refuses to read in one call. */
  private static final int SMALL_ANSWER_BYTES = 1 << 20;

  interface Asker {
    void shown(HeldRow row);

    /** A call has failed, and it goes on waiting. */
    void delayed();
  }

  private final Context reign;
  private final ApplyQueue queue;
  private final boolean withValues;
  private final SetMultimap<String, Asker> unanswered = LinkedHashMultimap.create();
  private final SetMultimap<String, Asker> unsent = LinkedHashMultimap.create();
  private int calls;

  /** Large rows may not fit one call, and one row that cannot be read fails the whole call. */
  private int mostValues = FIRST_VALUES;

  private boolean isDue;
  private boolean failing;
  private long silentSinceNanos;

  RowReader(Context reign, ApplyQueue queue, boolean withValues) {
    this.reign = reign;
    this.queue = queue;
    this.withValues = withValues;
  }

  /** The answer comes after this has returned, and never while the database stays paused. */
  void read(String entity, Asker asker) {
    if (isIdle()) {
      endSilence();
    }
    unanswered.put(entity, asker);
    unsent.put(entity, asker);
    sendAfter(0);
  }

  void cancel(String entity, Asker asker) {
    unanswered.remove(entity, asker);
    unsent.remove(entity, asker);
  }

  /** For how long the database has owed an answer. A failure counts as for ever. */
  long silentMillis() {
    if (isIdle()) {
      return 0;
    }
    return failing ? Long.MAX_VALUE : (nowNanos() - silentSinceNanos) / 1_000_000;
  }

  private boolean isIdle() {
    return calls == 0 && !isDue;
  }

  private void sendAfter(long millis) {
    if (!isDue) {
      isDue = true;
      reign.timers().after(millis, this::sendAll);
    }
  }

  private void sendAll() {
    isDue = false;
    while (calls < MAX_CALLS && !unsent.isEmpty() && !queue.isPaused()) {
      List<String> entities = new ArrayList<>();
      Iterables.limit(unsent.keySet(), withValues ? mostValues : MAX_TOKENS).forEach(entities::add);
      SetMultimap<String, Asker> sent = LinkedHashMultimap.create();
      entities.forEach(entity -> sent.putAll(entity, unsent.removeAll(entity)));
      calls++;
      reign
          .ports()
          .databases()
          .read(
              queue.database(),
              entities,
              withValues,
              rows -> answered(entities, sent, rows),
              why -> answered(entities, sent, List.of()));
    }
  }

  /** Calls grow long only while they are full, and their rows are small. */
  private int mostValuesAfter(List<HeldRow> rows) {
    boolean isFullAndSmall =
        rows.size() >= mostValues
            && rows.stream().mapToLong(it -> it.getValue().size()).sum() < SMALL_ANSWER_BYTES;
    return mostValues < FIRST_VALUES || isFullAndSmall
        ? Math.min(MAX_VALUES, mostValues + 1)
        : mostValues;
  }

  private void answered(
      List<String> entities, SetMultimap<String, Asker> sent, List<HeldRow> rows) {
    calls--;
    endSilence();
    failing = rows.size() != entities.size();
    mostValues = failing ? Math.max(1, entities.size() / 2) : mostValuesAfter(rows);
    if (failing || !unsent.isEmpty()) {
      sendAfter(failing ? RETRY_MILLIS : 0);
    }
    if (failing) {
      sent.entries().retainAll(unanswered.entries());
      unsent.putAll(sent);
      sent.values().forEach(Asker::delayed);
      return;
    }
    for (int i = 0; i < rows.size(); i++) {
      for (Asker asker : sent.get(entities.get(i))) {
        if (unanswered.remove(entities.get(i), asker)) {
          asker.shown(rows.get(i));
        }
      }
    }
  }

  private void endSilence() {
    failing = false;
    silentSinceNanos = nowNanos();
  }

  private long nowNanos() {
    return reign.ports().nanoClock().getAsLong();
  }
}
