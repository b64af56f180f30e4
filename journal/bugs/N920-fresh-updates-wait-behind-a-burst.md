# N920. A few fresh updates still waited for their shard's whole backlog

**How it showed.** With three shards, a PostgreSQL whose trigger takes 20 ms a row, and a backlog of 30,000, up to 5% of the fresh updates of other entities waited 43 to 113 s. Their neighbours took under 10 s.

**Who found it.** Found by an independent tester, who tried to break the fix of [N761](N761-slow-catch-up-starves-live-updates.md).

**Cause.** There were three. A trace of the real processes showed the first two, in a courier that had taken 9,700 entities in hand as the outage began. A test with a hand-driven clock showed the third.

1. An update that was shelved unseen was not taken up while 5,000 entities were in hand.
2. One that was shelved in hand stood behind all the others that waited for a read.
3. After 5 s a database reports what it has settled, and the rest is repeated. What a repeat left over went behind what newer batches had left over, so an update could stand too far back in one repeat after another.

A first attempt mended only the third, and the case still failed.

**Fix.** Only the choice of the next entity has changed. One that was shelved unseen may take the place of one that is finished, however many are in hand.
One that has had a fresh update since the database was last down or paused goes to the front of those that wait for a read, for a batch, or for a repeat.
If its batch failed, or it met trouble of its own, it goes to the end of the repeats as before, so that stuck entities cannot keep the front.

Such an update still waits for a few batches. Among themselves, the last of them goes first. So if fresh updates alone are more than the database can take, the earlier of them and the backlog wait until that ends. Each entity's own order is untouched.
A new leader does not know which shelved updates were fresh, and leaves them to the sweep.

In 15 runs of the case on a very busy machine, the longest wait was 8 to 21 s. **One run missed the limit of 20 s**, with two updates that were saved just after the database came back, and arrived with under half of the backlog applied.
Probably they sat out several batches in turn, since no place for a batch is kept free for fresh updates. That was not traced or changed, and the limit of the case stays.

**Test.** `SlowCatchUpTest`, the mutants `missed-updates-wait-for-a-burst`, `shelved-updates-go-last` and `unreached-updates-go-last`, and the case N920.

**Open again.** It was closed after one passing run. An independent check then saw its case fail in three runs of three, and also at the commit that closed it.

**Second fix.** The order within a batch was not enough, since live updates still shared batches, calls and connections with the backlog. [Now they share none](../live-and-backlog.md#the-order-was-not-enough) while the database is slow.
That leaves the backlog six of a node's eight connections. `SlowProcedureTest.aBacklogLeavesAConnectionToLiveUpdates` shows it.

**Measured.** The case then passed five times in a row on a busy machine, with a longest wait of 6 s.
