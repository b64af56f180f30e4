/**
 * Reads the databases' marks, to tell whether this node's disk has gone back. It has no thread of
 * its own.
 */
package io.fencepost.node.shard.marks;
