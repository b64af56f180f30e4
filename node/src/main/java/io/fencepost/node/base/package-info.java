/**
 * Durable files, and the failures and identity that all of a node shares. It has no thread of its
 * own.
 */
package io.fencepost.node.base;
