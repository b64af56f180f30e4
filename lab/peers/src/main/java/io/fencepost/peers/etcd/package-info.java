/**
 * The benchmark's job on etcd, with a leased key as the lock. An operation goes on in gRPC's
 * threads.
 */
package io.fencepost.peers.etcd;
