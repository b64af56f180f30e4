/**
 * A caller's request, its checks and its identity. The checks keep no state, so the thread that
 * reads a request can run them.
 */
package io.fencepost.core.request;
