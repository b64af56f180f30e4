# T4. Two tests of moves could wait in vain

**How it showed.** Two tests of `MoveTest` timed out on six crowded cores. An assertion of `RecordSplitTest` had also become a retry, which was not
recorded.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** One test cut only the appends to a follower, which so caught up by a snapshot. The other, by reading, could take a term of 0 for a real
one.

**Fix.** Snapshots are cut too, a write waits for a real term, and the single assertion is back ([the
details](../bugs.md#two-tests-of-moves-could-wait-in-vain-and-one-assertion-had-become-a-retry)). Only tests changed, so it costs nothing.

**Test.** `MoveTest.aNodeThatStartedAsALearnerIsElectedWhenOnlyItsLogCanWin` now makes the leader try a snapshot. The second cause was never
reproduced. It has no case.
