/**
 * All that only a shard's leader has: locks, previews, commits and patches on their way into the
 * log. It lives in memory, belongs to the shard's thread, and is thrown away whole when leadership
 * is in any doubt.
 */
package io.fencepost.core.reign;
