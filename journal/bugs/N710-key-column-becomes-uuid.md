# N710. Deleted keys could not follow a key column from text to UUIDs

**How it showed.** After a PostgreSQL key column had become `uuid`, an entity that was made again stayed pending, and verify did not end.

**Who found it.** An independent tester, who attacked the fix of N627 on real processes.

**Cause.** The statement that alters the table of deleted keys had no `USING`, and the server does not convert text by itself.

**Fix.** It has one for UUIDs and whole numbers, whose casts fail rather than cut. It costs nothing. A deleted key that the new type cannot spell must still be removed by hand.

**Test.** `KeyColumnTest.andAfterItGoesFromTextToNumbers`, the mutant `deleted-keys-stay-text`, and the case N710.
