# UP2. A copy from before the upgrade waited for no database

**How it showed.** Machines booted on such copies while the database was down. A read gave the old dose, and an update on top of it was saved.

**Who found it.** An independent check of upgrades.

**Cause.** The disk in doubt was asked whether any database had ever had a mark, and its "no" ended the wait.

**Fix.** One database must always answer. What the disk knows of marks can only make the wait longer.

**What failed.** Expecting a mark in every database if the file `lineage` is missing. An upgrade with all nodes stopped then waited for every database, which `StoppedByEarlierVersionTest` found.

**Cost.** An upgrade with most nodes stopped needs a database, and so does the reboot of a cluster that has never reached one.

**Test.** `MarkCheckTest.noDiskExcusesTheWaitForADatabaseByKnowingOfNoMark`, and the case UP2.
