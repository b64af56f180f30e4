# R11. A failed sync of a received snapshot was ignored

**How it showed.** One sync of one received file failed. The node came `up`, and counted on that file.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** JRaft syncs a file as it closes it, and only logs a failure. Linux reports a failed write once, so our own later sync succeeded.

**Fix.** `SnapshotPart` writes and syncs each part itself, and tells JRaft only its length. A failure makes the replicas open anew, like any other of the disk. All parts but a file's last were synced one by one before, so it costs nothing.

**Test.** `FailedDiskTest.aFailedSyncOfTheLastPartOfASnapshotIsSeen` and `aPartOfASnapshotIsStoredBeforeTheEngineHearsOfIt`. `lab/cases/run R11` says `gone`.

An independent check saw the first test fail without the sync. By reading, it found no way for a part of a cancelled copy to reach a later one.
