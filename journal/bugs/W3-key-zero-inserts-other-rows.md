# W3. Key 0 of an `AUTO_INCREMENT` column inserted other rows

**How it showed.** Updates of `patient/0` made the rows 42 and 43 on MariaDB.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Without `NO_AUTO_VALUE_ON_ZERO`, MariaDB takes 0 for a wish to number the row.

**Fix.** The sessions set that mode, and a write whose key does not come back is rejected ([column types](../column-types.md)). It costs nothing beyond
the reading back of [W2](W2-import-corrupts-binary-columns.md).

**Test.** `KeyColumnTest.keyZeroIsARowLikeAnyOtherWhereTheServerNumbersRows`, and the mutant `key-zero-numbered`. The case `W3-key-zero` says `gone`:
no other row was made.
