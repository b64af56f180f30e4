/**
 * Which parts a caller is shown, and which it may write. It holds no state that changes, so the
 * shard's thread and its workers may both use it.
 */
package io.fencepost.core.rights;
