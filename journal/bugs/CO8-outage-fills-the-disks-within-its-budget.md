# CO8. An outage filled the disks within its budget

**How it showed.** One database was down. Its backlog took the disks to their reserve at 39% of its budget, and updates that never named it were refused.

**Who found it.** An independent check of the core.

**Cause.** The budget added all of the shards' files to the free space, the records and the log too. Besides, each replica got at least 64 MiB, so many shards together could get more than was free.

**Fix.** Only the backlogs' own files are added. The 64 MiB are now the least for a whole node. `BacklogRoom` and its walk through the data folder are gone.

**Cost.** Budgets are smaller wherever records fill much of the disk, so `BACKLOG_FULL` comes sooner. They are now what the manual says.

**Test.** `BacklogRoomTest`, and the case CO8.
