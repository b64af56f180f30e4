/**
 * Carries out comparisons and repairs for a shard's leader. It asks its questions on the shard's
 * thread, and goes on when the database has answered.
 */
package io.fencepost.node.compare;
