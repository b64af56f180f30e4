package io.fencepost.raft;

/**
 * What a node keeps of a replica in memory that outlives its process, beside the ticket that its
 * log has synced. At the next start, a log that reaches that ticket has forgotten nothing, and one
 * that does not is an old copy ({@link ReplicaState#behind}).
 *
 * @param sound whether the synced log answers for all that the replica ever promised. Only then may
 *     the next start be {@link Start#TRUSTED}.
 */
public record Note(long term, Position last, boolean sound) {}
