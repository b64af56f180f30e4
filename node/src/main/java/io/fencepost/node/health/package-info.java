/**
 * Watches a node's disk and threads, and decides whether its replicas take part or stand aside. Any
 * thread may read what it has found.
 */
package io.fencepost.node.health;
