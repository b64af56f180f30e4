package io.fencepost.raft;

import com.google.common.collect.Sets;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Question;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Asks the guard's question, again and again, and keeps each node's latest answer of a round. */
final class Inquiry {
  /** After a power loss all replicas of all nodes wait at once, and in processes that are cold. */
  private static final int REPEATS_FOR_THE_ANSWERED = 10;

  private final Store store;
  private final Timer timer = new Timer();
  private final Map<NodeId, Answer> answers = new TreeMap<>();
  private final Set<NodeId> asked = new HashSet<>();

  /** Where to look for the members, if the disk names old ones or none. */
  private final Set<NodeId> hints = new TreeSet<>();

  private Set<NodeId> expected = Set.of();
  private boolean open;
  private boolean hasNews;
  private long round;
  private long repeats;

  Inquiry(Store store) {
    this.store = store;
  }

  /** Only answers to questions that are asked from now on will count. */
  void beginRound() {
    endRound();
    round = store.host.random();
    open = true;
    hasNews = true;
  }

  void endRound() {
    open = false;
    answers.clear();
    asked.clear();
  }

  void stop() {
    endRound();
    timer.stop();
  }

  /** It has a leader, who knows the members. */
  void finish() {
    if (open || !timer.isStopped()) {
      stop();
      hints.clear();
    }
  }

  boolean isOpen() {
    return open;
  }

  void expect(List<NodeId> voters) {
    expected = new TreeSet<>(voters);
    hasNews = true;
  }

  void hint(NodeId node) {
    hasNews |= !node.equals(store.self) && hints.add(node);
  }

  void hear(NodeId from, Answer answer) {
    if (open && answer.round() == round) {
      answers.put(from, answer);
      hasNews = true;
    }
  }

  /** That node has restarted, so it may have forgotten that it heard of this replica's restart. */
  void forget(NodeId node) {
    answers.remove(node);
    askAgain(node);
  }

  void askAgain(NodeId node) {
    asked.remove(node);
    hasNews = true;
  }

  void reconsider() {
    hasNews = true;
  }

  /**
   * Now and then it asks those who have answered too, since what made the asker wait may be over.
   */
  void tick(long everyNanos, long nowNanos) {
    boolean due = timer.fires(true, everyNanos, nowNanos);
    if (due && !open) {
      beginRound();
    } else if (due) {
      boolean asksAll = ++repeats % REPEATS_FOR_THE_ANSWERED == 0;
      asked.removeIf(node -> asksAll || !answers.containsKey(node));
      hasNews = true;
    }
  }

  boolean hasHeardAllAlive(Set<NodeId> unheard) {
    return !answers.isEmpty() && unheard.stream().noneMatch(store.host::isHeard);
  }

  boolean takeNews() {
    boolean had = open && hasNews;
    hasNews = false;
    return had;
  }

  Survey survey(Answer own, Set<NodeId> idleBefore) {
    Map<NodeId, Answer> all = new TreeMap<>(answers);
    all.put(store.self, own);
    return new Survey(all, idleBefore, expected);
  }

  void ask(Set<NodeId> awaited) {
    for (NodeId node : Sets.union(awaited, hints)) {
      if (!node.equals(store.self) && store.host.isHeard(node) && asked.add(node)) {
        store.send(node, new Question(round, awaited.contains(node)));
      }
    }
  }

  long nanosLeft(long nowNanos) {
    return open && hasNews ? 0 : timer.nanosLeft(nowNanos);
  }
}
