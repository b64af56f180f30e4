/**
 * Runs JSON patches on a record's parts. It shares no state with its shard, so that a worker's
 * thread can run it.
 */
package io.fencepost.core.patch;
