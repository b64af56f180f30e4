# DR3. A restart forgot the pause of a restore

**How it showed.** After a restore under a pause and a restart from snapshots, a lost update was `applied`.

**Who found it.** An independent review of the design predicted it, and a tester showed it.

**Cause.** As for [CO3](CO3-split-forgets-the-pause-of-a-restore.md), the doubt was only in memory.

**Fix.** Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`.

**Cost.** Each wait costs a read, and says `timed_out` while the database is down.

**Test.** `FatesTest`, whose steps include a restart from snapshots, and the case DR3.
