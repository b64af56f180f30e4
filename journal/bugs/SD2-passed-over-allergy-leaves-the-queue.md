# SD2. An update that its statement passes over can still count as applied

**How it showed.** An upsert with `WHERE NOT closed` passed over an update that added penicillin to a list. It left the queue as delivered.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** `Arrivals.differ` ignores lists and nulls, since a statement may sort and leave out. The row before the write is known only under the guard, and only if it spells the part exactly. Only a statement that begins with `UPDATE` is judged by its count.

**Fix.** Each field that spells the earlier part exactly is evidence, whatever the others look like. In such a field a null, a removed field, and a list with other members all count as differences, and so does a new field in a value that is stored whole. Without the guard, the digest of the earlier part stands in for the row before the write.

Reading the same code gave five more faults:

- An `UPDATE` behind `WITH` was not judged by its count.
- Under MariaDB's `useAffectedRows=true` no count was used. The driver drops the number of rows that matched, so an unguarded `UPDATE` is now refused there.
- A `read` that joins a column to a built object passed for listing its fields, and needed no row.
- A second reading, after deferred triggers, erased the fault of the entity's earlier write. It also parked an update whose event had archived the row.
- An update with only events ran although the row behind guarded statements was gone.

A sixth lead was wrong: a `read` cannot be a `CALL`.

**Cost.** A statement that means to drop a change, as `COALESCE(:value.x, x)` does with a null, now rejects an update that changes nothing else. A field that `read` respells is still no evidence, and nor is a list's order. An update with only events runs a guarded `read` once.

**Test.** `ArrivalsTest`, and the case SD2.
