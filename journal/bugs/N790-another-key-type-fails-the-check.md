# N790. A table with another type of key failed the check

**How it showed.** On PostgreSQL, `database set` to an empty table whose key is a `bigint`, from one whose key was text, was refused with "UNION types bigint and text cannot be matched".

**Who found it.** Found by an independent tester of real databases.

**Cause.** The check looks for rows without a token among the table's keys and the deleted keys. The table of those follows the key column only when a delivery or a verify needs it, and a check alters nothing.

**Fix.** If that look fails while the deleted keys have yet to follow, the check asks only whether the table has rows, and warns if it has. It costs nothing.

**Test.** `WholeEffectTest.aTableWithAnotherTypeOfKeyPassesTheCheck`, the mutant `check-trips-over-deleted-keys`, and the case N790.
