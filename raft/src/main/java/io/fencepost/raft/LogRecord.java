package io.fencepost.raft;

/** What a replica stores. Its records, taken in order, give a {@link StoredReplica}. */
public sealed interface LogRecord permits Entry, ReplicaState {}
