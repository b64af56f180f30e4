package io.fencepost.raft;

/**
 * What a node keeps of a replica in memory that outlives its process, beside the end of its synced
 * log. At the next start, a log that reaches that end has forgotten nothing, and one that does not
 * is an old copy ({@link StoredReplica#behind}). The node syncs that finding for all its replicas
 * before it opens any, since they then replace their notes.
 *
 * @param sound whether the synced log answers for all that the replica ever promised. Only then may
 *     the next start be {@link Start#TRUSTED}.
 */
public record Note(long term, Position last, boolean sound) {}
