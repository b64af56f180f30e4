# TC6. After receipts are lost, a key runs its patch again (open)

**How it showed.** A charge with an idempotency key was delivered after the last backup. After the restore, the same request booked it a second time. TC11 shows the same after an override and a take-over.

**Who found it.** An independent check of the operator's tools, following a caveat of the manual.

**Cause.** The receipt went with the disks. A token or a write id shows its age, and a key does not.

**What was tried.** Replay noted each row that was adopted because it was ahead of the log. For `idempotency_key_millis`, a key without a receipt was then *unknown* if its patch named that entity and database. A test of the core passed, and the cases were not run with it.

It was not kept. After a take-over every row is ahead, so no patch with a new key would be saved for a day, in programs that follow the manual. The case BK6 demands that such a patch is saved.

**Why no rule in the nodes can do better.** Take two histories that differ only in the key of the lost charge: K in one, and L in the other. The backup is the same in both, and so is the database, which is never told a key. A request with K must be saved in the second and must not be in the first, and the cluster cannot tell them apart.

**The design that would do.** Deliver a hash of each key with its update, and keep it beside the fence's token, in the same transaction, for the keys' lifetime. Adopting a row that is ahead then brings its keys back. That needs a field in the log and the queues, a further table in each database, and its upkeep.

**Test.** The cases TC6 and TC11, which are expected to fail.
