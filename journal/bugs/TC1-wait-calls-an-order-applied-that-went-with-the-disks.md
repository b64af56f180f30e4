# TC1. A wait called an order `applied` that went with the disks

**How it showed.** A queued order was lost in an override, or in a take-over by a new cluster. After the entity's next update, its wait said `applied`.

**Who found it.** An independent check of the core.

**Cause.** Earlier tokens were doubted only after a restore from a backup.

**Fix.** A wait doubts them after every leap of the tokens, and gets `TOO_OLD`.

**What failed.** Commits were doubted too at first, which mended half of TC11. But every commit in flight across an override then had an unknown outcome, even if the override lost nothing, and `DeadNodeTest` failed. That was undone, so TC11 is open.

**Cost.** That includes waits whose updates were not lost. It also happens when a database is added for an import, and holds tokens or does not answer.

**Test.** `WaitingTest.whatIsFromBeforeALeapOfTheTokensMayHaveGoneWithTheDisks`, and the case TC1.

**Mended afterwards.** The fix also answered `TOO_OLD` for a give-up or loss that the log had kept. `StoredClusterTest` showed that on the folders of commit 2fc462dc, and such a wait now gets its noted fate.
