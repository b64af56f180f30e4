# BK2. A restore repeats events over an emptied fence

**How it showed.** An event was queued in the backup and delivered afterwards. The fence was emptied, and the restored cluster ran it again.

**Who found it.** An independent check of backups and of the new engine.

**Cause.** Stamping a fence also forgot that it had had rows.

**The fix.** A restored cluster inherits that note with the fence, so `backup resume` finds the fence missing and refuses. Only `create-tables` forgets it.

**Cost.** Such a database needs the repair of a lost fence before the cluster catches up with it.

**Test.** The case BK2. Also `WholeFenceTest`.
