# QC2. Kept updates expired during a restore

**How it showed.** A quiet database's tables were dropped, and restored after more than `retain_millis`. The rewind left it with 10 of 50 charges.

**Who found it.** An independent check of the rewind.

**Cause.** As in [QC1](QC1-kept-updates-expire-while-a-replica-awaits-its-promotion.md). The empty probe also succeeded without a fence.

**Fix.** A database without the stamp takes no mark, so the clock stands. A node's alarm of a missing or foreign fence stops it too, since the stamp may outlast the fence. See [the decision](../kept-as-a-log.md).

**Cost.** None.

**Test.** `KeptClockTest`, and the case QC2.
