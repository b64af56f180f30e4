# BK1. A restore drops a part's unmapped fields

**How it showed.** Only an event followed the backup, and the restored cluster answered without the part's allergy.

**Who found it.** An independent check of backup and restore.

**Cause.** A row that was ahead replaced the whole part, as in [DC9](DC9-keep-row-erases-unmapped-fields.md).

**The fix.** `Adopter` uses the same `RowOverlay`.

**Cost.** An unmapped field has its value from the backup, even if a later update changed it.

**Test.** The case BK1. Also `RowOverlayTest`.
