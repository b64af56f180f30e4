# YC1. After an override, a given-up order was called applied

**How it showed.** An order was queued in the surviving log, and was given up in the lost past. After the override its wait said `applied`, and a lock with `wait_for` was granted.

**Who found it.** An independent check of the operator's tools.

**Cause.** The fix of DR2 heeded what the fence knows of give-ups only after a restore.

**Fix.** The first reign after a restore or an override notes in each queue which updates a lost past may have given up, and which were parked. That lasts until the queue is drained.

The fence's data token stays behind from a give-up until the next part, so later events that were delivered would have been listed as lost. If the fence has always kept [traces of give-ups](RS2-restore-calls-a-later-give-up-applied.md), only the trace now counts against such an update.

**What was dropped.** Going by the database's `overridden_through`. The end of the import clears it, and an update may be offered later than that.

**Cost.** One more stored field in format 8. An update that did arrive is listed as unsure if it was parked in the surviving log and the fence cannot show that it ran. So are events after a give-up on an earlier version's fence.

**Test.** `EarlierOffersTest.aGiveUpThatAnOverrideForgotIsFoundEvenAfterTheImport`, `KeySlotsTest.aGiveUpIsNotHeldAgainstALaterUpdateWithoutAPart`, and the case YC1.
