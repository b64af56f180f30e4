/**
 * Joins each replica of the core to the node's log, storage and databases, and keeps the set of
 * replicas in step with the charter. A replica's state belongs to its shard's thread, which other
 * threads reach through its inbox.
 */
package io.fencepost.node.shard;
