package io.fencepost.raft;

/**
 * What one follower has told its leader. Both are 0 while the leader looks for where their logs
 * part, or waits for it to copy a snapshot.
 *
 * @param index it has synced the leader's log that far
 * @param commitIndex it knows that much to be committed, and has settled the members in force there
 */
public record Acknowledged(long index, long commitIndex) {}
