# Guarding a department's own statements

**The problem.** Only tables were [guarded against changes from outside](changed-rows.md), but statements are the only way to keep several rows in a part. A change of telephone number erased an allergy that someone had inserted with SQL ([LC3](bugs/LC3-telephone-number-erases-an-allergy.md)).

| what `read` is compared with before a write | |
| --- | --- |
| The previous part, carried in the queue | It doubles the queue, and has the next line's fault |
| The digest of the previous part, which the fence had already | It takes one read. But a `read` that rounds, sorts or adds a default would park every update |
| **That digest, and one of what `read` gave right after the write** | Chosen. It takes two reads. The second also shows which fields `read` never gives, which [a restore needs](bugs/LC2-restore-cannot-adopt-a-row-whose-read-lacks-a-field.md) |

The reads travel in the delivery's [pipeline](pipelines.md), behind a savepoint that is rolled back. Within a batch, a row is read once more if another statement has run since, so that a batch does what its updates would do one by one.

**The cost.** In batches of 200 one-row upserts on a crowded machine, an update took MariaDB 293 to 350 µs with the guard and 161 to 175 µs without, in four alternating runs each. PostgreSQL took 327 to 449 µs with it, and 157 to 194 µs without, but 505 µs in the first, cold run. So the guard about doubles the time of a small update.
The first measurement had the guard fifty times faster, which led to [an older fault](bugs/notes-of-statements-miss-their-rows.md).
`"unguarded": true` gives that back, and is for a `read` whose result changes by itself.

**A change during the delivery.** `read` locks nothing, so under `READ COMMITTED` a write could wait for another's open transaction, and then overwrite it. [A third read](bugs/MC1-change-during-a-delivery-is-overwritten.md) closes that.
