/**
 * The few threads that serve all of a node's shards and the sockets of its clients and peers.
 * Nothing on a loop may wait. Each shard has a lane on one loop, and leaves it only for work that
 * is slow or that nobody waits for. node/README.md gives an overview.
 */
package io.fencepost.node.loop;
