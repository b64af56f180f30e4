# G11. Two lost disks passed for "never held", and the shard went on by itself

**How it showed.** Two emptied nodes took their first charter from a node that had missed a split. The child then went on from its lagging third replica, with no override.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Any shard that a later charter brought counted as newly born, though the first charter may be older than the lost disk.

**Fix.** A node that starts with no replicas writes `shards/charter-unconfirmed`, and notes no newborns while that exists. It deletes the file once it has the charter that the placement group's confirmed leader gives.
That takes about a second. A child that it misses meanwhile counts as a lost disk, which can only make a shard wait.

**Test.** `NewbornsTest`. Mutant: `emptied-node-notes-newborns`. Case: `lab/cases/run G11`.
