# CO7. Ten quiet days stalled a shard

**How it showed.** After ten days of one update a minute, a call took up to 13 s once a minute, and a node with 512 MiB of heap took 2.4 GB.

**Who found it.** An independent check of the core.

**Cause.** Each minute a shard drops old receipts by deleting ranges that begin at 0. While n such ranges are in its memory, RocksDB needs n² time and memory for the next read. A quiet shard writes too little for a flush.

**Fix.** The bound is in the storage, so that it holds for every table and every caller. `Flushes` begins a flush at 256 deleted ranges, and replay pauses at 512. We also read what else grows with time alone: the maps of `Receipts` are pruned with the horizon, `Ages` and `Lineage` have bounds, and the log is cut at `snapshot_bytes`.

**What failed.** The first fix began the flush, but did not pause replay. Its test waited for each flush, and passed. The case did not: a restart replays ten days in a second, so the next flush had thousands of ranges, and the node took 5 GB. Deleting only from the last horizon on was not tried, since it leaves a late commit's receipt behind, and the number of ranges would still grow.

**Cost.** A restart makes one small flush for every few quiet hours in its log. Replaying 14,400 deletions took about 3 s on a crowded machine.

**Test.** `DeletedRangesTest`, and the case CO7.
