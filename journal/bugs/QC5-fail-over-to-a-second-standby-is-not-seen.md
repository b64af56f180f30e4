# QC5. A fail-over to a second standby was not seen

**How it showed.** Two standbys of one primary were promoted in turn, and both took timeline 2. The second lacked 40 charges, which waited for an operator.

**Who found it.** An independent check of the rewind, on real processes.

**Cause.** Only the timeline's number was compared.

**Fix.** Another server that has been a standby is proof too. See [the decision](../proof-of-a-fail-over.md).

**Test.** `RewindTest.aStandbyThatTakesOverOnTheSameTimelineIsHealedUnasked`, `ServerEpochTest`, and the case QC5.
