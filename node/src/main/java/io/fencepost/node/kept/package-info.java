/**
 * The updates that databases have confirmed lately, in a folder of appended files for each
 * database. Those mostly point into files of the log, which are kept for as long. One thread of
 * {@link io.fencepost.node.kept.KeptFiles} writes and deletes them. Replay waits for it only when
 * it is far behind. Others read, for this node's leaders and for its peers. See
 * journal/kept-updates.md and journal/kept-as-a-log.md.
 */
package io.fencepost.node.kept;
