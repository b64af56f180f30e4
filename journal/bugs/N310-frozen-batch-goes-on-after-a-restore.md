# N310. A batch that a freeze had interrupted went on after a pause and a restore

**How it showed.** An independent check of [N231](N231-restore-takes-the-pauses-mark-away.md) froze a leader in the middle of a transaction. The database was paused, and a restore brought back the stamp from before the pause.
The old leader woke after about 9 s and wrote its update into the paused database, in four tries out of four.

**Who found it.** An independent check.

**Cause.** A leader was asked whether it was in touch only as it sent a batch. But a batch goes on by itself for up to 10 s: it waits for a thread, takes a new connection if it has lost its own, and may need several transactions.

**Fix.** A batch asks again before each of its transactions. Once it is a second old, it begins none unless its leader is in touch with a majority. A transaction that has begun holds the stamp's lock, for which `pause` waits.

It costs a little availability. If a leader loses touch for a second during a slow batch, the rest of that batch fails and is offered again, and the database may show as down until then. It changes no format or protocol.
A freeze between that question and the moment when the batch reaches the database is still covered only by the mark. No question can close that gap, since a freeze can follow any. So `pause` no longer succeeds while a node is silent ([N420](N420-pause-rested-on-a-clock.md)).

**Test.** `StampTableTest.aBatchBeginsNoFurtherTransactionOnceItsLeaderIsOutOfTouch` on both servers, `WaryDatabasesTest.aCallGoesOnAfterItsFirstSecondOnlyWhileTheLeaderIsInTouch`, and `lab/cases/run N310`,
which can tell only if `pause` returns before the batch has timed out. Mutant: `woken-batch-goes-on`.

An independent check read the change, and found no fault. Being in touch rests on the followers alone, so a slow database does not trip the rule, and what a batch has committed is still reported. A batch that is cut short also makes its node renew its connections to that database, as any failed call does.
