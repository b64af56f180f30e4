# WB8. A restore adopts the rows of a table that was left

**How it showed.** After the backup, the mapping moved to another table, and a new dose went there. The restored cluster showed the old dose, and `verify` exited 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** Both tables share the fence. Its token was ahead, so the old table's row passed for the newer one.

**The fix.** A row that is ahead is not adopted if its digest is of another table or other columns, and disagrees with it. Its part stays unknown until `database set` has given the later mapping.

**Cost.** `backup resume` exits 1 until then. Deletions are [RS3](RS3-restore-revives-a-row-deleted-after-a-move.md).

**Test.** The case WB8. Also `WholeFenceTest` and `RestoredAdoptionTest`.
