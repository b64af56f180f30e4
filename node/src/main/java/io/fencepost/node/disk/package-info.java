/**
 * The one log of all a node's replicas, and their snapshots, on real files. One thread writes the
 * log.
 */
package io.fencepost.node.disk;
