# Keeping confirmed updates

Most kept updates [now point into the log](one-copy.md), which cured the cost that this entry ends with.

## The problem

In a trial of a hospital's day, one fail-over to an asynchronous standby lost 142 of 460 acknowledged drug orders, all of which had been billed. Fencepost noticed, but it had trimmed each update when the database confirmed it.
It could neither send them again nor say which drugs they were. The case LA1 shows the same with ten charges. [The rewind](rewind.md) is the cure, and this entry is about where it gets its updates.

## Where to keep them

The peak makes some 36 MB of updates a second on each of three nodes, which is 22 GB in ten minutes. Only the chosen option was built, so the others' figures are arithmetic or earlier measurements.

| option | why not |
| --- | --- |
| The node's log | It ends at 2 GiB, which is half a minute. It also ages by commit, so a backlog would expire before its delivery |
| The backlog's store | One database's outage already raised p99 from 15 to 29 ms, and this would always write five times as many entries |
| A history database | Recovery would rest on another database, which can lag or go back too |
| Only on the leader, which has the entries in hand | A site's failure takes a node and a primary together. The case RW1 does just that |
| Files, written when an update is queued | No read of the backlog is needed. But an outage's updates are on disk twice, and a parked update has expired by the time that it is delivered |
| **Files, written when an update is trimmed** | Chosen |

## How

- **Replay only hands over.** It has the line's entries in hand. The backlog's are trimmed unread, so replay takes a snapshot of RocksDB, which the writer reads. If a thirty-second of the heap is waiting for the writer, replay leaves a gap.
- **The files are the node's, with a folder for each database.** The first design had files for each shard, with blocks of all databases. A database in trouble would then have needed its blocks copied forward, and splits and moves would have had to care. Now a file expires whole by its own database's clock, and a block names the range of keys that its shard had.
- **Each queue numbers what it trims.** A block is the same on every replica, so a leader lists all nodes' blocks, and reads each once. The numbers also prove that none is missing.
- **There is no index.** A reader scans a file when it is first asked, and remembers its blocks for a minute.
- **The clock of expiry is in memory.** A node that starts gives all files their whole time again, so an outage of the nodes uses none up.
- **A snapshot waits until the files have what it covers**, for five seconds at most. After a crash, replay writes the rest again.

To erase an entity, a file is read with `Blocks.in`, and written anew without that entity's values. The block keeps its numbers and its count, so an erased update must stay as its token alone, like a given-up one.

## What it costs

The aim was a twentieth of the peak's processor time, and a tenth of its p99. These are runs of `peak-short.json` for 60 s, with a heap of 4 GB, on a virtual machine of 32 cores. Keeping was switched off and on every three seconds (commit b3f65919).
Three nodes and 28 stand-in databases shared one disk, so that took three nodes' writes.

| way of writing | cores of the nodes, off and on | of the writers | p50 in ms | p99 in ms |
| --- | --- | --- | --- | --- |
| Synced every 256 KiB, in new files | 13.5, 13.9 | 0.90 | 5.4, 7.7 | 195, 123 |
| Synced every 256 KiB, over expired files | 12.9, 13.4 | 0.59 | 3.7, 4.5 | 95, 133 |
| Synced every 2 MiB or 250 ms, in new files | 12.5, 13.3 | 0.55 | 6.0, 5.4 | 76, 94 |
| Never synced | 12.8, 13.7 | 0.55 | 3.7, 3.6 | 220, 23 |

I had copied the record store's steps of 256 KiB. But those go to one file at a time, and here each of 28 files needs a sync of its own. They cost the median 0.8 to 2.3 ms, and the larger steps nothing.
Without syncs the kernel wrote back in bursts, which fell into the turns without keeping. The p99 of these runs says little, since the disk was at its limit either way.

The steps are now 1 MiB or one second. Three further runs of 48 s had the stand-ins' data in memory (commit 656da206):

| cores taken by the host | cores of the nodes, off and on | p50 in ms | p99 in ms |
| --- | --- | --- | --- |
| 1.6 | 13.2, 13.9 | 4.0, 3.9 | 19.9, 19.1 |
| 0.2 | 12.3, 13.1 | 2.8, 2.7 | 33.5, 7.8 |
| 0.1 | 11.6, 12.7 | 3.7, 3.3 | 22.8, 32.5 |

So keeping costs 5 to 9% of the processor time, and misses the aim. The median does not move, and p99 scatters too much to show a tenth either way.

In the full peak on six machines of 8 cores, the writer took 0.20 of a node's 3.3 cores, which is 6% and so above the aim. Three quarters of that were outside the kernel. I did not profile it. Encoding the entries directly, without a message for each, is the next thing to try.

That run's disks had 5 to 8 GB free, and its window was 1.1 s. The budget went by the free room and the kept files, but an expired file waits some seconds to be reused, and counted as neither. On a tight disk each drop thus shrank the budget by as much again, until nothing was left.
A test showed that, and the budget now counts such files. The peak was not run again on those disks.

## In whole runs, keeping costs the tail

Switching it within a run hid this, because the disk's throttle follows the bytes of the whole run. These are whole runs of `peak-short.json --heap 4g` at `2305aa4d`, in turn, on one virtual machine of 32 cores.
All were clean, with no failure. A dagger marks a run that lost over half a core to its host.

| variant | p99, ms | the nodes' µs | GB written in the run |
| --- | --- | --- | --- |
| `retain_millis` 0 | 144†, 52, 16 | 318, 306, 292 | 20.2, 21.5, 22.0 |
| as shipped | 1,031†, 276, 3,260 | 309, 296, 275 | 23.7, 24.2, 25.3 |
| as shipped, with the stand-ins' files in memory | 151†, 234, 32 | 311, 301, 312 | 21.6, 21.4, 23.0 |

**That misses the aim of a tenth of p99 by far.** In each shipped run the first ten seconds had no window over 31 ms, and the waits rose only later. That fits [a disk that allows a burst and then throttles](spare-time.md), but the syncs were not recorded here.
Three nodes share this disk. Keeping adds about 3 GB to a run that already writes 21, for 4.3 GB of updates on the three nodes together, so the bytes that matter most are the others: the log, which is written twice, and the records.
Keeping stays on, since without it a fail-over loses data. Writing less is the next step.

The same commit also ran in turn with `c01c00c0`, which has 24 shards, keeps nothing, and has a process for each stand-in. Each set of three had a fresh machine.

| machine | commit | p50, ms | p99, ms | the busiest database's lag p99, ms | the nodes' µs | stolen cores |
| --- | --- | --- | --- | --- | --- | --- |
| first | `c01c00c0` | 292, 56, 22 | 19,760 failed; 4,977; 107 | 2,046; 1,155; 396 | 325, 300, 307 | 5.3, 5.6, 5.0 |
| first | `2305aa4d` | 40, 12, 2.6 | 547, 45, 6.8 | 504, 280, 36 | 321, 306, 294 | 5.8, 5.0, 0.01 |
| second | `c01c00c0` | 5.1, 6.3, 4.0 | 34, 21, 10.7 | 179, 150, 133 | 346, 327, 333 | 0.7, 1.9, 0.2 |
| second | `2305aa4d` | 4.5, 4.2, 4.4 | 202, 292, 168 | 727, 895, 610 | 294, 283, 294 | 0.4, 0.1, 0.8 |
