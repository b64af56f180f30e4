/**
 * One replica of a shard, as rules alone: it has no thread, clock, disk or network but through
 * {@code core.port}. Whoever hosts a {@code Shard} calls it from one thread, the shard's.
 */
package io.fencepost.core;
