/**
 * All that the core needs of the world: a log, storage, databases, clocks and workers. A node and
 * the simulator each implement it. Every callback comes on the shard's thread.
 */
package io.fencepost.core.port;
