/**
 * The limits, hashes and JSON rules on which nodes, stores and clients must agree. It has no thread
 * of its own.
 */
package io.fencepost.protocol;
