/**
 * Runs the production consensus, restart guard and node's log on simulated machines. {@link
 * io.fencepost.harness.raft.Machine} and {@link io.fencepost.harness.raft.Host} do what a real node
 * must do for them, and {@link io.fencepost.harness.raft.History} judges. One thread owns a run.
 */
package io.fencepost.harness.raft;
