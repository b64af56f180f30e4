/**
 * The stand-in for a department's database, and its client. In the server, one thread reads the
 * network, one judges batches, one syncs them, and one answers reads.
 */
package io.fencepost.targets.store;
