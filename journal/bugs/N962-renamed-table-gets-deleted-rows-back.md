# N962. A renamed table got deleted rows back, and an empty one parked updates

**How it showed.** After a mapped table was renamed, a row that someone deleted came back with its next update, in silence. After a move to an empty table, the update of an imported row was parked because "someone else has deleted the row".

**Who found it.** An independent check of the digests.

**Cause.** A move was inferred from a digest that names another table. A renamed table looks the same, and an imported row has no digest.

**Fix.** `database set` knows which of the two it is, since it has just found the table empty or been told not to look. It records that in the list of databases.

**Test.** `ChangedRowTest`, the mutant `renamed-table-passes-for-empty`, and the case N962.
