# The log's files

## The problem

Every update waits for a sync of the log on two nodes. JRaft's own log is a RocksDB, which writes each entry twice, and syncs a file
that grows, so that each sync also commits the file system's journal. It had two more faults:

- JRaft learns an entry's term by reading the whole entry and checking its CRC-64. It does so on both sides in every round,
  confirmations included, as soon as the entry has been replayed.
- RocksDB takes a flipped bit in its newest write-ahead file for a torn tail. A shard with one replica lost those entries silently.

## How to write

20 KiB and a sync, 1,200 times, on ext4 on a virtual disk, on a 32-core machine busy with other work. Three runs, in µs.

| file | p50 | p99 | CPU |
| --- | --- | --- | --- |
| growing, write + fdatasync | 522, 451, 414 | 5084, 2031, 2000 | 143, 128, 122 |
| **zeroed first, write + fdatasync** | 258, 216, 166 | 1615, 681, 583 | 63, 64, 38 |
| zeroed first, O_DIRECT + fdatasync | 230, 203, 149 | 1109, 540, 820 | 55, 56, 36 |
| zeroed first, O_DIRECT and O_DSYNC | 180, 207, 165 | 677, 1396, 476 | 45, 52, 44 |

Zeroing first halves the time. O_DIRECT gains about a tenth, which is less than the runs differ by. It would also send a follower that
is slightly behind to the disk instead of the page cache, and not every file system has it. It was left out.

## The design

`SegmentLog` appends records to segment files. Each change is one write and one fdatasync. [A note of the log's end](bugs/N350-two-tails-damaged-in-a-power-cut.md) has since added a second to each batch.

- **A segment's name holds a random stamp,** and each record repeats it. Recycling a file is one rename: all that it held is void, and
  no entry's bytes can pose as a record. A header block would have needed a write and a sync more.
- **A truncation is a record** (`LogBounds`), which says which of the entries before it still count. So cutting the head, cutting the
  tail and a reset are one atomic operation. The first plan had a manifest file, and a window between the two files for each of them.
- **Each record says where its batch began.** A batch is written only after the one before is synced, so only the last can be torn. A
  bad record with a later batch behind it is damage; any other ends the log. A clean stop adds one more batch.
- **Every start begins a new segment,** and cuts the last one to its valid length. Blocks of a torn batch that survived out of order
  can then never line up with later appends. The new segment records that length, so every older one is checked to the byte.
- **Whole blocks are written,** the last one again with the next batch, as PostgreSQL does. Padding each batch to a block instead would
  make a log of 100-byte entries some thirty times larger than the bytes by which snapshots are timed (arithmetic).
- **The next segment is made ahead** (`SegmentSupply`), as large as the log so far, from 256 KiB to 16 MiB, in synced steps of 256 KiB.
  If the log needs it sooner, it takes it as it is. A batch that does not fit makes its file grow. Freed segments are kept for reuse, up
  to twice the size of the log, because [deleting one stalls the disk](quiet-disk.md).
- **The last 32 entries stay in memory,** for JRaft's questions about terms.

A start reads and checks every record. With 2 GiB in the page cache that took 0.9 and 0.7 s in two runs; from a cold disk it takes as long as reading the files.

## What it gave

Three processes, one shard, one call at a time, entries of 16 KB, a listener that does nothing; a throwaway driver. Three runs, in µs.
CPU is the sum of the three processes. The machine was busy (load average 38 to 61), so the tails say little.

| log | commit p50 | CPU | confirmation p50 | CPU |
| --- | --- | --- | --- | --- |
| RocksDB | 1083, 1371, 1268 | 2093, 2410, 2300 | 545, 640, 655 | 881, 1018, 1093 |
| segments | 808, 884, 916 | 1353, 1363, 1420 | 349, 427, 402 | 528, 635, 581 |

That a confirmation, which writes nothing, gained a third was a surprise. The reads for terms are the likely reason.

## Tests

`SegmentLogTest` runs random appends and cuts against a list. After a quarter of them the power fails: any subset of the sectors just
written survives. `-Dseeds=N` runs more. `fencepost torture` tears and flips bits only in the part of a segment that holds records.

## Not covered

- In these files alone, damage to the very last batch looks like a torn tail, and so does a file cut short. [A second file](bugs/R6-damaged-tail-passes-for-torn.md) now tells them apart.
- A disk that destroys the old bytes of a sector which it was writing when the power failed can harm the entry before the torn batch.
- A failure to make the next segment stops the node only when that segment is needed.
