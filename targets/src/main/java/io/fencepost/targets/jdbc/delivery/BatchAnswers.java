package io.fencepost.targets.jdbc.delivery;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answers to one batch so far, by each write's place in it. The thread that ends a late call
 * reads them while the delivery's own may still be adding to them.
 */
final class BatchAnswers {
  private static final Set<Verdict> OPEN = Set.of(Verdict.CONFLICT, Verdict.VERDICT_UNSPECIFIED);

  private final List<Write> batch;
  private final List<Answer> answers;

  /**
   * Rejections rest on a transaction that was rolled back, and count once a later one is synced.
   */
  private final Map<Integer, Answer> unsynced = new HashMap<>();

  /** The entities with a write that was left undone. Their later writes are not tried. */
  private final Set<String> stopped = new HashSet<>();

  /** The writes of transactions that failed, perhaps only after they had been committed. */
  private final BitSet inDoubt = new BitSet();

  /** Those of them that only a key has stopped. They may be tried again within this batch. */
  private final Set<String> blocked = new HashSet<>();

  private @Nullable Write lastApplied;
  private boolean hasVerdict;
  private boolean hasPassedConflict;

  BatchAnswers(List<Write> batch) {
    this.batch = batch;
    answers = new ArrayList<>(Collections.nCopies(batch.size(), Answer.getDefaultInstance()));
  }

  synchronized List<Integer> stillOpen(List<Integer> places) {
    return stopped.isEmpty()
        ? places
        : places.stream().filter(it -> !stopped.contains(batch.get(it).getEntity())).toList();
  }

  synchronized void committed(List<Integer> places, List<Answer> given) {
    for (int i = 0; i < places.size(); i++) {
      Answer answer = given.get(i);
      hasPassedConflict |= !blocked.isEmpty() && answer.getVerdict() == Verdict.APPLIED;
      if (answer.getVerdict() == Verdict.APPLIED) {
        lastApplied = batch.get(places.get(i));
      }
      if (answer.getWaits()) {
        stopped.add(batch.get(places.get(i)).getEntity());
      }
      boolean mayBeOwn = answer.getVerdict() == Verdict.STALE && inDoubt.get(places.get(i));
      answers.set(
          places.get(i), mayBeOwn ? answer.toBuilder().setTriedBefore(true).build() : answer);
    }
    synced();
  }

  synchronized void mayHaveCommitted(List<Integer> places) {
    places.forEach(inDoubt::set);
  }

  synchronized void rejected(int place, long heldToken, String words) {
    Answer.Builder answer = Answer.newBuilder().setVerdict(Verdict.REJECTED);
    unsynced.put(place, answer.setToken(heldToken).setMessage(words).build());
  }

  synchronized void conflicted(int place, long heldToken, String words) {
    Answer.Builder answer = Answer.newBuilder().setVerdict(Verdict.CONFLICT);
    unsynced.put(place, answer.setToken(heldToken).setMessage(words).build());
    stopped.add(batch.get(place).getEntity());
    blocked.add(batch.get(place).getEntity());
  }

  /** The writes that a key has refused, and those behind them. They are open again. */
  synchronized List<Integer> blocked() {
    stopped.removeAll(blocked);
    return IntStream.range(0, blocked.isEmpty() ? 0 : batch.size())
        .filter(place -> blocked.contains(batch.get(place).getEntity()))
        .filter(place -> OPEN.contains(answers.get(place).getVerdict()))
        .boxed()
        .toList();
  }

  /** Whether a write has been applied after a key refused another, since this was last asked. */
  synchronized boolean takeProgressPastConflict() {
    boolean had = hasPassedConflict;
    hasPassedConflict = false;
    return had;
  }

  /** While writes are tried again, their earlier answers may become untrue. Returns those. */
  synchronized List<Answer> withdraw(List<Integer> places) {
    return places.stream().map(place -> answers.set(place, Answer.getDefaultInstance())).toList();
  }

  synchronized void putBack(List<Integer> places, List<Answer> withdrawn) {
    for (int i = 0; i < places.size(); i++) {
      answers.set(places.get(i), withdrawn.get(i));
    }
  }

  synchronized void failed(int place, String words) {
    blocked.remove(batch.get(place).getEntity());
    answers.set(place, Answer.newBuilder().setVerdict(Verdict.FAILED).setMessage(words).build());
    stopped.add(batch.get(place).getEntity());
    hasVerdict = true;
  }

  synchronized void leftOpen(List<Integer> places, String words) {
    Answer none = Answer.newBuilder().setMessage(words).build();
    for (int place : places) {
      answers.set(place, none);
      blocked.remove(batch.get(place).getEntity());
      stopped.add(batch.get(place).getEntity());
    }
  }

  synchronized @Nullable Write lastApplied() {
    return lastApplied;
  }

  synchronized boolean needSync() {
    return !unsynced.isEmpty();
  }

  synchronized void synced() {
    unsynced.forEach(answers::set);
    unsynced.clear();
    hasVerdict = true;
  }

  synchronized boolean hasAny() {
    return hasVerdict || needSync();
  }

  synchronized List<Answer> all() {
    return List.copyOf(answers);
  }

  /** Those without a verdict say why the call failed. */
  synchronized Optional<List<Answer>> salvage(String why) {
    if (!hasVerdict) {
      return Optional.empty();
    }
    Answer none = Answer.newBuilder().setMessage(why).build();
    return Optional.of(
        answers.stream()
            .map(it -> it.getVerdict() == Verdict.VERDICT_UNSPECIFIED ? none : it)
            .toList());
  }
}
