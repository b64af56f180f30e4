/**
 * The commands that found, reshape, back up and restore a cluster, and show its status. A command
 * runs on its process's main thread, and may block.
 */
package io.fencepost.cli.cluster;
