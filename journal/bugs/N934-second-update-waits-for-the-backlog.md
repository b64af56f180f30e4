# N934. During a slow catch-up, an entity's second update can wait behind the backlog

**How it showed.** Under the load of the case N920, each fresh entity got four updates, 3 s apart. A fifth of the later ones waited over 20 s, and the longest 52 s. At commit 4063861 the longest was 62 s. Nothing was lost or out of order.

**Who found it.** Found by an independent tester, who attacked the fix of [N932](N932-bulk-job-keeps-the-front.md).

**Cause.** By reading: the second update is shelved while the first is in a slow batch. When the first is confirmed, its entity gives up the front, as one of a bulk job must.

**Still open.** Without the fix of N932 these updates wait 14 s at most, but those behind a bulk job wait for up to 151 s, which is worse.
The tester tried letting only an entity with a long backlog give up the front. The longest waits were then 12 and 21 s here, but 20 and 48 s behind the bulk job, so that was not kept.
A new leader also leaves all shelved updates to the sweep, however fresh.

**A third order,** in commit `ce3d5b4c`, records each chain's last live update, and keeps a place for a batch of those.
In one run each, this case passed with 19 s at most and the case N920 with 18 s, against a limit of 20. A draft with five batches in flight had failed both, with 7 of 240 and 4 of 150 updates over the limit.
That margin is too thin to call it fixed. Our guess is that the rest is the wait for one of eight connections, behind batches that take 5 s each.

**Fix.** That order, with [two further changes](../live-and-backlog.md#what-real-processes-then-showed). The guess was wrong in part: a batch that a shared call never reached had counted as failed.
In one run each on a crowded machine, this case then passed with 14 s at most, and N920 with 15.

**Test.** `SlowCatchUpTest`, and the case N934.

**Open again.** It was closed after one passing run. An independent check then saw its case fail in three runs of three, and also at the commit that closed it.

**Second fix.** The order within a batch was not enough, since live updates still shared batches, calls and connections with the backlog. [Now they share none](../live-and-backlog.md#the-order-was-not-enough) while the database is slow.
That leaves the backlog six of a node's eight connections. `SlowProcedureTest.aBacklogLeavesAConnectionToLiveUpdates` shows it.

**Measured.** The case then passed five times in a row on a busy machine, with a longest wait of 5 s.
