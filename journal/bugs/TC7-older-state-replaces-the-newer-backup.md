# TC7. An older state replaced the newer backup

**How it showed.** After a start on old disks, the next backup exited 0, and the only copy of an allergy was gone.

**Who found it.** An independent check of the operator's tools.

**Cause.** A manifest replaced the last one without a look at either.

**Fix.** Each shard's new copy must account for the end of the last one's past, by the rule that holds for marks. Otherwise the command stops.

**Cost.** Each backup reads the shards' images once more.

**Test.** `BackupFolderTest.aStateThatLacksSomeOfTheLastBackupDoesNotReplaceIt`, and the case TC7.
