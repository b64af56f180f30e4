# C9. A backlog's age forgets a pause of the nodes

**How it showed.** After all nodes had been frozen for 20 s, an update that was 29.5 s old was reported as 10.6 s old. The case is
`lab/cases/C9-lag-forgets-a-pause`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The gap between reigns was capped by the time since a leader was last heard from, but log time stops at the last entry.

**Fix.** `LeaderClock` follows the leader's log time by the entry that came soonest, so a new leader knows how old the last entry is, even if that came late. It
logs that in the same field, and replay is unchanged. It costs a look at the clock for each entry.

**Test.** `BoundsTest.andAStallAfterWhichTheOldLeaderWasHeardOnceMore`. The mutant is `stall-left-out-of-lag`.

An independent check read the fix and its test, and found nothing.
