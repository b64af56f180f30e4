# OP7. A lost table of event tokens lists false losses

**How it showed.** Half of a fence was dropped. `resync --only-fence-lost` listed ten charges as lost, though all were in the database.

**Who found it.** An independent check of the operator's tools.

**Cause.** The operator's word counted only for a row without any token.

**The fix.** It counts for an older token too, unless the row is missing or its digest shows an older part.

**Cost.** None.

**Test.** The case OP7. Also `ResyncPlanTest`.
