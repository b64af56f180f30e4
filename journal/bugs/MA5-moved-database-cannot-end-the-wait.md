# MA5. A database at a new address could not end the wait after a reboot

**How it showed.** All machines lost power, and the only database came back at another address. The shards waited for its marks, and `database set` waited for the placement group, which waits with the shards.

**Who found it.** An independent check of [the wait after unmarked times](../unmarked-times.md).

**Cause.** Only the placement group can record an address, and it must not go on from old disks.

**Fix.** While `database set` waits for that group, it has each node read the marks with the new address and options, once a second. A node keeps only that reading, which counts as the database's answer. The shards and the group then go on, and the change is made as ever.
An answer without any of the cluster's marks does not count, or a mistyped address with an empty database would vouch for the disks.
At first that reading replaced the last one, so an old copy of the database could have lifted a wait that the true one had caused. An independent reader noticed that, and a node now keeps the furthest mark of each shard.
If the true database has not answered since the reboot, the copy is believed, as a database that was restored along with the disks would be.

**Cost.** None while the group answers within a second.

**Test.** `MarkReadingsTest.aNewAddressCountsOnlyIfItShowsMarks`, and the case MA5.
