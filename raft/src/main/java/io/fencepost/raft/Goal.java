package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;

/**
 * The members that a leader should work towards.
 *
 * @param suspended those of the voters who should not count for now, but keep their data
 */
public record Goal(ImmutableSortedSet<NodeId> voters, ImmutableSortedSet<NodeId> suspended) {
  public Goal {
    checkArgument(voters.containsAll(suspended), "only a voter can be suspended");
    checkArgument(
        voters.size() - suspended.size() >= Members.majorityOf(voters),
        "a majority of %s must stay",
        voters);
  }

  public static Goal of(Collection<NodeId> voters) {
    return new Goal(ImmutableSortedSet.copyOf(voters), ImmutableSortedSet.of());
  }

  public Goal suspending(Collection<NodeId> nodes) {
    return new Goal(voters, ImmutableSortedSet.copyOf(nodes));
  }

  /** Those who should vote now. */
  public Set<NodeId> active() {
    return Sets.difference(voters, suspended);
  }
}
