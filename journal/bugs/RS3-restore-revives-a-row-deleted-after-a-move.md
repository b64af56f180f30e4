# RS3. A restore brought back a part that was deleted in another table

**How it showed.** After the backup the mapping moved, and a dose was deleted in the new table. The restored cluster showed the old dose.

**Who found it.** It was a known rest of WB8.

**Cause.** The note of a deletion did not name its table, so the old row passed for one that someone had inserted again.

**Fix.** The note is a digest with the table and no columns, which earlier versions read as no row. A row in another table is then not adopted, as in WB8.

**Cost.** As for WB8. A deletion by an earlier version names no table.

**Test.** `WholeFenceTest.aRowSaysSoIfItsTokenCameWithADeletionFromAnotherTable`, and the case RS3.
