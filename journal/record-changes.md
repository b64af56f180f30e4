# Replay that writes only what changed

## The problem

At the peak the nine shard threads of three nodes took 2.6 cores, 56% of it in replay. Every replica read the whole
record, laid the update over it and appended it whole ([the state's layout](state-layout.md)). An update is some 650
bytes, but a busy patient's record soon has all 28 parts, and the cleaner then copies what is left among the
superseded rows. The intent log's syncs share the disk with all of that: with the data on tmpfs, a commit's p99 fell
from 10 ms to 3.5.

## Options

A throwaway driver replayed one shard's share of `peak.json`, without a network or a log: 3 million entities preloaded,
then 6 million updates at Zipf 0.7, ten to an entry, with a snapshot for each 256 MiB of entries. Files were on tmpfs, so
this measures processor time and bytes, not waiting. The four ran side by side on 26 cores, once. Figures are for
the last 3 million updates, on one replica; times are thread CPU.

| | replay, µs | writer and cleaner, µs | a read, µs | bytes written | slowest entry, ms | files at the end, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| whole records (`5344d9b`) | 10.3 | 9.7 | 7.2 | 5,391 | 1.7 | 6,401 |
| the same, with [receipts many to a row](receipts.md) (`016f83a`), as below | 9.8 | 10.3 | 7.2 | 5,387 | 2.2 | 6,341 |
| merged as bytes, and a 32 MiB write-back cache of large records (`87fd046`, removed in `6b5977c`) | 7.7 | 8.0 | 6.9 | 3,923 | 24.0 | 6,346 |
| **only the changes, folded every fourth time** (`285369f`) | **5.0** | **2.9** | 10.4 | **1,502** | 2.6 | 7,278 |

An update is replayed three times and read once, so its cost in these columns went from 67 µs to 34, and to 54 with the
cache. The cache has to be emptied for each snapshot, which is its 24 ms.

Not built:

- **Rows that point back to the row before.** The index stays small, but the cleaner cannot move a row that another points to.
  It would have to write a whole record for each live change that it meets.
- **Mapping the files,** to save the system calls of a read. Mapped pages count as resident memory, and a file that is
  cut short would crash a reader rather than be reported as damage.

## What was built

The leader has read the record for the grant or the patch, so it logs each part's `previous` token. The index holds each
entity's version, so replay still refuses an intent that does not follow it. Replay then needs nothing from the record, and
appends a row with the changed parts alone.

The index holds the places of up to four rows, a *chain*. The update that would make a fifth reads the chain and writes one whole
record. So does one whose changes would outgrow both the record and 1 KiB ([at first 4](#too-much-disk)), so that large parts are not kept four times.
The cleaner moves single rows without understanding them. Each row carries its key, its depth, its version and the version that
it follows. A start can therefore meet a chain's rows in any order, and a read notices one that is missing.

On a real cluster (`peak-short.json` cut to 12 s after 15 s of warm-up, a busy 26-core machine, one run each, the second with
the small steps described below), where records are still young:

| | shard threads, cores | writer and cleaner, cores | record files, MB/s | update p50 / p99, ms |
| --- | --- | --- | --- | --- |
| before | 2.57 | 0.51 | 200 | 5.8 / 54 |
| after | 2.15 | 0.12 | 110 | 4.3 / 30 |

The latencies say little: later runs of nearly the same code had a p99 of 38 and 47 ms.

## What it costs

- **A read** makes up to four system calls. It took 10.4 µs against 7.2, mostly on a worker, while the majority is asked.
  If the files outgrow the page cache it will be up to four reads of the disk. We have not measured that.
- **Heap:** 70 to 105 bytes an entity. The driver held 277 MiB for 3 million against 149, so reckon 830 MiB for nine million.
- **Disk:** 15% more in the files, because a replaced part stays until its chain is folded. For an entity that is never
  written again, that is for good; this holds for a deleted part too.
- **Replay takes `previous` on trust.** The version check shows that the leader saw the same record, and a database refuses
  a write whose `previous` is wrong.
- **A start has more rows to index:** 9.9 s of CPU for a shard against 6.5, and a node opens its shards one after another. So
  `Loader` uses up to eight cores. After all 8 million updates of a shard's ten minutes it took 2.7 s for 8,379 MiB, from tmpfs.
  From a cold disk, reading the files will take longer than that.

## Too much disk

`peak.json` then filled the nodes' disks before its ten minutes were over. Most of nine million entities get only a few updates, so their chains
never fold, and the cleaner counts the replaced parts in them as live. A script that only adds up rows' sizes gave, for one node at the end of that run:

| a chain folds when its changes outgrow the record and | live, GB | bytes written an update | updates that fold |
| --- | --- | --- | --- |
| 4 KiB | 16.8 | 893 | 14% |
| **1 KiB** | 13.4 | 1,012 | 39% |
| at every update | 10.8 | 1,378 | all |

These are calculated. The tables above were measured with 4 KiB, so replay now costs somewhat more than they say.

**It was not enough.** With 1 KiB, and a cleaner that tightens as the disk fills, three nodes and their databases still filled an 80 GB disk within
300 s. A node grew by 41 MB a second to the end, which is all that it writes. Our guess is that cleaning starts too late, and that the snapshot
then holds on to the cleaned files for half a minute, while their copies take room as well. [The causes, and the fix](disk-room.md), came later.

## Tried in vain: smaller steps to the disk

A segment goes out in eight synced steps of 1 MiB, one straight after another. A small script had nine threads each sync 8 KB every
millisecond, beside 200 MB/s of such files. Each variant ran once, for four seconds:

| beside the log | none | 1 MiB steps | and deleting the files | 1 MiB, spread out | 256 KiB, spread out | 8 MiB at once |
| --- | --- | --- | --- | --- | --- | --- |
| the log's sync, p99 ms | 2.14 | 0.87 | 1.77 | 1.11 | 0.59 | 3.37 |

The first column shows how noisy the machine was. We still built the best, writing each 256 KiB as it fills
(`50ceca8`, removed in `466c015`). The cluster showed no clear gain:

| update p50 / p99 / p99.9, ms | whole segments | small steps |
| --- | --- | --- |
| 40,000 a second | 8.1 / 38 / 82 | 6.5 / 47 / 118 |
| 16,000 a second | 2.5 / 9.5 / 15 | 2.4 / 8.7 / 49 |

[A later try](quiet-disk.md) did it over reused files, and kept it.

## Wrong guesses

- That each sync of a growing file cost a commit of the file system's journal. This machine's ext4 has none.
- That the records were most of what a short run writes. Of 510 MB/s they were 200, and zeroing new segments of the log was 99.
