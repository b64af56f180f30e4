# S3. The backlog's budget was fixed at a node's start

**How it showed.** A node that had started with 200 MiB free refused 24% of the cluster's writes as `BACKLOG_FULL`, also after it had been given room.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The budget was worked out once, from the space that was free at the start.

**Fix.** It follows the room that a majority has now ([sick disks](../sick-disks.md#when-it-leaves)). It costs nothing.

**Test.** `DiskRoomTest.theBudgetOfBacklogsFollowsTheRoomOfAMajority`, `SickNodeTest.aNodeThatStartsOnAFullDiskWaitsForRoomAndThenHasItsWholeBudget`,
and the mutant `budget-fixed-at-start`. It has no case.
