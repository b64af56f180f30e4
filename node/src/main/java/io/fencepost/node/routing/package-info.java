/**
 * Finds each shard's leader, and passes requests on to it. What it knows is only a hint. The thread
 * named directory asks the peers, and any thread may route.
 */
package io.fencepost.node.routing;
