# QF1. A rewind deleted the kept updates that it needed

**How it showed.** All 8,000 lost updates were listed as kept, but 361 were deleted before the rewind got to them.

**Who found it.** An independent check of the system's limits.

**Cause.** The rewind's backlog took disk, the budget shrank with the free disk, and the oldest files went, which a search reads last.

**Fix.** The files of a database under an alarm are pinned until the disk nears its reserve. Those that a rewind is reading stay down to half the reserve, so a rewind that does not fit waits and says so. See [the decision](../kept-as-a-log.md).

**Cost.** Such a rewind refuses the writes of its nodes until it gets room or is cancelled.

**Test.** `KeptStormTest`, and the case QF1.
