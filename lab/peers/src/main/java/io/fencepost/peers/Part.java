package io.fencepost.peers;

/** What a write gives one database, which is named by its number in the workload. */
public record Part(int database, byte[] bytes) {}
