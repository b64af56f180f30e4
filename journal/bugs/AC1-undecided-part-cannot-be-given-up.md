# AC1. An undecided part could not be given up

**How it showed.** After the manual's steps for a lost fence, a department's own `write` was parked as undecided. The operator found its charge booked, but `give-up` was refused. The only other way would have booked it twice.

**Who found it.** An independent check of the fix of [YC4](YC4-give-up-cancels-a-resyncs-repair.md), which had caused it.

**Cause.** The resync had left the restore of the row to that update, and YC4's fix refuses to give such an update up unless a part follows it.

**Fix.** An undecided update is given up because it has arrived, so its row needs no restore, and the refusal does not apply.

**Cost.** An operator who gives up an undecided update that has not arrived also gives up that restore.

**Test.** `GivingUpARestoreTest.anUndecidedUpdateThatHasArrivedNeedsNone`, and the case AC1.
