# QK2. A database that did not sync lost confirmed charges

**How it showed.** An administrator set MariaDB's `innodb_flush_log_at_trx_commit` to 0, before `init` or under traffic. After a crash, 28 charges had been acknowledged and the database had 24.

**Who found it.** An independent check of the known issues.

**Cause.** Only `database check` read the settings. Deliveries never did.

**Fix.** Every commit asks the server just before and just after, in its own round trip (`PostgresCommit`, `MariaDbSyncs`). A server that does not sync commits nothing, and one that stopped during the commit confirms nothing. Both are outages, so the queue keeps the updates.
Marks and probes commit too, so an idle database shows as down as well. For that, an answered read no longer spares a database its probe.

| option | why it lost |
| --- | --- |
| Look every ten seconds | It confirms up to ten seconds of commits that are not durable. Not built |
| Look at each login | It misses `SET GLOBAL` beside open sessions. Not built |
| Ask only after the commit | A server that begins to sync between the two would pass, and triggers would run for commits that a crash undoes. Not built |

**Cost.** Each commit has two more statements on PostgreSQL and one more on MariaDB, and no further round trip. The time was not measured. A MariaDB with a binary log and the default `sync_binlog = 0` now gets no updates until that is 1.

**What remains.** A setting that is turned off and on again within one commit goes unseen. PostgreSQL with `fsync = off` can also damage what it had synced before, which no client can prevent.
MySQL has no compound statement, so it commits all the same, and the commit is only not confirmed.

**Test.** `UnsyncedServerTest`, `DatabaseProbesTest.aDatabaseThatAnswersOnlyReadsIsDownButNotMissed`, and the case QK2.
