/**
 * The memory outside the heap that a node's records take: pages for their index, and a cache in
 * what those leave. Any thread may use it. See journal/record-cache.md.
 */
package io.fencepost.node.storage.memory;
