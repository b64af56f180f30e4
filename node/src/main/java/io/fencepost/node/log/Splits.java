package io.fencepost.node.log;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Split;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import java.util.Set;

/** Reads a split's record. */
public final class Splits {
  private Splits() {}

  /** The child's first members. The split takes effect only if they are the parent's too. */
  public static Members membersOf(Split split) {
    Set<NodeId> seats =
        ImmutableSet.copyOf(Lists.transform(split.getVotersList(), it -> new NodeId(it.getName())));
    Set<NodeId> suspended =
        ImmutableSet.copyOf(Lists.transform(split.getSuspendedList(), NodeId::new));
    return Members.of(Sets.difference(seats, suspended), Set.of(), Set.of(), suspended);
  }
}
