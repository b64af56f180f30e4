# ST3. A full backlog refused a healthy database

**How it showed.** While one of 28 databases was down with a full backlog, 272 of 500 updates for another were refused as `BACKLOG_FULL`.

**Who found it.** An independent check under heavy load.

**Cause.** The backlog had taken the whole pool. Updates on their usual way, which are only in memory, counted against the small share of the disk that was left.

**Fix.** For a database that is delivering, only what lies on disk counts against what the others have left. What is in memory counts against the budget that it would have alone.

**What failed.** Not counting memory at all failed three older tests, in which a burst must be stopped by a small budget before the database is known to be down.

**Cost.** Such a queue may pass its budget by what its shard keeps in memory for it, which is 8 MiB.

**Test.** `BoundsTest.aFullBacklogLeavesAHealthyDatabaseItsRoomForUpdatesOnTheirWay`, and the case ST3.
