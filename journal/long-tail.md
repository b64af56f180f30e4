# The tail of a long run, backups at the peak, and power cuts

**The changes that this entry tells of are not in this release.** They were on the branch `unreleased`, which this repository does not have. [The gate](gate.md#the-second-try) says why they were left out.

## The problem

Runs longer than `peak-short.json` had a p99 of 30 to 150 ms. A backup took it to seconds, and a power cut cost 10 s or more.
**Several causes were found and removed, but all three targets are still missed, and no gain in p99 was shown.**

Each figure is from one run on a virtual machine of 32 cores. The three series ran on different machines, so they cannot be compared with each other.
The runs are `peak.json` with two million entities and 12 s of warm-up, or one million for a power cut. Only the third series was checked, and both of its verdicts were clean.
The probes and scripts are in 2b0c4c0c, under `journal/spikes/tail`. They note each slow sync and turn, snapshot, deletion and collection, beside the disk's counters.

## What was measured first

At 7106f960, with 0.13 cores stolen, the usual 100 ms window had a p99 of 8 to 10 ms over 140 s. The worst 5% were above 25 ms.

| in the window | of the worst | of all |
| --- | --- | --- |
| a loop's turn of over 5 ms | 71% | 17% |
| a sync of over 8 ms | 54% | 12% |
| a node's collector | 70% | 35% |
| zeroing a file for the log | 43% | 21% |
| a snapshot | 23% | 10% |
| deleting a spare file of records | 17% | 5% |

The loops took 8.5 of their 9 cores. Dirty pages stayed level, so write-back is no cause. Beginning a snapshot held a loop for 6 ms at most.

## What was changed

The changes ran together. Only their counts tell them apart, which are for three nodes and 180 s.

| fault | change | before | after |
| --- | --- | --- | --- |
| A full log counted its spare file against its budget, deleted it, and zeroed another | It asks for room two files earlier, and is cut by one snapshot at a time | 130 deleted, 101 zeroed | 9, 6 |
| Snapshots came together and seldom, and spare files of records were deleted unused | While a node has over 160 MiB to replay, the replica with the most takes one, which cuts no log | 386 deleted; 281 snapshots | 9; 1,386 |
| The log's index had two objects for each entry | Arrays | the collector's median phase: 70 ms | 44 |
| With a sync for each 256 KiB, the writers of records fell behind on a slow disk, and shards stood still | They leave syncs out while those are slow | 1,051 and 469 stops | 0 in 225 s |
| A backup synced whole files, and deleted old ones at once | Small steps over old files, at 1.5 times the log's rate plus 10 MiB a second from each node | | no gain shown |

The price of more snapshots is that RocksDB deleted 2,281 files, where it had deleted 8. The simulator draws the cut too, and 20,000 seeds of `--subject raft` were clean.

## What came of it

| series | code | cores stolen | the worst 5% of windows, ms | p99, ms | with a backup |
| --- | --- | --- | --- | --- | --- |
| 1 | 7106f960 | 0.13 | over 25 | | the worst 5% over 2.0 s; the first took 32 s |
| 2 | the first three changes, and a backup at once the log's rate plus 10 MiB | 1.42 | over 148 | | over 0.7 s; none finished in 60 s |
| 3 | 37e73a2e | 0.34 | over 140 | 166 | |
| 3 | 3c14d927 | 0.19 | over 75 | 90 | p99 2.3 s, and no update failed |

**What is left comes in spells of slow syncs,** of tens of seconds. The disk's flushes then fall from over 4,000 a second to about 2,000, with no more bytes written, and most slow syncs meet no large deletion.
The first 25 s of the last run had none, and no window above 26 ms. 37e73a2e had such spells on the same machine, which points to the host. But the first series had none until its backup began.
**So it is not excluded that the many small deletions of frequent snapshots bring them on.** RocksDB deleted a file in 51% of the worst windows and 18% of all.
The test that decides it was not run: switch `ReplayBudget` on and off within one run. During the backup, loops were also seen waiting inside RocksDB's `put` and `delete`.

The second machine's disk, when idle, was far from its limit. These are three logs beside nine other writers (`disk.py`):

| the others' steps | MB/s | the log's sync, p99 ms |
| --- | --- | --- |
| almost none | 3 | 0.5 |
| 64, 256 and 1,024 KiB over old files | 290 | 0.9, 0.8, 1.1 |
| 256 and 1,024 KiB into new files | 290 | 1.3, 1.7 |
| 256 KiB, unpaced, over old files; into new ones | 1,462; 936 | 2.1; 2.7 |

## A power cut

Seconds after the power's return. The cut came late between two rounds of the earlier code's snapshots.

| | listens | log read | snapshots loaded | first shard serves | median shard | updates flow | failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7106f960 | 3.2 | 5.1 | 8.0 | 14.9 | 19.8 | 15 | 537,000 |
| snapshots in turn, and eight loads at once where there were two | 3.2 | 4.5 | 8.3 | 9.1 | 12.7 | 10 | 147,000 |

Nearly all failures were `BUSY`, which the load also gives to arrivals beyond its own memory. The two kinds were not told apart. Shedding was not changed.
Two later changes were not measured: a new leader replays 1 MiB in a turn, and RocksDB's library is loaded while the log is read.
Not built: opening the shards while the API is made (0.8 s at most), an archive of classes, and saving the index of records with the snapshot.

## Wrong guesses

- That snapshots were too frequent. For a start, they were far too rare.
- That more threads would load the snapshots sooner. They did not.
