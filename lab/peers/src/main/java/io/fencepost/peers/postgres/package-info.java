/**
 * The benchmark's job on PostgreSQL with two synchronous standbys, with a row lock. Its connections
 * run on the threads named postgres.
 */
package io.fencepost.peers.postgres;
