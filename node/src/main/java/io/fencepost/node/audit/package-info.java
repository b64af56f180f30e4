/**
 * The access log, which says who has read and written which parts. The shards' threads only queue
 * what they have answered, and a thread of its own writes the file.
 */
package io.fencepost.node.audit;
