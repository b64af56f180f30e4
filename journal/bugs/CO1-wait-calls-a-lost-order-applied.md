# CO1. A wait called a lost order `applied`, and a kept one `lost`

**How it showed.** Both wrong answers were for versions that did not name the database, once the entity had a later update for it.

**Who found it.** An independent check of the core.

**Cause.** The first is [RC1](RC1-later-update-turns-given-up-into-applied.md). For the second, a loss begins at the row's token, and the queue has forgotten which update came next.

**Fix.** The links of the chain at both ends of each loss [are now kept](../fates.md), so any version can be placed inside or outside it. A version that may lie on either side gets `timed_out`.

**Cost.** If a restore takes several updates of one entity, only the last is called `lost`. The others get `timed_out`, though the list of losses covers them.

**Test.** `FatesTest`, and the case CO1.
