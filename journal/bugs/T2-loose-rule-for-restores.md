# T2. The checker's rule for updates that a restore lost was looser than the promise

**How it showed.** By reading: it also excused an entity that merely lagged at the restore, and any gap until the resync had ended.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** It took an update that was sent before the restore for one that had been delivered.

**Fix.** It excuses a gap only if the database is known to have had a higher token before the restore, and only if a resync ended that gap ([the
checkers](../once-for-a-token.md#the-checkers)). It costs nothing.

**Test.** The tests named `test_rejects_a_gap_...` in `checker.test_databases`. It has no case.
