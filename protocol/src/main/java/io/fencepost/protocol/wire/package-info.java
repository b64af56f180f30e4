/**
 * Frames messages, and parses them within limits. It runs on the thread that owns the connection.
 */
package io.fencepost.protocol.wire;
