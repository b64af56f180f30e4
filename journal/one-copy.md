# Writing an update once

## The problem

After [confirmed updates were kept](kept-updates.md), the p99 of `peak-short.json` on a virtual machine of 32 cores rose from 10 ms to between 170 and 290. A run wrote 24 GB for 4.3 GB of updates on three nodes, and that machine's disk throttles after a burst.

## What reaches the disk

`lab/speed/writes` counts the requests that the kernel queues for the device, by the thread that caused them. This is one run of `52021463`, which behaves as `78a614a5` does. The host took 7.5 cores, so the log made fewer and larger syncs than it would on a quiet one.

| source | data, GB | the file system's own blocks, GB | syncs |
| --- | --- | --- | --- |
| the log, with the copies in its slots and its rewritten last pages | 6.4 | 0.05 | 10,300 |
| zeros for the log's new files | 1.6 | 0.04 | 6,100 |
| kept updates | 4.2 | 0.02 | 2,700 |
| records | 3.9 | 0.06 | 12,400 |
| their cleaner | 0.6 | 0.01 | 2,300 |
| snapshots' images, and RocksDB | 0.5 | 0.01 | 1,100 |
| 28 stand-in databases | 2.8 | 0.21 | 61,300 |

That file system has no journal.

## What the throttle counts

Four threads each wrote 1 MiB and synced, again and again (`lab/speed/throttle` in the same commit). Each row is one run, straight after the one above.

| | MB a second |
| --- | --- |
| new blocks, for 30 s | 1,300 at first, and 340 to 410 at the end |
| over those blocks | 370 to 450, for 12 s |
| over the same 2 MiB | 1,870 to 2,700 |
| 16 threads, 4 KiB at a time over the same 2 MiB | 50, which is 12,500 syncs |

**So it counts distinct blocks.** Presumably the host's cache absorbs a block that is soon written again. We had guessed that the log's second copy was the largest cause, but that goes to the same two slots each time.
The distinct blocks were the log, the kept updates, the records and the stand-ins: 16 GB in 40 s, which is just the 400 MB a second that the disk sustains. Without kept updates they had been 290.

## Kept updates point into the log

The log has each update's values already, so a kept block now holds only each update's token, its time and its entry's place in the log. A reader parses those entries, and builds the updates with the code that replay uses (`QueueEntry.of`).

- **The kept files give a segment a second name,** and the log never reuses a file that has one. When the last block that points into it has expired, the file is moved back, and the log writes over it. Neither side asks the other anything, so a log that is set aside as damaged takes no kept update along.
- **An update that the log cannot give is written out as before.** Those are the backlog's, those that came with a snapshot, and those that this node has yet to sync.
- **A kept file points into five neighbouring segments at most,** and its first block says which. So a start reads one head for each file.
- **What the log still holds costs no budget.** Even a disk with no room for kept updates holds most of a minute of the peak.

**It costs room when a database is in doubt.** That database's clock stands still, and it now holds whole segments, with all other databases' updates in them. The budget then shortens every database's window alike. Copying its updates out would cure that, and was not built.
A rewind also reads more: one log entry for each update, wherever it lies.

To erase an entity, a kept file is read and written anew with its blocks written out, or the command waits until it has expired. Either way the segments then go back to the log, whose spare files must be overwritten or deleted.

| other option | why not |
| --- | --- |
| Write kept files only when the log lets go of a segment | It would spare a short benchmark, and nothing else |
| Keep on two nodes of three | It saves a third, and survives one loss fewer |
| Compress the kept files | The benchmark's values have six bits in eight, so about a third could go (calculated), for more processor time |

A test that cuts the power of all nodes and then rewinds (`KeptInTheLogTest`) got back only 10 of 40 updates at first. The folders of kept updates had never been synced, also before this change.

Kept updates now write 0.28 GB in a run, where they wrote 4.2. [The records' steps](write-back.md) changed next.

## What is still written twice

On a quiet host the run still sends 22 GB to the device, though only about 12 are distinct blocks. The log makes more and smaller syncs there, and the zeros keep up. These are runs of `c11ac727`, which can switch both off.

| | the log, GB | zeros, GB | the log's metadata, GB | p50, ms | p99, ms | cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| as shipped | 9.2 | 4.4 | 0.11 | 2.8 | 6.7 | 0.10 |
| as shipped | 8.6 | 4.2 | 0.12 | 7.7 | 27.4 | 4.28 |
| no zeros, so the files grow | 8.6 | 0 | 0.47 | 5.1 | 16.5 | 1.82 |
| turns of 1.5 s in one run: the whole copy in the slot | | | | 3.6 | 10.0 | 1.01 |
| the other turns: only its first 4 KiB | | | | 3.3 | 8.5 | 0.75 |

**The zeros stay.** A growing file wrote four times the metadata, and on a file system with a journal [its sync takes twice as long](log-files.md#how-to-write). The run without zeros lost too much to its host to say more.
Zeros are needed only while the log and the kept window grow, which at the peak is the first ten minutes, and so all of our benchmarks. One node that took 27 MB a second with a window of 40 s zeroed 29 files in 80 s, and none in the next 20.

**The second copy stays too.** It costs at most 0.35 ms at the median and 1.5 at p99, and a third of a node's bytes on a disk that counts them all. But it alone tells a last batch that was confirmed and then damaged from one that was torn, with one sync. None of these was built:

| in the slot instead | why not |
| --- | --- |
| Only the batch's head | It shows that a batch is missing, but not whether it was confirmed. A plain power cut would then [need an operator](bugs/N350-two-tails-damaged-in-a-power-cut.md) |
| 8 KiB of parity, for a batch of 26 on average | It mends one bad page. Damage to two neighbouring pages would pass for a torn write, which is a weaker promise |
| That parity, and a stamp and checksum in each sector | A torn sector is then a sound old one, and all else is damage, so nothing is weaker. It needs a new layout of segments, and is the next step |

## The long run on one disk is not cured

These are two runs of `537c236c` on one virtual machine of 32 cores. Both were clean. The second is `peak.json` with 2 million entities for 140 s, so that the cleaner goes through what it would in ten minutes with 9 million.

| | GB written | p50, ms | p99, ms | cores stolen |
| --- | --- | --- | --- | --- |
| `peak-short.json` | 21.5 | 3.2 | 18.5 | 0.94 |
| the long run, with its preload | 104 | 3.7 | 273 | 0.09 |

The long run wrote 40.0 GB of log with its copies, 14.4 of zeros, 19.6 of records, 8.5 by the cleaner, 1.3 of kept updates, 1.7 of tables and images, and 17.6 by the stand-ins.
In 15 of its 26 stretches of five seconds, the median window had a p99 of 4 to 9 ms. The others had 13 to 102, in four spells. No queue outlasted its spell.

The spells look like the throttle, though the syncs' times were not recorded. The distinct blocks come to about 400 MB a second again (calculated): 110 of log, 165 of records and their cleaner, 100 of the stand-ins, and the rest. Zeros that the host had already written add to that.
**So the records are next.** They are the second copy of each value, and the log's files now stay for ten minutes anyway. Rows that point there would leave only the survivors to be written. [An earlier trial](fixed-slack.md#the-contenders) lists what that needs, in snapshots above all.
[The syncs were recorded later](stalls.md), also with the stand-ins on another device.

## Whole runs, in turn

These are runs of `peak-short.json --heap 4g` on virtual machines of 32 cores. All were clean, with no failure. A dagger marks a run that lost over half a core to its host. The later commit also has the write-back, G1, and the rights.

| machine | commit | p50, ms | p99, ms | the busiest database's lag p99, ms | the nodes' µs |
| --- | --- | --- | --- | --- | --- |
| first | `78a614a5` | 7.9†, 3.6, 5.4†, 3.3 | 304†, 114, 125†, 8.9 | 1,053†, 421, 349†, 52 | 330†, 300, 304†, 309 |
| first | `bb7535be` | 4.6†, 2.9, 2.8, 2.4 | 21†, 30, 31, 11.5 | 70†, 88, 101, 32 | 282†, 272, 271, 277 |
| second | `bb7535be` | 3.2, 2.3, 2.6 | 36, 8.4, 18.5 | 116, 31, 63 | 298, 280, 282 |
| second | the same on Shenandoah, with its earlier inlining | 2.8, 2.7, 4.6† | 7.0, 40, 58† | 34, 79, 177† | 309, 289, 301† |

**Most of the loss is mended, but p99 is not reliably under 10 ms.** On the second machine, the tenths of a second with a p99 over 20 ms show two causes.
With Shenandoah none came before the 15th second, and in two runs they then came in spells. That fits the disk's throttle, though the syncs were not recorded. With G1 they also came singly, every second or two from the start, which fits its pauses.
So fewer bytes come first, and the collector should be chosen again once the spells are gone.
