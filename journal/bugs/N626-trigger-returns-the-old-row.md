# N626. An update that a trigger undid counted as delivered

**How it showed.** A trigger on the ready-made table dropped an update with `RETURN OLD`. The row kept its value and its token, and nothing was parked.

**Who found it.** An independent tester of real databases, on real processes.

**Cause.** Only the number of changed rows was looked at, and such a row counts as changed. A MariaDB trigger that sets the old values did the same.

**Fix.** The transaction reads its tokens back, which costs one query, and is rejected unless the rows have them. A trigger that keeps the new token and changes the value is still left for `verify` to find.

**Test.** `OnceTest.anUpdateIsRejectedIfATriggerPutsTheOldRowBack`, the mutant `old-row-passes-for-written`, and the case N626.
