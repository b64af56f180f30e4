# CO9. A delivered backlog kept its room

**How it showed.** The disks reached their reserve during an outage. The database returned and got its 250 MiB, but no room came free, and every write stayed refused, even after a restart.

**Who found it.** An independent check of the core.

**Cause.** RocksDB drops deleted rows only as new ones are written, and those were refused. The last snapshot held links to the files too.

**Fix.** Once a second, `Reclaimer` compares each backlog's files with what is queued. It compacts one whose files are mostly dead, provided that the rest fits on the disk once more. While writes are refused, a ninth is enough. It asks for a snapshot for as long as the last one holds files that are worth freeing. A count of delivered bytes would have been simpler, but a restart forgets it, and it misses what a split gives away.

**Cost.** One thread for each node. While a large backlog drains, what is left of it is rewritten each time that it has halved. A node that already stood aside for want of room heard of no delivery, which was [CO11](CO11-node-that-stands-aside-keeps-a-delivered-backlog.md).

**Test.** `ReclaimerTest`, `BacklogRoomTest`, and the case CO9.

**A race in its test.** `BacklogRoomTest` once failed in its set-up, since a fast machine had written all updates before a snapshot took them to the backlog's files. It now writes until the files hold 30 MiB, and demands the same end.
