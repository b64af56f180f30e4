# CO10. A discarded backlog kept its room

**How it showed.** After `database remove --discard-backlog` on disks at their reserve, writes stayed refused in three runs of four.

**Who found it.** An independent check of the core.

**Cause.** The compaction asked once for a snapshot, and that request was dropped if another was under way. With writes refused, no later one fell due.

**Fix.** That of [CO9](CO9-delivered-backlog-keeps-its-room.md), which asks again until the files have gone.

**Cost.** None beyond CO9's.

**Test.** `ReclaimerTest`, which does not depend on the race, and the case CO10.
