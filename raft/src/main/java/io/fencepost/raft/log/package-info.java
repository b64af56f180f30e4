/**
 * The one log in which a node stores the records of all its replicas. It starts no thread, and
 * reaches files only through {@link io.fencepost.raft.log.Disk}. {@link
 * io.fencepost.raft.log.NodeLog} says which threads may call what.
 */
package io.fencepost.raft.log;
