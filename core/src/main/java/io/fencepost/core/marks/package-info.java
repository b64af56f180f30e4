/**
 * The marks that the databases keep of each shard's log, which show a log that has gone back in
 * time (journal/marks.md). A leader writes and judges them on its shard's thread, and the restart
 * guard asks what they allow.
 */
package io.fencepost.core.marks;
