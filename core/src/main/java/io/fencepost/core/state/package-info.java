/**
 * What a shard has committed: records, receipts and queues. It changes only by replay, on the
 * shard's thread, and is the same on every replica.
 */
package io.fencepost.core.state;
