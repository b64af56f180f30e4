# N150. A node that had missed a split counted as a lost disk if it started slowly

**How it showed.** `MissedSplitTest` failed twice on a crowded machine. One disk was lost, but the child waited for an operator "because [node-1, node-3] have lost their disks". In both logs, every other shard had a leader again before node-3 had finished its start.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A node noted that it had never held a child only when a charter told it of that child. But the child's members call for their replica over the replication port, which opens seconds before a slow start takes in any charter. The node then opened the replica empty and without the note, which is what a lost disk looks like.
Reading found a second order with the same end: a charter that a peer offered just as the port opened went into the stamp before the shards had opened, so the child in it was no news to them.

**Fix.** A shard that is called for, and that the node's charter does not know, is noted in the same way and on the same conditions: it has no folder, and the node does not doubt its charter (G11). An offered charter waits until the opening is queued. It cost nothing.
A crash between storing a charter and writing the note still left no note, which was [N222](N222-crash-before-the-never-held-note.md).

**Test.** `ReshapeTest.aNodeThatIsCalledForAChildBeforeItsCharterTellsOfItIsNoLostDisk`, in which the charter never comes, and `EarlyCharterTest`. Both fail without the fix. `MissedSplitTest` is unchanged, and passed ten times in ten on a crowded machine.

An independent check read this against emptied, added and overridden nodes and removed replicas, and found no way for an emptied disk to pass for one that never held the child. A disk that is put back from before the split does pass for that, as it did before.
