# N182. A deposed leader writes after `database pause` has returned

**How it showed.** A leader was frozen during a slow procedure until another led, and then woken. `pause` returned with 0, and the charge was committed afterwards.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A leader [waits for its own batches](D11-paused-database-is-touched.md), and knows nothing of an earlier reign's.

**Fix.** Once every shard has logged the pause, the command has the nodes write a new random mark beside the stamp. That takes [the stamp's lock](N183-old-owner-commits-after-take-over.md), and so waits for every open transaction, whoever began it.
Waiting alone would not stop a deposed leader that wakes later. So a node that meets a mark which it does not know writes no update until some leader says that the database is not paused, and a majority of that leader's shard knows of no successor.
Stand-in stores do the same. Reads and restores pass, so a resync works during a pause.

`pause` takes one more step, and exits 1 if a transaction stays open for 12 s. Each node's first batch after a resume, or after its own start, costs one round of reports. `reconcile --bridge` is refused during a pause. The new fields are in no log.
The mark lies in the database, so it has three limits. A database that cannot be reached gets none: `pause` must work then, so it says that, and succeeds. A restore that brings back the stamp's table brings back the older mark. And nodes of commit cffc0f2 do not look at it.
[N231](N231-restore-takes-the-pauses-mark-away.md) is about the first two.

**Test.** `Ownership.aLeaderThatMissedAPauseOnlyReadsAndRestoresUntilTheDatabaseIsResumed` on both servers and the store, `StampTableTest.aPauseWaitsForAnyNodesTransaction`, `StatusSummaryTest.aPauseIsOverOnlyAtTheWordOfALeaderThatAMajorityKnowsNoSuccessorTo`,
new last lines in `DatabaseRecoveryTest`'s take-over, and `lab/cases/run N182`. Mutant: `pause-passed-unasked`.

An independent check paused and resumed PostgreSQL and MariaDB under load, during splits and a restart, and found no write during a pause and none lost or repeated. It also ran `pause` with TLS on. It did not try a move.
