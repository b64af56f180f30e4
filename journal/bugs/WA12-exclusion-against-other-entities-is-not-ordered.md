# WA12. An exclusion against other entities was not ordered

**How it showed.** With `EXCLUDE (bed WITH =, id WITH <>)` and a pause, 24 patients of a valid history were parked as `CONFLICT`.

**Who found it.** An independent check of the connectors.

**Cause.** A key that named the entity's own column was taken to concern one entity, whatever its operator.

**Fix.** Only the columns that are compared with `=` count for that.

**Cost.** Such a database is ordered.

**Test.** `TiesTest.aKeyTiesEntitiesAlthoughItDemandsThatTheirOwnKeysDiffer`, and the case WA12.
