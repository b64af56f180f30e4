# UB5. A lost fence lets a resync overwrite an imported row

**How it showed.** With own statements, `resync --only-fence-lost` erased a correction in the row of an imported entity, and exited 0.

**Who found it.** An independent check of the fixes to repairs.

**Cause.** Without its token the row seemed not to have had the part, and so to differ only because it was old.

**The fix.** A row without a token may be another's in every kind of database.

**Cost.** Such a row needs `--replace-changed`.

**Test.** The case UB5. Also `ResyncPlanTest`.
