/**
 * Gives a database back the updates that it has confirmed and then lost, by putting the kept ones
 * into its backlog again. The courier then delivers them like any others. All of it belongs to one
 * reign, and to the shard's thread. See journal/rewind.md.
 */
package io.fencepost.core.rewind;
