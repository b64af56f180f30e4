# CO11. A node that stood aside kept a delivered backlog

**How it showed.** A node came down to its reserve during an outage, and stood aside. The database returned and got its 250 MiB, but that node kept them, and stayed sick.

**Who found it.** It was left over from [CO9](CO9-delivered-backlog-keeps-its-room.md).

**Cause.** Only the log tells a replica what has been delivered, and one that stands aside takes no log.

**Fix.** Each node's health says what its replicas have queued. A replica that is short of room takes part again while the others' queues are at most half of its own, and smaller by an eighth of the reserve. Once it has caught up it stands aside again, and `Reclaimer` frees the room. Coming back on a timer was rejected, since that spends the reserve when there is nothing to gain.

**Cost.** Catching up may take half of the reserve. A replica that needs a larger copy than that still waits for an operator to make room.

**A second cause,** on our own engine, showed in two of the runs on crowded cores. A short disk makes the log ask for snapshots. One of those flushed a fourth table, so RocksDB compacted all 250 MiB, while the snapshot kept the old files. That left 8 MiB, too little to catch up, and with no new entry the replica took no further snapshot. Now it renews the snapshot at the same entry (`Snapshots.renew`). The first guess was that a refused copy was never tried again, although the leader's snapshot had shrunk. That was not what happened, but it could, so a refusal now lasts a minute.

**Test.** `ParticipationTest`, `EngineTest.aSnapshotIsRenewedThoughNoEntryHasComeSince`, and the case CO11, which now also demands that the room is free.
