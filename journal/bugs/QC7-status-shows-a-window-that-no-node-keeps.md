# QC7. Status showed a window that no node kept

**How it showed.** After a cluster had shrunk, status showed 39 s as kept, but a rewind found only 90 of the 140 charges of the last 26 s.

**Who found it.** An independent check of the rewind.

**Cause.** A node claimed the time since its start for every shard that it held, also for one that had just come by a snapshot.

**Fix.** Each node notes for each shard since when the blocks' numbers have run unbroken up to the replica's own count. Only replicas that keep up count. A replica that has copied a snapshot also fetches the last minute from its peers. See [the decision](../kept-as-a-log.md).

**Cost.** Status understates the window once all replicas of a shard have restarted or moved.

**Test.** `KeptStormTest`, `KeptFilesTest.aNewReplicaFetchesWhatItsSnapshotHasPassedAndItLacks`, and the case QC7.
