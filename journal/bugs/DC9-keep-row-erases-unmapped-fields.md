# DC9. Keeping the row erases the part's unmapped fields

**How it showed.** Only a dose was in dispute, and `reconcile --keep row` also dropped the part's orders.

**Who found it.** An independent check of the manual's caveats.

**Cause.** The row took the place of the whole part, though it speaks only for the mapped fields.

**The fix.** `RowOverlay` lays the mapped fields over the part, or those that `read` gives. It goes by the mapping, since a plain merge of the two values would bring back a field that was removed within a JSON column.

**Cost.** A part that repeats a name cannot be taken apart, and needs `--value`.

**Test.** The case DC9. Also `RowOverlayTest`.
