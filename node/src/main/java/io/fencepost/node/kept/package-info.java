/**
 * The updates that databases have confirmed lately, in a folder of appended files for each
 * database. Those mostly point into files of the log, which are kept for as long. One thread of
 * {@link io.fencepost.node.kept.KeptFiles} writes and deletes them, and replay never waits for it.
 * Others read, for this node's leaders and for its peers. See journal/kept-updates.md.
 */
package io.fencepost.node.kept;
