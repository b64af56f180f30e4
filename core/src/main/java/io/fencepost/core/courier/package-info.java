/**
 * Carries a shard's apply queues to their databases, for one reign. A {@link
 * io.fencepost.core.courier.Courier} sends batches of its own, unless keys tie the database's
 * entities together. Then it lends its updates to the one courier that merges all shards' in the
 * order of their commits. All of it runs on the shard's thread, but for the reads of a backlog,
 * which workers do.
 */
package io.fencepost.core.courier;
