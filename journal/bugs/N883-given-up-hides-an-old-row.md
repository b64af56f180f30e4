# N883. An update that was given up can hide a row that has gone back

**How it showed.** Two updates were delivered, and the third was given up. The table then went back to the first value, while its fence stayed. `verify` listed the entity as `given_up` and exited 0, and resync left it.

**Who found it.** Found by an independent tester, who attacked the fix of [N782](N782-given-up-hides-a-lost-row.md).

**Cause.** The record keeps only the latest part. The value that the row should have left the cluster when the database confirmed it.

**Fix.** The fence now keeps [a digest of what was last applied](../changed-rows.md), and giving an update up leaves that as it is. A row that differs from it is `different`. A digest cannot restore the row, so a resync leaves it for `reconcile`.
This was first thought to need a new format of the queue, with each update's earlier value. Only the database had to remember.

**Test.** `ChangedRowTest.givingAnUpdateUpKeepsWhatTheRowShouldHold`, and the case N883.
