# N184. A slow node makes a used fence anew

**How it showed.** A starting node heard that the database had never been used, and a relay held its request to make the tables back. Meanwhile the leader made the fence and used it, and it was renamed. The held request then made
an empty fence, which took an update. With the old one put back, that entity was parked.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** `OwnTables.createMissed` asks the shards and then makes the table, and the answer can grow old in between. The case keeps the delay below the 10 s after which a call is given up.

**Fix.** A first use changes the stamp. So the node reads that before it asks the shards, and again at the last moment: on PostgreSQL after its `CREATE` and before its commit. If it has changed, nothing is made, and the node asks again.
MariaDB cannot roll a `CREATE` back, so there the last look comes just before it, and an empty table can still appear. But that [takes no update](N180-hand-made-fence-repeats-an-update.md), and raises the alarm. It costs a few queries when a table is missing.

**Test.** `StampTableTest.aNodeWhoseAnswerHasGrownOldDoesNotMakeAUsedFenceAnew`, on both servers, and `lab/cases/run N184`. Mutant: `fence-made-on-old-answer`.

An independent check read the change and its test, and found no fault.
