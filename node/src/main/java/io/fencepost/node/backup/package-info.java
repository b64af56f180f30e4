/**
 * Lends snapshots for a backup, writes and checks its folder, and seeds a restored cluster from it.
 * Its files are read and written off the shards' threads.
 */
package io.fencepost.node.backup;
