# TF3. A row that came just after its UPDATE got the update called applied

**How it showed.** A table had `suppress_redundant_updates_trigger`, and the department inserted each patient at about the time of an unguarded `UPDATE`. Of 400 allergies, 7 were lost with no alarm.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of [SD5](SD5-update-that-changes-nothing-is-rejected.md) runs the `UPDATE` again under `EXPLAIN ANALYZE`, with a new snapshot, and takes that back. The plan showed that the trigger had fired last, but not that it had skipped the row.

**Fix.** The second run has a `RETURNING` clause, and excuses the update only if it has changed no row either. It must also write in one place only, since a trigger that fired for another `UPDATE` behind `WITH` says nothing about this one.

**Cost.** A redundant `UPDATE` whose `WITH` also writes is rejected, unless a `read` shows that its row is right.

**Test.** `ArrivalsTest`, where a statement's trigger adds the row in place of a race, and the case TF3.
