# C2. Small patches of large parts exhausted the leader's heap

**How it showed.** While the followers' syncs stalled, a thousand patches of 6 KB with large results stopped a leader with 1 GiB of heap.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The log's bound was tested only as a patch arrived, and each result then waited in memory.

**Fix.** Workers make at most 32 MiB ahead of a shard's log, and other turns wait ([requests that stopped nodes](../request-limits.md)). It slows only
patches that would have waited for the log anyway.

**Test.** `HarmlessRequestsTest.smallPatchesThatMakeLargePartsWaitForTheLog`, and the mutant `patch-output-unbounded`. The case
`C2-small-patches-exhaust-the-heap` says `gone`: no node stopped.
