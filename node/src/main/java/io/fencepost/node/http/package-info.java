/**
 * Translates between HTTP's JSON and the protocol's messages. It runs on the thread that serves the
 * request.
 */
package io.fencepost.node.http;
