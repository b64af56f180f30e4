package io.fencepost.node.replication;

import com.alipay.sofa.jraft.util.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The sets of voters of which a leader's confirmation needs a majority each. They follow its latest
 * configuration, and are read without a lock. Counting a set for too long is always safe.
 */
final class Quorums {
  /**
   * Rule confirm_with_voters_only: no learner is among them.
   *
   * @param others all of them but this node
   */
  record Sets(List<List<String>> each, Map<String, Endpoint> others) {
    static Sets of(String self, List<List<String>> each) {
      Map<String, Endpoint> others = new TreeMap<>();
      each.forEach(set -> set.forEach(voter -> others.put(voter, Group.peer(voter).getEndpoint())));
      others.remove(self);
      return new Sets(each, others);
    }
  }

  private final String self;
  private final Supplier<List<String>> newHalf;
  private long term;
  private volatile Sets sets;

  /**
   * @param newHalf reads JRaft's latest configuration
   */
  Quorums(String self, Supplier<List<String>> newHalf) {
    this.self = self;
    this.newHalf = newHalf;
    this.sets = Sets.of(self, List.of());
  }

  Sets sets() {
    return sets;
  }

  /**
   * JRaft announces a leader once its first configuration is committed, so an old half is over by
   * then. It does so again after a failed transfer, which changes nothing.
   *
   * @return rule leaving_leader_serves_nothing: whether it may begin a reign
   */
  boolean beginTerm(long newTerm) {
    List<String> voters = newHalf.get();
    synchronized (this) {
      if (newTerm > term) {
        term = newTerm;
        sets = Sets.of(self, List.of(voters));
      }
    }
    return voters.contains(self);
  }

  /** Rules confirm_with_old_voters_too and confirm_with_new_voters_too. Call it before JRaft. */
  synchronized void beginChange(long inTerm, List<String> oldVoters, List<String> newVoters) {
    if (inTerm == term) {
      sets = Sets.of(self, List.of(oldVoters, newVoters));
    }
  }

  /** Once the change is committed, or is known never to have reached the log. */
  synchronized void endChange(long inTerm, List<String> voters) {
    if (inTerm == term) {
      sets = Sets.of(self, List.of(voters));
    }
  }
}
