# QK11. A queued deletion's event ran on a stale row

**How it showed.** After a restore and a resync, the closing bill went to the patient's earlier insurer.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** A queued deletion did not keep the part that it replaces, so no repair could put that row back before the events ran.

**Fix.** Such a deletion keeps that part, and a resync writes it first, as [the rewind's entry](../rewind.md) says. A row that is missing altogether is [QB8](QB8-deletions-event-runs-without-its-row.md). The queue holds one more part for each deletion with events.

**Test.** `EventRepairTest`, and the case QK11.
