# R10. Damage in `state/` condemned a sound log

**How it showed.** One bit was flipped in a record file that no snapshot held. The only node marked its replica as damaged, and never started again. By reading, a leader also marked itself if its log was cut just as it read an entry for a follower.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Any damage that a shard met marked the whole replica, and so did JRaft's report of an entry that it could not find.

**Fix.** Damage in the state only stops the node. The next start makes the state anew, and its checks tell whether the snapshot is damaged too. JRaft's report only makes the replicas open anew, since the log reports its own damage.
It costs nothing. A damaged stamp still counted as a lost disk, which has since been fixed as [N161](N161-damaged-stamp.md). `Replication.markDamaged` lost its last caller, so `RebuildTest` now marks the folder directly, with the same effect.

**Test.** `RottenStateTest` and `FailedDiskTest.anEntryThatWasCutOffAsItWasReadIsNoDamage`. `lab/cases/run R10` says `gone`.

An independent check confirmed that a start reads every file of the snapshot, so that damage there still leads to a rebuild, and that `RebuildTest` is as strict as before.
By reading, a log that is cut just as it is read still made the node's replicas open anew. That is [N260](N260-log-cut-under-a-read.md).
