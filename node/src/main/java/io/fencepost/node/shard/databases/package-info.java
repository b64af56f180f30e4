/**
 * A node's connections to the databases, which all its shards share, and the probes of them. Any
 * thread may call it.
 */
package io.fencepost.node.shard.databases;
