/**
 * Draws up, checks and compares charters, which say what nodes, shards and databases a cluster has.
 * A charter is immutable, so any thread may use this.
 */
package io.fencepost.node.charter;
