# Finding the stalls

## The problem

After [cheaper replay](record-changes.md) and [a leaner wire](wire.md), the median update took 2.1 ms at the peak on 32 cores, and in many
windows of 100 ms the p99 was 3 to 5 ms. Over a run it was still 20 to 30 ms, because other windows were at 15 to 90. Percentiles of each stage
did not say why: they are taken for each round, and a stall has few rounds.

So a throwaway build noted the time and length of every stage that took over 4 ms, in every process. We laid those beside the disk's
counters, read every 2 ms. Each stall then had a company that named it. All runs here are `peak-short.json` with 12 or 32 s measured, on
one 32-core virtual machine, one run each.

## First the disk

The longest stalls were syncs of the log on all nodes at once. They came with a burst of record files being written, or with files being
deleted. The file system passes each deletion on to the disk, and freeing 32 MiB held all syncs up for about 10 ms.

A small C program showed what to do about it. Nine threads each synced 16 KB every 0.8 ms, beside 300 MB/s of 8 MiB files:

| the files beside the log | the log's sync, p99 ms |
| --- | --- |
| none | 0.54 |
| new, in 1 MiB steps | 2.5, 2.6 |
| and old ones deleted, as we did | 4.9 |
| new, in 256 KiB steps spread out | 3.0, 4.1 |
| and old ones deleted | 6.6 |
| written over old ones, in 1 MiB steps | 3.0 |
| **written over old ones, in 256 KiB steps spread out** | **0.95** |

Neither pacing nor reuse helped alone, which is why an earlier try at pacing showed nothing. Three changes followed.

- **Record files are written over retired ones,** in steps of 256 KiB that are 8 ms apart unless the writer is behind (`SegmentFiles`). A
  retired file is free once no snapshot links to it, and is deleted if it then goes unused for 20 s.
- **The log keeps its freed segments.** It kept only as many as it was long, and so kept deleting one and zeroing another. Segments are now 16 MiB.
- **A snapshot comes every 64 MiB of log, not 256.** The log stops growing, and so stops zeroing new files (99 MB/s), after some 15 s instead of about a minute.
  The snapshot's code also runs often enough to be compiled: it stops the shard for 1 to 2 ms, where it took 8 to 19.

With the cheaper replay, the disk's load went from 520 to 350 MB/s. Stalls of over 6 ms became rare, **and p99 stayed at 24 ms.**

## Then the API loops

No stage was slow any more, so the wait had to be where we had no probe. It was between the shard and the socket: one of a node's two API loops
ran 4 to 27 ms late, again and again for ten seconds at a time, although on average it was idle half the time. We had gone from four loops to two
just before, to save CPU. We suspect that the loop shared its core with the disk's interrupts, but did not prove it.

| | p50 ms | p99 ms | busiest ten, p99 ms | nodes and load, cores |
| --- | --- | --- | --- | --- |
| two loops a node, six for the load | 2.4, 2.4 | 24.5, 30.7 | 42.6, 43.6 | 14.1, 14.2 |
| **four and ten** | 2.5 | **12.2** | 14.8 | 15.0 |

What is left is a floor of 5 to 8 ms in most windows, and a few stalls in a run in which one shard's thread falls behind for 30 to 400 ms.

## Tried in vain

- **Priorities.** The stand-ins, the compiler and the background writers in Linux's idle class gave p99 35 ms, and short time slices for the
  threads on an update's way as well gave 41, against 33 to 45 without.
- **Direct I/O for the log** saved a sixth of its threads' CPU in the C program, and no time when the disk was quiet. It was not built.

## Wrong guesses

- That the processors were the limit, because the run queues were long. They were long because we measured on 26 cores beside builds.
- That fewer threads are better whenever they use less CPU.
- That spare files need only be bounded by their number. A test that waits for the disk's use to shrink showed that they must also go when idle.
- That more frequent snapshots cost nothing. The log reaches back only to the snapshot before the last, which was now 7 to 13 s. In `failover.json` on
  separate machines, a node that came back on a disk 15 s old therefore had to copy 4 GB, began again at our own hand-back of leadership, and was still
  copying when the next node was wiped. A shard was down for 41 s. A large shard now waits up to five times as long between snapshots (`SnapshotPace`),
  a node may copy 250 MiB/s instead of 100, and leadership is not handed back while a follower copies.
- That half as much again as the live records is always affordable. `peak.json` filled 24 GB disks after 434 s. The cleaner now allows itself less
  slack as the disk fills, down to a tenth. [That did not cure it](record-changes.md#too-much-disk).
