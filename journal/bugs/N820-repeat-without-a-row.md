# N820. A repeat without a row was stuck after the key column had changed its type

**How it showed.** A node was killed during a commit. The department removed that row, and its PostgreSQL key became a `uuid`. The entity's next update did not arrive.

**Who found it.** Found by its developer, by reading, as what the fix of [N730](N730-repeat-meets-unaligned-deleted-keys.md) had left.

**Cause.** Such a repeat reads the deleted keys, whose table follows the key column only at a deletion or a page. The server could not compare the two types.

**Fix.** While the types differ, deleted keys are looked up as text. That needs no right to alter the table. It costs each such lookup a query of the catalogue, and its index until the table has followed.

**Test.** `KeyColumnTest.aRepeatWithoutARowIsJudgedBeforeTheDeletedKeysHaveFollowed`, the mutant `deleted-keys-sought-in-the-new-type`, and the case N820.
