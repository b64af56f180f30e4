# C3. Costly patches hung every read and lock, long after their client had left

**How it showed.** One client sent 2,000 small patches that are costly to carry out, and left. Ten seconds later no other entity could be read or locked.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Patches shared four threads and one queue with the reads of all the node's shards, and filled the 2,048 places of begun requests. Nothing that was queued there was ever dropped.

**Fix.** A worker gives a patch up once it has gone through 128 KiB of JSON, and ends a turn after 1 MiB. Such a patch waits in its shard, where it does not count as begun, and then runs anew on one of two
threads that do nothing else. It is dropped if its caller has gone before it starts, and gets `BUSY` after 5 s, since it holds its entity's lock. That refusal leaves its key unused.

It costs a costly patch one cheap attempt and a second reading of its record. A node runs two of them at a time instead of four, and a burst that lasts over 5 s gets `BUSY`. No format changed.

**Test.** `CostlyPatchesTest`, and the mutants `costly-patches-keep-reads-out` and `costly-patch-outlives-its-caller`. The case `C3-patches-hang-reads-and-locks` says `gone`.
`HarmlessRequestsTest.smallPatchesThatMakeLargePartsWaitForTheLog` took each reading of a record for a megabyte made. A cheap attempt reads one and makes nothing, so the test now counts the readings of the costly runs, against the same limit.

An independent check read every way out of a costly turn, and found none that applies a patch twice or leaves its lock held. The changed test still catches the mutant `patch-output-unbounded`.
