# D1. An import took rows for deleted, and resync then deleted them

**How it showed.** The guide's example mapped a column to the whole part. Where that column was `NULL`, the row was adopted as a deletion, and a resync deleted 99 of 100 rows.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The column for the whole part won over the other columns, and a row that read as `null` became a deleted part.

**Fix.** A mapped row is adopted only if splitting its part gives back every column, which came with the [column types](../column-types.md). Now no row of any kind is adopted as a deletion: the import lists it, and does not end.
A row that an earlier version adopted as a deletion, and that no update has met since, is `unadopted` to `verify`, so resync leaves it for `database reconcile`.
The guide's example no longer has that column, and says how to add one after the import. The cost is that such a table cannot be imported with the column mapped.

**Test.** `GuideExamplesTest` runs the guide's options on both servers. `ImportTest.aRowIsNeverAdoptedAsADeletion`, `ExpectedTest`, the mutant `row-adopted-as-deletion`, and the case D1.

An independent check found that an update of a row that cffc0f2 had adopted as a deletion still replaced it. Such a part, with neither value nor token, now counts as none, so the update is parked for `reconcile`, at no cost.
See `BlankPartTest`, and the case N123, which imports with cffc0f2 and then upgrades. A row that had a token already when cffc0f2 adopted it so has the very part that a real deletion leaves. That is [N124](N124-adopted-deletion-with-a-token.md).
