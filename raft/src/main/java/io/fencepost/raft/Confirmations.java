package io.fencepost.raft;

import io.fencepost.raft.Message.Check;
import io.fencepost.raft.Message.Checked;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader's proof that it still leads, for grants and reads. A quorum must say so in a round that
 * began after the request. All requests of one turn share a round, and rounds overlap.
 */
final class Confirmations {
  private record Request(long round, Runnable confirmed) {}

  private final Store store;
  private final Timer retry = new Timer();
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final Map<NodeId, Long> answered = new HashMap<>();
  private long round;

  Confirmations(Store store) {
    this.store = store;
  }

  void request(Runnable confirmed) {
    requests.add(new Request(round + 1, confirmed));
  }

  boolean isWaiting() {
    return !requests.isEmpty();
  }

  void take(NodeId from, Checked reply) {
    answered.merge(from, reply.round(), Math::max);
  }

  void forget(NodeId node) {
    answered.remove(node);
  }

  /** Calls back all that is confirmed, and returns whether there was any. */
  boolean finish() {
    if (requests.isEmpty()) {
      return false;
    }
    // Rules confirm_with_old_voters_too, confirm_with_new_voters_too and confirm_with_voters_only.
    long confirmed = store.members().reachedByQuorum(this::answeredBy);
    boolean any = false;
    while (!requests.isEmpty() && requests.element().round <= confirmed) {
      requests.remove().confirmed.run();
      any = true;
    }
    return any;
  }

  void tick(long nowNanos) {
    if (needsRound()) {
      round++;
      retry.start(store.settings.retryNanos());
    } else if (!retry.fires(isWaiting(), store.settings.retryNanos(), nowNanos)) {
      return;
    }
    Members members = store.members();
    for (NodeId node : members.named()) {
      if (members.isVoter(node) && answeredBy(node) < round && store.host.isAlive(node)) {
        store.send(node, new Check(store.term(), round));
      }
    }
  }

  long nanosLeft(long nowNanos) {
    return needsRound() ? 0 : retry.nanosLeft(nowNanos);
  }

  private boolean needsRound() {
    return !requests.isEmpty() && requests.getLast().round > round;
  }

  private long answeredBy(NodeId node) {
    return node.equals(store.self) ? round : answered.getOrDefault(node, 0L);
  }
}
