# N852. `database check` demanded a right that a function has for itself

**How it showed.** A column's default passed a sequence to a `SECURITY DEFINER` function. Inserts arrived, but `check` said that none could.

**Who found it.** An independent tester, who attacked the fix of N772 on real processes.

**Cause.** The fix of [N772](N772-check-misses-a-sequence.md) took every sequence that a default names for one that it draws from.

**Fix.** Only a default that calls `nextval` on it counts.

**Test.** `MappingTest.aSequenceThatAnInsertNeedsMustBeUsable`, and the case N852.
