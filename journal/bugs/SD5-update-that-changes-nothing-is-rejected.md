# SD5. An unguarded UPDATE whose row is right already is rejected

**How it showed.** A table had PostgreSQL's `suppress_redundant_updates_trigger`. An update changed only a field that the statement does not store, and was parked as rejected.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of QK13 takes a count of 0 for a missing row, and PostgreSQL does not count a row that a trigger skips.

**Fix.** A `read` that shows every field which the statement takes outweighs the count. Without one, the `UPDATE` is run again under `EXPLAIN ANALYZE`, and taken back. It has met its row if the server's own trigger was the last to fire. Excusing every count on a table with that trigger was rejected, since a missing row and a trigger that refuses in silence give 0 too.

**Cost.** Nothing until some count is 0. From then on, a node asks in each transaction whether PostgreSQL has that trigger, and if so each unguarded `UPDATE` takes a round trip of its own. That was not measured.

**Test.** `ArrivalsTest`, and the case SD5.
