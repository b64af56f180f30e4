/**
 * The fencepost command's entry, and the commands that run a node, a store or a local cluster. A
 * command runs on its process's main thread, and may block.
 */
package io.fencepost.cli;
