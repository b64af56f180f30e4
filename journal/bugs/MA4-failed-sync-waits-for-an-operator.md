# MA4. Disks that failed for a moment made the shards wait for an operator

**How it showed.** While the only database was down, the syncs of two nodes failed and then worked again. Nothing had restarted, but the shard waited for `nodes confirm-disks`, also after the database had returned.

**Who found it.** An independent check of [the wait after unmarked times](../unmarked-times.md).

**Cause.** A failed disk withdrew the node's notes just as a reverted machine does, so its replicas counted as rebooted, and might have been on old copies.

**Fix.** The notes now tell the two apart. If only failures of the disk have ended a sound note, and the log still reaches it, the replica starts as *reopened*. It is guarded as before, and says so in its answers.
Such a log has all that it ever acknowledged, so no majority with one in it rests on disks, and the answer of any database ends the wait. A log that has gone back counts as lost, as it did, and an echo still withdraws everything.

**What was not done.** The shard still waits for one database, since the guard asks the marks whenever most replicas are in doubt. The rule is argued from that for trusted starts, and is in no model.

**Test.** `LogNotesTest`, `SurveyTest`, and the case MA4.
