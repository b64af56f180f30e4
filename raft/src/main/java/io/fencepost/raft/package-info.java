/**
 * Consensus for one shard: Raft, with a guard against disks that forget. {@link
 * io.fencepost.raft.RaftReplica} is the way in, and {@link io.fencepost.raft.RaftHost} the way out.
 * One thread, its shard's loop, owns a replica and all its parts. Nothing here starts a thread,
 * reads a clock, or touches a file or a socket.
 */
package io.fencepost.raft;
