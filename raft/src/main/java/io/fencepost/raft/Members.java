package io.fencepost.raft;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Who holds a shard.
 *
 * @param outgoing the earlier voters while the voters change, and otherwise empty. A quorum then
 *     takes a majority of each set.
 * @param learners are sent the log, and count for nothing
 * @param suspended keep their data and their seats, but count for nothing. One that is on its way
 *     back is a learner too.
 */
public record Members(
    ImmutableSortedSet<NodeId> voters,
    ImmutableSortedSet<NodeId> outgoing,
    ImmutableSortedSet<NodeId> learners,
    ImmutableSortedSet<NodeId> suspended) {
  public static final Members NOBODY = of(Set.of());

  public static Members of(Collection<NodeId> voters) {
    return of(voters, Set.of(), Set.of(), Set.of());
  }

  public static Members of(
      Collection<NodeId> voters,
      Collection<NodeId> outgoing,
      Collection<NodeId> learners,
      Collection<NodeId> suspended) {
    return new Members(
        ImmutableSortedSet.copyOf(voters),
        ImmutableSortedSet.copyOf(outgoing),
        ImmutableSortedSet.copyOf(learners),
        ImmutableSortedSet.copyOf(suspended));
  }

  public boolean isJoint() {
    return !outgoing.isEmpty();
  }

  public boolean isVoter(NodeId node) {
    return voters.contains(node) || outgoing.contains(node);
  }

  /** All who are sent the log. */
  public Set<NodeId> named() {
    return Sets.union(Sets.union(voters, outgoing), learners);
  }

  /** All who vote, or will again when they are back. */
  public Set<NodeId> seats() {
    return Sets.union(voters, suspended);
  }

  /** Whether no change is under way. A voter may be suspended. */
  public boolean isCalm() {
    return !isJoint() && learners.isEmpty();
  }

  /** Whether that node must keep its data. */
  public boolean lists(NodeId node) {
    return isVoter(node) || learners.contains(node) || suspended.contains(node);
  }

  List<Set<NodeId>> voterSets() {
    return isJoint() ? List.of(voters, outgoing) : List.of(voters);
  }

  boolean isQuorum(Predicate<NodeId> agrees) {
    return reachedByQuorum(node -> agrees.test(node) ? 1 : 0) == 1;
  }

  /** The highest value that a quorum has reached. */
  long reachedByQuorum(ToLongFunction<NodeId> reached) {
    long value = reachedByMajority(voters, reached);
    return isJoint() ? Math.min(value, reachedByMajority(outgoing, reached)) : value;
  }

  static int majorityOf(Set<NodeId> voters) {
    return voters.size() / 2 + 1;
  }

  private static long reachedByMajority(
      ImmutableSortedSet<NodeId> voters, ToLongFunction<NodeId> reached) {
    List<NodeId> nodes = voters.asList();
    long[] values = new long[nodes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = reached.applyAsLong(nodes.get(i));
    }
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[values.length - majorityOf(voters)];
  }

  @Override
  public String toString() {
    return voters
        + (isJoint() ? " from " + outgoing : "")
        + (learners.isEmpty() ? "" : " learners " + learners)
        + (suspended.isEmpty() ? "" : " suspended " + suspended);
  }
}
