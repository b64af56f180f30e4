/**
 * Every entity's latest record, as rows in appended files. The shard's thread only notes changes.
 * The node's writers and cleaners do all work on the files, and any thread may read. RecordFiles is
 * the way in.
 */
package io.fencepost.node.storage.records;
