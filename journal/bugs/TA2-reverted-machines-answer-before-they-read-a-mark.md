# TA2. Reverted machines answered before they read a mark

**How it showed.** All machines were reverted with their memory. They elected a leader, and 64 reads gave the old allergy before the shard halted.

**Who found it.** An independent check of the core.

**Cause.** Only replicas that had restarted without notes read the marks before an election.

**Fix.** That of [TA3](TA3-reverted-machine-votes-with-a-peer-that-slept.md). A leader also looks at the marks every second, even if it is idle. A revert that no clock shows remains: see [what old disks can hide](../what-old-disks-can-hide.md).

**Cost.** As for TA3.

**Test.** `MarksTest.anIdleLeaderNoticesTheMarkOfAFutureThatItHasLost`, and the case TA2.
