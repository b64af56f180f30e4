# DOC22, JO16. A deletion stayed parked after a backup

**How it showed.** A key column was widened while a backup held the table of deleted keys. The deletion of a key that needed the wider type was rejected, and stayed parked until `database retry`.

**Who found it.** Reviews of the manual and the journal.

**Cause.** The error of Fencepost's own table was taken for the department's verdict on the update.

**Fix.** While that table awaits an alteration, a deletion with a value that does not fit counts as failing, and so is tried again. In an ordered database it waits like a locked update, and holds back what may be tied to it.

**Test.** `KeyColumnTest.aDeletionWhoseKeyAwaitsTheAlterationIsNotRejected`.
