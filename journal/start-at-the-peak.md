# A start at the peak

## The problem

After a power cut at the peak, all shards are to serve within 6 s, and they took [9](restart.md#who-wins-the-first-elections).
A start now logs its phases, and `lab/speed/starts` prints them from the logs that `bench --keep` leaves.

## The phases, before and after

This is `power-cut.json` with a warm-up of 25 s and the cut 15 s later, on a quiet virtual machine of 32 cores. The two versions ran in turn, three times each.
"After" has changes 1 to 5 below, with the first form of change 2, and the index built table by table, which was dropped since. Times are seconds since the node's process began, for the last node or shard of each run.

| phase | ended at, before | after |
| --- | --- | --- |
| The JVM has started, loaded its classes and asked its peers who they are, and listens | 2.0, 1.8, 1.8 | 1.9, 2.1, 1.7 |
| The log is read. It begins about 0.4 s before the node listens | 3.4, 2.9, 3.1 | 2.2, 2.3, 2.1 |
| RocksDB is open, and the records' index is built from the snapshots | 5.1, 4.7, 5.3 | 4.0, 4.3, 3.7 |
| The guard has its answers and the databases' marks | 5.6, 5.3, 5.8 | 4.2, 4.5, 4.0 |
| Elected | 6.0, 5.4, 6.1 | 4.6, 4.6, 4.1 |
| The tail is replayed, and the shard serves | 8.6, 8.9, 8.1 | 6.1, 6.3, 6.3 |
| **As callers saw it, since the power's return** | **8.7, 9.0, 8.3** | **6.4, 7.2, 6.4** |
| Updates that failed, of 2.2 million | 5,853; 5,629; 72 | 1,150; 10,589; 1,943 |

**The 6 s are still missed, and no fewer updates fail.** The second run of each was not clean. In both, the median was 16 ms before the cut, where the others had 3.
Nearly all that fail are `BUSY`, after waiting for over 20 s. The queue of 11 s of calls goes no faster than before, so that is a matter of the nodes' capacity.

## What each change gained

Only their sum was timed at the peak. For the rest we kept the folders of a killed cluster, and started its three nodes from them again and again, on four crowded cores and without load.
Each had a million entities, 1 GiB of log, and a tail of over 300,000 updates. The same start varied by a third there, and by much more while the host was busy.

| | change | phase | before | after |
| --- | --- | --- | --- | --- |
| 1 | The log is read through two buffers of 1 MiB. Each file had been given a new array of 64 MiB | reading the log, at the peak | 0.9 to 1.9 s | 0.67 to 0.74 |
| 2 | Followers replay nothing old while one of the node's leaders has yet to replay its own | from the election to serving, on four cores | 13 to 18 s | 6 to 10 |
| 3 | A starting node's other threads borrow its reserved cores at once | | not measured alone | |
| 4 | After a restart the first in line stands at once, and the others a round apart | from the guard to the election, on four cores | 0.3 to 1.4 s | 0.1 to 0.5 |
| 5 | The databases are dialled while the snapshots load | | not measured alone | |
| 6 | Each snapshot is loaded on one thread, while the shards alone fill half the cores | loading six, in a fresh JVM on four cores, eight times | 1.05 to 1.72 s | 0.77 to 1.47 |

**A start is short of processors.** A node used 40 s of them until it served, of which the compilers took 12, replay 6, and the writers of records and kept updates 2 each. Two thirds of the replay was of shards that the node did not lead.
The price of change 2 is that those catch up later, beside the callers, and that a second fault in those seconds finds followers with more to replay.

Change 3 concerns only nodes with `reserved_cores`. They had confined loading, replay and the compilers to the other cores for the first 3 s, while the reserved ones had no caller.

The first time-out had been 150 ms and four rounds, times one to two, and a cold node's rounds are long. It is there to hear of a leader, but a pre-vote deposes none. The guard and the marks still come first.

## With a backlog

Two more sets of folders were kept from the middle of a catch-up, with no snapshot in its last 20 to 25 s. The size of the backlog cost nothing: with 2.1 million, the snapshots loaded as fast as without.
**The tail is what costs.** Each shelved or confirmed update is a write to RocksDB, and each confirmed one is read again to be kept, by one thread for all shards. That thread was the node's busiest after the compilers, with 7 s.

Change 2 first held followers back for 200 ms after a leader had last taken an entry. **That gained little here,** since a lane needs longer than that for such entries. It now goes by whether a leader has entries left.

| from the election to the last shard's serving, in one run each | before | for 200 ms | while entries are left |
| --- | --- | --- | --- |
| a backlog of 2.1 million | 39 s | 35 | not run |
| a backlog of 0.7 million | 17 s | 13 | 10 |

A power cut with a backlog was not run at the peak, and will miss the 6 s by more. Most of what the replay keeps, the node had kept before the cut, so the next step is to recognise those blocks.

## One node's return

In one run on four cores, at 3,000 updates a second, a node was away for 30 s. It copied all six shards, which were small, and then caught up. Nothing failed.
**The leaders took no more processor time for it:** 0.75 to 1.1 cores each, as before, of which reading and sending old data was 0.01. The returning node took up to 1.6, nearly half of it for its compilers.
It did not ask too early. It called itself slow for 14 s, then warmed up for 15, and led again only 52 s after its start, when the traffic had ended.

So that run did not show why a return is worse than a death on twelve nodes, or beside a large backlog, and nothing was changed for it but the shorter start.
By reading, a node asks for its shards without regard to how far its writer of kept updates is behind.

## What failed

- **Building the index table by table,** so that each stays in the processor's cache: 1.3 to 2.0 s, against 1.2 to 1.9. The code is in `58916cb4`.
- **Counting no live bytes during the load, with tables that double,** gained nothing. Nor did entering each row as it is read. We had guessed at misses of the cache. In the profile, threads that spun for each other took more.

## What stands in the way

Three phases of about 1.8 s each are left.

- **The JVM.** Armeria's first client takes 0.5 s, and the node asks its peers who they are before it may touch the log. Three nodes with heaps of 4 GiB on four cores once took 10 s to listen, with 11 s each in the kernel. We take that for the first touch of memory that the host had taken back, which a real power cut may also bring.
- **The index of the records** is built from all their files, so it grows with the data. An index in the snapshot would end that, and make each snapshot larger.
- **The replay** is of up to 10 s of traffic. A snapshot every 5 s (`5ff39961`) ran in turn with `5f07e99c`, three times each. All shards served after 6.8 (its host took 0.6 cores), 6.1 and 6.1 s, against 7.1, 7.4 and 8.0, and neither was always clean. It is the next step, once its cost in a long run is timed. A stored commit index would let it begin before the election. That gains little on three nodes that start together, and more where one is late.
