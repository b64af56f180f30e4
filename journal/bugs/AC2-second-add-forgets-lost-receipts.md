# AC2. Removing and adding a database forgot its lost receipts

**How it showed.** After a take-over and a further update, a database was removed and imported again. A repeat that had been unknown then made a second order.

**Who found it.** An independent check of the fix of [ZA1](ZA1-plain-import-doubts-keys.md), which had caused it.

**Cause.** The note of a loss is filed under the database's id, which changes. The import notes it anew only if the row's token is still one of the lost past.

**Fix.** Each loss is also filed under no database, and a database that was taken back looks there too.

**What was dropped.** Leaving the id out altogether would make a keyed patch wait for databases that have lost nothing.

**Cost.** Two notes for each loss. A database that was taken back is also asked about entities that lost receipts in another.

**Test.** `RestoredTest.aDoubtOutlastsALaterUpdateAndTheRemovalOfItsDatabase`, and the case AC2.
