/**
 * Loads RocksDB, and makes the private, durable folders that nodes and stores keep files in. It
 * blocks its caller's thread.
 */
package io.fencepost.targets.rocks;
