# N894. `database check` did not look for the table that giving up needs

**How it showed.** A ready-made table was from commit cffc0f2, and its account could create no table. After the upgrade the check was all good, but an update that was given up stayed parked, for want of `fencepost_parts_given_up`. Nothing was lost.

**Who found it.** Found by an independent tester of upgrades.

**Cause.** The check looked at that table only while the fence was missing too, and the steps of an upgrade did not name it.

**Fix.** The check reports it, with the statement that makes it, and the guide says so. It is no problem, since nothing else needs that table. Fencepost cannot make a table without the right, and the entity goes on once it exists.
Another tester found that the printed statement had a `?` for a line break. It is now one line.
A test that expected no finding for an account without any right on that table now expects no problem, and no finding once that right is granted.

**Test.** `StampTableTest.aCheckOfAnOlderReadyMadeTableSaysWhatGivingUpNeeds`, and the mutant `check-misses-the-given-up-table`.
