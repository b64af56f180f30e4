# N462. Under MariaDB's `sql_mode=ORACLE`, a NULL timestamp was misread

**How it showed.** A row with a `NULL` in a mapped `TIMESTAMP` column could not be imported, and an update that left one was rejected.

**Who found it.** An independent tester of real databases saw that a row with `NULL`s could not be imported. Its developer found the column.

**Cause.** Columns are read through `CONCAT`, which passes over a `NULL` in that mode.

**Fix.** Every column is first asked whether it is `NULL`, as text and bytes already were.

**Test.** `ExactValuesTest.aNullIsReadAsNullInOraclesMode`, and the mutant `null-is-concatenated`.
