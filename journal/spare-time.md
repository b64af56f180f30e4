# A node's return, and work that uses only spare time

## The problem

`workloads/node-loss.json` was [unclean in two runs of three](one-engine-at-the-peak.md#a-nodes-return-at-the-peak). While the node returned, waits reached 8 s and more. The cause was not known.

## The cause is the disk

A build with counters printed, for each second and node, the processor time of each thread and stage, the log's syncs, the bytes lent and replayed, and how long lanes stood still.
It ran the whole file with a warm-up of 30 s and 24 shards, on a virtual machine of 32 cores whose three nodes and 28 stand-ins share one disk. The node is killed at 20 s and started at 50.
Both runs were clean, and the host took 0.17 and 0.01 cores. The table has a leader that stayed up.

| | before the restart | run 1: copies, from 62 s | run 1: copies and own shards, from 89 s | run 2: no copies, 65 to 71 s |
| --- | --- | --- | --- | --- |
| p99 of the median window, ms | 10 to 16 | 27 to 197 | 2,100 to 6,000 | 400 to 1,350, and then 3,400 |
| the log's mean sync, ms | 0.5 | 0.8 to 21 | 12 to 65 | 55 to 69 |
| its busiest loop, % of a core | 99 | 90 to 97 | 58 to 80 | 85 to 90 |
| leaders' lanes that stood still, of 8 to 12 | 0 | 0 | 1 to 4.6 | up to 3.4, on the other leader |

So the loops had *less* to do during the wave. The returning node filled the disk's queue, every node's record writers fell behind, their memtables filled the budget, and lanes waited for room, those of leaders too.
That also explains the silences of 1.6 s, which we had put down to a timer.

**Avoiding the copies was not enough.** In run 2 the node copied nothing. It was sent 130 MB of log a second, and replayed up to 230, which its record writers then wrote without pauses.
About half of that replay was of its own log, because each shard's last snapshot was up to 40 s old.

## Why 30 s away needed snapshots

The 24 shards took a snapshot for every 64 MiB each, so all of them about every 40 s. The log reached its budget of 2 GiB some 14 s later, and then *every* shard cut all that its snapshot covered.
So the log reached back between 14 and 54 s, by arithmetic, and the node needed about 38.

## What was chosen

1. **The log loses only its oldest files.** It now always holds about 50 s of the peak. By itself that is run 2: no copies instead of 24, and a wave of 9 s instead of one that outlasted the run.
2. **Snapshots no longer cut the log,** but for a tiny shard's. So a large shard need not put them off to keep its log long, and `SnapshotPace` is gone. With six shards a start replays at most 11 s of the peak, where it would have been 50.
   A follower that catches up holds back only the cut, and no longer the snapshots.
3. **Copies, backups and catching up follow the callers' rounds** (`SpareTime`, `CatchUp`). A fixed rate cannot be right, since this disk carries little more than the peak and another carries ten times that.
4. **A node takes no shard back while one of its replicas catches up.** In run 1 the waits passed 1 s only after it had.

| other option | why not |
| --- | --- |
| Pace by the loops' spare time, as was first proposed | The loops are always 99% busy, because they spend spare time on smaller turns. They were not what ran short |
| Pace only the sender | The replay of the node's own log has no sender, and records cost the disk more than the log does |
| Let the returning node judge its own disk | It has no callers, and no memory of what is usual. On a disk of its own it should go at full speed |
| Heed any one strained peer | Among many nodes one always is, so copies would always be at their slowest. This is by reasoning |
| Let followers stop before leaders when the memtables fill | Under a lasting overload followers would fall behind without bound, and a failover would take minutes. It was not built |

## Afterwards: the disk is full without any fault

The next runs were of `e73b1a43` and one small fix, with six shards, the stand-ins in one process, kept updates, and warm-ups of 10 to 20 s. Each is one run, with the same counters (COMMIT_OF_PROBES).
**The host took 2.5 to 7.5 cores in all but one, so they do not compare with the runs above, and the gain of changes 2 to 4 is not measured.** They still show what runs short.

| workload | verdict | failed | cores stolen | what happened |
| --- | --- | --- | --- | --- |
| `node-loss` | `too_many_failures` | 127,233 | 3.6 | Every shard served after 0.8 s. Nothing was copied, and the node was sent 12 to 87 MB a second. Waits passed 2 s before it was sent anything, as the host took 3 to 6 cores from two full nodes |
| `peak-backup` | no backup finished in 72 s | over 107,000 | about 3 | The disk was in a slow spell before the backup began. Each node lent 4 to 35 MB a second |
| `power-cut` | `too_many_failures` | 611,000, most of them excused | 2.5 | A queue stood before the cut. See below |
| `sick-leader`, with 1,000,000 entities | `too_many_failures` | 3,942 | 4.1 | The node gave up its shards after 3.4 s, and took them back once. Each of the two waves began with a slow spell |
| `convoy`, without its preload | clean | 0 | 0.11 | The others' p99 was 11 ms before, 649 beside the lockers and 2,845 beside the patches. There were two slow spells |
| `peak-city` | `too_many_failures` | 656 | 7.5 | It was not looked into |

`outage-short` and `peak-campus` were not run.

This time the machine's written bytes were counted too. **Its disk takes up to 980 MB a second for some seconds, and then holds at 350 to 450, with syncs of 30 to 60 ms.** The peak alone wrote 430 to 760, for 35 MB of log a second.
The convoy had such spells on a quiet host, with no copy, backup or catching up. So on this machine there is no time to spare, and `SpareTime` stood at its floor in each spell. What stands in the way is the bytes written for each update.

In every spell, leaders' lanes stood still again. The record writers synced every 256 KiB, so at 50 ms a sync their four threads wrote 20 MB a second at most. A writer that is behind now writes more for each sync, the longer that takes.
SLOW_DISK_FIGURES

**A wrong guess:** that the backup command should sync every MiB, to spare a disk that it shares. In the spells that held it to 17 to 22 MB a second from each node. It now syncs every 4 MiB, as a copy does. That has not run at the peak.

## A start after a power cut

These are seconds after the power's return, in that run, with 1,000,000 entities. The target is 6.

| the JVM runs our code | begins to read the log | listens | has read the log | has loaded its snapshots | serves |
| --- | --- | --- | --- | --- | --- |
| 1.3 | 3.6 | 4.5 | 5.4 | 9.4 | 12.2 to 14.2 |

The log is now read while the API starts, which hides about a second, and the command line loads only the command that is named. Before the log come about 5,000 classes, which an archive of classes should halve. That was not tried.
Loading used only about two cores. Replay is no longer the largest part, since it starts at most 64 MiB back.

## Left open

- **A client that is short of processors** still takes more grants than it can use within their leases. Each such run costs a lease of 2 s, so a pause between runs would gain little. It needs a bound on open turns, which must not count those that only wait for a lock.
- **When the disks are full,** commits that are refused as `BUSY` are repeated outside the retry budget. In a run that filled its disk by mistake, each node read 130,000 to 180,000 requests a second.
