# DC4. A clock that was ahead parked a valid history

**How it showed.** With one node's clock 200 ms ahead, 4 of 30 patients stayed parked as `CONFLICT` after an outage.

**Who found it.** An independent review of the manual's caveats.

**Cause.** Different shards' updates were merged by their leaders' wall clocks.

**Fix.** They are dated by [a monotonic clock that the nodes share](../commit-clock.md), and an acknowledgement waits out its uncertainty.

**Cost.** That wait, where a commit is quicker than a call between nodes. Each node calls every other twice a second.

**Test.** `CommitOrderTest.aValidHistoryKeepsItsOrderHoweverWrongTheWallClocksAre`, and the case DC4.
