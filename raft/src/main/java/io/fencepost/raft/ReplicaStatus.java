package io.fencepost.raft;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an operator, or placement, may want to know of a replica.
 *
 * @param sound whether it holds all that it may have promised before it started
 * @param waitingFor the nodes that it must hear, to learn or to review its floor
 * @param lostDisks the voters whose lost disks may have taken an update along, if that is why it
 *     waits. Only their return, or an override, ends that.
 */
public record ReplicaStatus(
    Role role,
    long term,
    @Nullable NodeId leader,
    Position last,
    long commitIndex,
    long replayedIndex,
    Configuration latest,
    Configuration settled,
    boolean sound,
    Set<NodeId> waitingFor,
    Set<NodeId> lostDisks,
    boolean waitsForMarks) {}
