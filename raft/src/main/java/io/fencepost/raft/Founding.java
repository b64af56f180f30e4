package io.fencepost.raft;

/** What a new child shard's replica is opened with. */
public record Founding(StoredReplica stored, Start start) {}
