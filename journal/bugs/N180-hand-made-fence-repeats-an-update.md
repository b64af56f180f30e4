# N180. An empty fence that was made by hand lets an update take effect twice

**How it showed.** A node was killed during the commit of an entity's first update, and the fence was replaced by an empty table. After the restart the statement ran again, with no alarm. That happened in a new cluster whose
`_owner` table was left in place, and in a cluster that commit cffc0f2 had founded even without that table. A new cluster without it refused the fence.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The stamp lies beside the fence, so it does not go when the fence does. And `OwnedTarget` lets a cluster from before stamps take any fence that has none, without asking whether it was used.

**Fix.** The transaction that gives a fence its first row notes beside the stamp that it has had rows. Every transaction with an update then looks for a row, and a fence that has none counts as missing.
That also covers `TRUNCATE`, and outlasts a dump, which a table's internal id would not. Reads and restores still pass, so the witnesses raise their alarm, and `resync` mends an emptied database as before. `create-tables` clears the note.
A cluster from before stamps takes an empty fence without a stamp only if no shard can have offered it an update. Imported rows do not count for that (`QueueReport.offered`).

It costs one query in each transaction that writes. An imported database's first update now waits for [the first use](D18-first-use-of-the-fence.md) like any other's, and an empty fence of an upgraded cluster waits for an answer from every shard.
A fence that has lost only some of its rows is still for the witnesses and `verify` to find. Nothing records a first update that a leader of commit cffc0f2 offered and never confirmed.

**Test.** `StampTableTest.anEmptiedFenceTakesNoUpdateUntilAnOperatorSaysOtherwise` and `aClusterFromBeforeStampsTakesAnEmptyFenceOnlyIfItHasOfferedNoUpdate`, on both servers, and `lab/cases/run N180`. Mutant: `emptied-fence-takes-updates`.
The mutant `lost-fence-made-anew` has followed the code that it changes.

An independent check upgraded a cluster of commit cffc0f2 whose PostgreSQL and MariaDB tables had been imported and never updated. Both took their first update with no alarm. By reading, it found no way for a sound fence to count as emptied, since the note rolls back with its rows.
It also ran the mutant `lost-fence-made-anew`, which kept every first update from being delivered, and so failed its test before the fence was removed. The mutant now changes only what a shard reports, and is caught for its stated reason.
