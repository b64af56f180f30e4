/**
 * A replica's state on disk, and its snapshots. The shard's thread writes it, and workers read it.
 */
package io.fencepost.node.storage;
