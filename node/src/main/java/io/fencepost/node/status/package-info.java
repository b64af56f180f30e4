/**
 * Gathers the nodes' reports into the cluster's status, with its alarms and advice. It never runs
 * on a shard's thread.
 */
package io.fencepost.node.status;
