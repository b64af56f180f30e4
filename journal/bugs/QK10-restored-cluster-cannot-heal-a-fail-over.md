# QK10. A restored cluster could not heal a fail-over

**How it showed.** A site failed with its nodes and its primary. The standby lacked ten charges from before the last backup, and the restored cluster could not send them again.

**Who found it.** An independent check of the known issues.

**Cause.** A backup held no kept updates.

**Fix.** A shard's copy in a backup has one more file, with the pinned blocks up to its snapshot's own count. A replica that loads such a snapshot keeps them. See [the decision](../kept-as-a-log.md).

**Cost.** Each backup copies that minute anew. A node spends ten seconds at most on lending a shard, so under a very high load the backup has only the newest part of the minute, and the node logs that. A restore from a survivor's folder carries none.

**Test.** `KeptFilesTest.aBackupCarriesWhatItsSnapshotHasPassedAndNothingLater`, and the case QK10.
