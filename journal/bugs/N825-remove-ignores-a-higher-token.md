# N825. `database remove` dropped the only copy of a row that was ahead

**How it showed.** A row was overwritten around Fencepost, and its token was raised. `verify` said that the database differed, but `database remove` exited with 0 without `--discard-backlog`.

**Who found it.** Found by its developer, by reading the fix of [N642](N642-remove-after-a-restore.md).

**Cause.** The comparison before a removal did not count an entity that is `ahead`, whose value is never compared.

**Fix.** Such an entity stops the removal too. The cost is that such a database needs `--discard-backlog`.
Of a database with its own statements, only the tokens can be compared. If it has lost data and kept its fence, neither `verify` nor `remove` can tell.

**Test.** `DatabaseRecoveryTest.norIsOneRemovedWhoseRowWasOverwrittenUnderAHigherToken`, the mutant `removal-ignores-higher-tokens`, and the case N825.
