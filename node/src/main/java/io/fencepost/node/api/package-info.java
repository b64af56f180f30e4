/**
 * A node's port: plain frames, gRPC, HTTP and the console, and the account of the memory that
 * callers make it hold. A connection in plain frames moves to one of the loops. All others stay on
 * the server's own event loops.
 */
package io.fencepost.node.api;
