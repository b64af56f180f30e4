# DR23. An emptied table of events' tokens runs an event twice

**How it showed.** The answer to a commit was lost, and `fencepost_parts_given_up` was emptied. The charge ran again, with no alarm.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** The stamp noted only that the main table had had rows.

**The fix.** It has such a note for each table that keeps an update from running again, and the fence counts as missing if either is empty. A table that has lost only some rows makes a possible repeat [undecided](../undecided-updates.md).

**Cost.** One more query in a transaction on a ready-made table that has had events, within the same round trip.

**Test.** The case DR23. Also `WholeFenceTest`, which empties and puts back every subset of the tables.
