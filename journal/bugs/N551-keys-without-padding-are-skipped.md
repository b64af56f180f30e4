# N551. An import skipped rows whose key had a collation without padding

**How it showed.** On MariaDB, `import` ended without 1 of 9,283 rows. The key was a `CHAR` with the collation `utf8mb4_nopad_bin`, and some keys had tabs.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** A page begins after the last key of the page before, which needs the order of the keys to agree with their comparison. MariaDB 10.11 sorts a `CHAR` as if it were padded with spaces, which puts `a` after `a` and a tab, but under such a collation it compares `a` as the smaller. Under `latin1_swedish_nopad_ci`, a sort with a limit does the same to a `VARCHAR`.

**Fix.** Such keys are paged as variable text in the order of their bytes. No index has that order, so each page reads all keys. That was preferred to a refusal, which would have left such a table without any way to verify it. An import that has already ended is not repeated: run `verify` to find a row that it missed.

**Test.** `KeyColumnTest.noKeyOfAColumnWithoutPaddingIsSkipped`, and the mutant `keys-without-padding-use-their-index`.
