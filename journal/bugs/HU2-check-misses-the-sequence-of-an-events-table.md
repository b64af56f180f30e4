# HU2. `database check` missed the sequence of an event's table

**How it showed.** `add` and `check` passed a table with a `bigserial` that the account could not draw from. The database was down from its first charge.

**Who found it.** An independent check of adopting the product.

**Cause.** Only a mapped table's own defaults were looked at.

**Fix.** Every statement's verbose plan is searched for `nextval`. It shows just the defaults that the statement uses. `check` of a listed database also exits 1 while status shows that its deliveries fail.

**Cost.** Such a check takes 15 s, since a database that has just been mended gets time for its next try.

**Test.** `MappingTest`, and the case HU2.
