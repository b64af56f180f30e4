/**
 * Runs the replicas of {@code io.fencepost.raft} in a node: it joins each one to the node's loops,
 * disk and network, and to the state that is built from its log. node/README.md gives an overview.
 *
 * <p>A group's loop owns its {@code ReplicaHost} and all that host's parts. What another thread may
 * call says so.
 */
package io.fencepost.node.engine;
