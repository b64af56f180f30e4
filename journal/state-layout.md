# Where the records live

## The problem

With a million entities the nodes kept up. With Halvard's nine million they barely did: a node's three shard
threads used 1.3 to 1.6 cores between them at 40,000 updates a second, and requests waited 1 to 17 ms at the
median just to be picked up. A profile of those threads (then with a million entities) showed 34% in
RocksDB's `get` and 29% in its `put`. Every replica reads a record, lays the update over it and writes it
back, so each update pays that three times, and the grant reads it once more.

Most of that time was spent keeping records in key order: walking a skip list whose every step misses the
cache, probing several levels, and rewriting files in the background. Nothing ever asks for records in order.

## Options

`peak.json` cut to 150 s, on three separate 8-core nodes about 1 ms apart, with load and databases on three
more. One run each, on different sets of machines whose speeds differ. Thread figures are those of one node,
from one or two samples in mid-run.

| records in | shard threads, cores | readers, cores | background, cores | wait for the shard's thread, p50 / p99 ms | disk a node | update p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| RocksDB, whole records, levelled (`311a27f`) | 1.6 | 0.3 | 0 to 0.9 | 1.3-2.8 / 13-35 | 15 GB | no report |
| the same, with a hash memtable (`79ed9a7`) | 1.3-1.55 | 0.3-0.4 | 0 to 2.1 | 5-17 / 42-56 | 16 GB | no report |
| the same, values in blob files | 1.4 | 0.2 | 1.0 | 1.8 / 24 | 19 GB | 24.4 / 170 |
| **appended files and an index in memory** (`867f1b5`) | 0.96 | 0.13 | 0.16 | 0.2 / 6.5 | 16.5 GB | **13.2 / 50** |

The first two runs ended without a report, because the checker then gave up on one broken connection to a
store. The blob run was the first with four options changed: `enable_blob_files`, `min_blob_size` 200,
and blob garbage collection at an age cut-off of 0.25 over a 16 MiB first level. The last run also had
the new transport between replicas, so not all of the gain in the last column is the layout's. Node CPU for an
update went from 275 µs in the blob run to 209.

Not built:

- **A key for each part.** It writes less, but the experiment before the design had it at 88 µs against 54,
  and processor time was what we lacked.
- **Logging the whole record,** so that followers write without reading. It nearly doubles the log, and replay
  could no longer check the version that an update follows.
- **All records in memory.** Twelve gigabytes a node, and a checkpoint of all of them every few minutes.

## What was built

`RecordFiles` appends each new version of a record to a segment of 8 MiB in memory, which a background thread
writes out once. An index maps half of the key's SHA-256 to the row. A read is one look-up and one `pread`; a
write is a copy. When the files hold over 1.5 times what is live, a cleaner copies the live rows out of the
emptiest segments. A snapshot is hard links and a list of their order.

This is some 750 lines of our own where a library stood, which we would rather not have. They are bearable
because they need no recovery: a replica always starts from a snapshot and the log. Receipts and backlogs, which
do need order, stay in RocksDB.

Since then, an update appends [only what it changed](record-changes.md). The costs below are from before that.

## What it costs

- **Heap:** 32 to 64 bytes for each entity that a node holds, so 300 to 600 MB for nine million. RocksDB needed none.
- **A start reads every file** to rebuild the index, and to check it.
- **Replay still reads on the shard's thread.** While the records fit the page cache that takes microseconds.
  If they do not, the shard waits for the disk, and we have not measured that.

## Wrong guesses

- That a hash memtable would be a free gain. It moves the sorting to the flush, which then took 0.6 to 0.85 of a
  core in bursts, and the waits were longer than before.
- That write amplification would be the first bottleneck, as the experiments had suggested. It was processor time.
- `/proc/PID/io` showed 130 GB written in one run, which sent us looking for a writer. With large folios Linux
  counts a whole folio for each small write: 270 KB for a 10 KB append to the log. Zeroing the log in smaller
  steps made the count fall tenfold and the sync no faster (157-214 µs against 171-188).
