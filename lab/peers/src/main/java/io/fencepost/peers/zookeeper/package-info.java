/**
 * The benchmark's job on ZooKeeper, with its lock recipe. An operation goes on in the client's
 * event thread.
 */
package io.fencepost.peers.zookeeper;
