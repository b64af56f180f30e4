# TC17. Keeping changed rows erases fields that were never written

**How it showed.** After a new column or an empty table was mapped, `reconcile --all --keep row` made an allergy null, or deleted the part.

**Who found it.** An independent check of the operator's tools.

**Cause.** A row that a resync had yet to fill was taken for one that someone had emptied.

**The fix.** The digest tells which columns were never written, and a `NULL` there erases nothing. Leaving out only the unchanged rows would have missed a row with another column changed. Without a digest, `--all` leaves the entity.

**Cost.** Such an entity without a digest must be named.

**Test.** The case TC17. Also `RowOverlayTest`.
