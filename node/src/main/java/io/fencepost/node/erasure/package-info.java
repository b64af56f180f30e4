/**
 * A node's part in {@code fencepost erase} (journal/erasure.md). It has no thread, and does nothing
 * unless it is asked: each call of the command takes one step, on a thread that may block.
 */
package io.fencepost.node.erasure;
