# DC1. An override answered with old and absent records

**How it showed.** After an override on old disks, reads and locks gave an old allergy and 404, although the database was up and had both updates.

**Who found it.** An independent check of the manual's caveats.

**Cause.** The override trusted the records that were left, and only advised an import. Even that import skipped entities that had a part.

**Fix.** The charter that lists the override also marks every database as importing, with `overridden_through` above the highest token of any database. Parts up to that token are then treated as those of a restored cluster: unknown until their row is compared, and replaced by a row that is ahead. The command runs the imports. Two things differ from a restore. A queued update never counts as delivered because its row is ahead, which would bring back N230. And a part that was saved on the old disks is newer than the lost past's row, whatever their tokens, so it stays (`Lineage.supersedes`).

**Still open.** If the copy holds a queued update whose row has gone further, the update is parked as `DATABASE_AHEAD`. The row has been adopted by then, and in one run under load `reconcile` did not release such an entity.

**Cost.** Until the imports end, requests ask the databases, and a database's earlier parts are unknown while it is away. That also holds after an override that lost nothing, since nobody can know that. Nodes that are too old for format 8 override as before.

**Test.** `RestoredTest.afterAnOverrideAPartIsUnknownUntilItsRowHasBeenCompared`, `LostDisksTest`, `UnadoptedRowTest`, and the case DC1.
