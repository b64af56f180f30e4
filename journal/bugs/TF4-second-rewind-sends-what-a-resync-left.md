# TF4. After a further loss, a rewind sends what a resync has left

**How it showed.** A restore lost a patient's move to bed 7. The resync left that row, which a clerk had changed, and another patient got the bed. The database then lost an unrelated update. Its rewind also ran the old move, so the board showed the earlier patient.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** `Search.isSettled` rests on the alarm having been answered. The second loss replaces that alarm, so nothing remembers what the resync has passed over.

**Still open.** No fix has been tried. The end of a resync could note how far the queue has been trimmed, and no search would send a kept update from before that.

**Test.** The case TF4, which is expected to fail.
