/**
 * Sends a node made-up work before it leads, so that its code is compiled by then. It changes no
 * shard's state, and runs beside the shards' threads.
 */
package io.fencepost.node.shard.warmup;
