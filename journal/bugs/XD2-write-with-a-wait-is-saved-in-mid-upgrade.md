# XD2. A write with a wait is saved in the middle of an upgrade

**How it showed.** While a node ran 37e73a2e, two patches with `wait_for` were not refused. The one that was read got 200, with the state `timed_out`. That breaks P113.

**Who found it.** The promise check's plan `upgrade`, with seed 1. An independent tester had foreseen it.

**Cause.** The fix of RC2 moved the check of a wait to the leader, into a field that an older leader ignores.

**Fix.** Until the cluster has reached format 8, the node that takes the write judges the wait by its charter (`OlderLeaders`). Before it refuses, it sends another write under the same identity, with a part for a database that cannot exist. Every version answers `REQUEST_REUSED` to that if it has a receipt, and only then is the real write sent, to get its first answer.

**What was rejected.** Refusing by the charter alone brings RC2 back. Sending the write as `patch_v2` stops only 37e73a2e, while the case showed that 2fc462dc saves a write that waits for an unknown database.

**Cost.** In mid-upgrade, the repeat of such a saved write takes two requests to the leader. An older leader still refuses a name without asking whether it has been deposed.

**Test.** `OlderLeadersTest`, and the case XD2, which showed the bug under both earlier versions.
