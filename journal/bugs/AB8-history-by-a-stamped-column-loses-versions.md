# AB8. A history that went by a stamped column lost versions

**How it showed.** One trigger stamped each row with `now()`, and another kept the old row if the two stamps differed. Of a backlog of four updates, the history kept nothing.

**Who found it.** An independent check of the connectors.

**Cause.** A comparison of the old row with the new one counted as harmless.

**Fix.** It no longer does if the column is a time. Looking for the code that sets the stamp was dropped, since that may be another trigger, an extension or the department's statement.

**Cost.** A trigger that compares any time of the old row makes its table take one update of an entity for each commit.

**Test.** `SharedTransactionTest.soDoesOneThatComparesAStampWhichAnotherTriggerSets`, and the case AB8.
