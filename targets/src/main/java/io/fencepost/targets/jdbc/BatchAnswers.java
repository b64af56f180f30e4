package io.fencepost.targets.jdbc;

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

/**
 * The answers to one batch so far, by each write's place in it. The thread that ends a late call
 * reads them while the delivery's own may still be adding to them.
 */
final class BatchAnswers {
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

  private boolean hasVerdict;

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

  synchronized void failed(int place, String words) {
    answers.set(place, Answer.newBuilder().setVerdict(Verdict.FAILED).setMessage(words).build());
    stopped.add(batch.get(place).getEntity());
    hasVerdict = true;
  }

  synchronized void leftOpen(List<Integer> places, String words) {
    Answer none = Answer.newBuilder().setMessage(words).build();
    for (int place : places) {
      answers.set(place, none);
      stopped.add(batch.get(place).getEntity());
    }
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
