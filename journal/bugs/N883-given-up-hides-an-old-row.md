# N883. An update that was given up can hide a row that has gone back (open)

**How it showed.** Two updates were delivered, and the third was given up. The table then went back to the first value, while its fence stayed. `verify` listed the entity as `given_up` and exited 0, and resync left it.

**Who found it.** Found by an independent tester, who attacked the fix of [N782](N782-given-up-hides-a-lost-row.md).

**Cause.** The record keeps only the latest part. The value that the row should have left the cluster when the database confirmed it.

**Still open.** No exact fix is possible on what is stored. Take a second history, in which the first two values come in the other order and nothing goes back. The record, the decision, the fence and the row are the same in both.
Calling both `different` would have every resync deliver what an operator gave up.
A copy of the row, taken at the decision, would not settle it either: the table may have gone back before that, or the database may be away. So that was not built. An exact rule needs each queued update to keep the value before it, which is a new format of the queue.

Two things limit the harm. A restore that takes the fence back too is found as `behind`. And since [N882](N882-remove-drops-a-given-up-part.md), `database remove` refuses while such an entity is listed, so its part stays in the record.

**Test.** The case N883, which is expected to fail.
