package io.fencepost.raft;

/** A message on its way. It may be lost, late or repeated, but not altered. */
public record Envelope(NodeId from, NodeId to, long history, Restarts restarts, Message message) {}
