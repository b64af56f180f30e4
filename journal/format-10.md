# Format 10 takes one stop

**Problem.** 78a614a5 was released with format 9, and later work had gone on changing that format. It added authors, rights and erasures to the log, new periods of receipts, and another layout of kept files. It also changed how a deletion with events is replayed, for entries that the release had stamped with 9 too. Replicas that replay from different snapshots would have counted different bytes for them.

**Choice.** All of that is format 10, and the new replay applies only to its entries. The two versions refuse to run side by side: a node does not start while most of its peers are older, and the greeting turns a forgotten one away.

**Not chosen.** A rolling upgrade. An old replica drops every field that it does not know. So each new field would need a second behaviour until the charter has the format, and the barrier for tied updates and the rewind's new rules would need both ways too. That is a second copy of the riskiest logic, for use in one upgrade.

**What failed.** On starved processors the test's rolling upgrade was not refused. The new node's first question to its peers took over its two seconds, and it took their silence for a stop. A start on an earlier version's folder now waits 30 s for a peer that takes the connection.

**Cost.** One stop of all nodes, where the changelog of format 9 had said that later upgrades would roll.

**Tests.** `StoredFormat9Test` opens a cluster and a backup that 78a614a5 wrote. `UpgradeFromFormat9Test` tries a rolling upgrade, a failed start, and a rewind from the old kept files.
