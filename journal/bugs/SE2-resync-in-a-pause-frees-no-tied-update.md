# SE2. After a resync in a pause, tied updates stay held

**How it showed.** A resync in a pause left one changed row. After `resume` and `reconcile`, all tied updates of the database waited until a `verify`.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** The barrier has brought this. Witnesses are not read in a pause, so the left row's witness raises a new alarm after the resume, which no resync has answered.

**Fix.** A resync begins with a look at the witnesses in every shard, also in a pause. So the alarm that it answers stands for all of them. See [the decision](../what-a-resync-answers.md).

**Test.** `BarrierTest.aResyncInAPauseFreesTiedUpdatesThoughItLeavesAWitness`, and the case SE2.
