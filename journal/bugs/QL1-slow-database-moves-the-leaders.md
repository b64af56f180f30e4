# QL1. A slow database moved the leaders

**How it showed.** On twelve machines, two slow databases caused 318 changes of leader in a minute, and everybody's p99 was 7 s. Nodes said that they could not reach those databases.

**Who found it.** An independent run on twelve machines.

**Cause.** Probes waited behind deliveries, one peer's answer convicted a node at a single look, and the rule that the unfit are a minority counted only the slow.

**Fix, cost and what failed.** See [the decision](../slow-or-cut.md).

**Test.** `SharedDatabaseTest`, `CommitterTest.aProbePassesTheBatchesThatWait`, `MarkSlotsTest.marksAndProbesPassDeliveriesThatFillEveryConnection`, and the cases QL1 and K7.
On a crowded machine QL1 once passed without the fix, so the simulation is the firmer test.
