# Looking for slack on separate machines

Each question below was written before its run. All machines were virtual, with 8 cores (AMD EPYC), and their links are tunnels that use those cores.
Each row is one run. `lab/speed/sample` ran on every machine, and async-profiler on some nodes.

## Where does the full job's time go, and who has the core while a loop waits?

This is `peak.json` at `01e388de`, on three machines for the nodes and three for the load and the databases. **It was clean, and none of 24 million updates failed.** The hosts took 0.1 to 0.8 cores, so the waits compare with no other run's.

| | measured | the limit | how the limit was counted |
| --- | --- | --- | --- |
| an update, typical | 28.5 ms | 5.5 ms on idle links; 12 to 29 on these | Three round trips and a sync of 0.4 ms. A bare round trip took 1.7 ms when idle, and 4.0 to 9.6 under this load |
| an update, slowest 1% | 141 ms; 49 to 95 in each minute's typical tenth of a second | 27 to 74 ms | The same, with the loaded round trips' p99 |
| the ten busiest entities, slowest 1% | 5,226 ms | | |
| the busiest database's lag, typical and slowest 1% | 48 and 206 ms | 4.4 ms | One loaded round trip and a sync |
| the nodes' processor time for an update | 248 µs | 137 µs | The bare prototype, on another machine |
| a node's writes to disk | 119 MB/s at first, and 166 with the cleaner | 72 MB/s | Once in the log and once in the records |

| phase | half had finished | 90% | the last | of |
| --- | --- | --- | --- | --- |
| one database's slowest 1% | 190 ms | 202 | 206, the busiest | 28 databases |
| a node's p99 of commits, at most | 50 ms | 75 | 75 | three nodes |
| a node's p99.9 of locks, at most | 75 ms | 5,000 | 5,000 | three nodes |

| cores of 8, over the ten minutes | a node | a load machine |
| --- | --- | --- |
| computing | 2.3 to 2.5 | 2.3 to 2.4 |
| in the kernel | 2.3 to 2.4 | 2.0 |
| idle while the disk worked | 0.2 | 0.1 to 0.2 |
| idle, waiting | 2.4 to 2.9 | 2.4 to 3.1 |
| taken by the host | 0.1 to 0.7 | 0.3 to 0.8 |
| the four loops: running; waiting for a core | 1.7 to 1.8; 0.9 to 1.2 | |

**The tunnel takes the cores.** In a trace of one second on one node, its threads ran on 3.0 cores. A loop waited behind them for 53% of its waiting time, and behind another loop for 27%. Another core was idle for three quarters of that time, because this kernel packs work onto few cores.

**The last were last because their entity was busy.** Each client's turn at an entity takes a round trip, and the busiest entity gets 100 updates a second. A loaded round trip of 10 ms therefore fills it. The node with the slowest locks was also the one that lost most to its host.

| µs of the three nodes for an update, under the profiler | first minute | sixth minute |
| --- | --- | --- |
| loops, of which the kernel takes 52 | 142 | 141 |
| records' writers, cleaners and write-back | 30 | 55 |
| calls to the stand-ins, and gathering them | 22 | 22 |
| the log's writers | 18 | 15 |
| followers' replay | 14 | 14 |
| reading records that are not in memory | 9 | 9 |
| kept updates | 7 | 7 |
| all else | 18 | 14 |

The loops send answers for 25 µs, read and check requests for 32, commit and replay for 24, run couriers for 13, make previews for 11, and sleep for 12. Outside the kernel and Netty, no piece of our code takes over 4 µs, and only about a dozen take 1. Most of those are the first touch of an object that has left the cache.

## Does a wider window of entries help, or another placing of the loops?

A shard has four entries in flight at most, 2 ms apart at most. We expected that to cost a third of a round once rounds are long. The variants took turns of 3 s within a run, and the figure is the median wait of the typical tenth of a second.

| change | three nodes at the peak | twelve nodes at 200,000 a second | kept |
| --- | --- | --- | --- |
| Sixteen entries in flight | 23.7 ms to 23.8 | 140 ms to **171** | no |
| Four entries, spread evenly over a long round | | 743 ms to 811, with the same packets | no |
| Each loop has two cores that no other loop may use | 23.8 ms to 23.0, but p99 49 to 55. The loops waited a fifth less | | no |
| Each loop is pinned to one core | | 874 ms to 688 | no |
| The same, with a higher priority | | 874 ms to 834 | no |
| A time slice of 0.1 ms for the loops | 23.8 ms to 25.3 | | no |
| A higher priority alone | 23.8 ms to 24.0 | | no |
| Six or eight loops, on a third of the nodes each | | They waited 1.8 and 2.8 cores' worth, against 1.3. Those eight nodes were called slow 17 times, and the other four three times | no |

**The narrow window is a brake that a full network needs,** since each entry is four packets. Pinning is the only change that gained, in one overloaded run. It did nothing for the tail where there was room, and it would tie a loop to a core that another program may hold. `reserved_cores` offers it to those who know their machine.

Netty sizes each read by the last ones, and our small and large frames take turns. Replaying the peak's sizes through its allocator gave 2.2 reads for an update, where a floor of 4 KiB gives 2.0. That is under 1 µs (calculated), so it was left.

## Are twelve nodes clean?

**They are not.** This is 200,000 updates a second from a cold start on 96 shards, with 3,000 clients on twelve further machines, and one node's death and return. The code was `01e388de`, with the two windows in turns. The hosts took up to 2.0 cores from one node. No update was lost, repeated or reordered among 35 million.

| | `78a614a5` | this run | the limit |
| --- | --- | --- | --- |
| failed before the death; during it; after the return | 2.3% in all | 1.7%; 3.7%; 4.7% | 0.01% |
| an update, typical, before the death | 82 ms | 167 ms | 6 ms on idle links; 38 to 54 on these |
| a bare round trip under the load | not measured | 10 to 24 ms | 2 ms when idle |
| longest without service after the death | | 1.1 s | 1 s |
| the nodes' processor time for an update | 277 µs | 277 µs | 137 µs |
| a node's loops: running; waiting for a core | 2.0 to 2.3; 1.2 to 1.6 | 2.0 to 2.2; 1.3 to 1.6 | |
| a node's p50 of commits, at most: half of the nodes, 90%, the last | 30 to 50, and 150 | 50, 100, 100 ms | |

Eleven nodes kept up with their shares before the death. The robbed one took 11,400 commits a second of its 16,700. A second run, with the other trials and no fault, failed 3.7%.

## Do a one-way cut and a site's return still fail updates?

**They do not.** At `78a614a5` they had failed up to a tenth. This is the peak on three nodes 5 ms apart, at `0202c2d4`, with three faults of 20 s each. One node was unheard by its peers, then another was deaf to them, and then the third was cut off from everybody.
The verdict was clean, and none of 7.6 million updates failed. Each time, answers were back at the full rate after 0.6 to 0.8 s. The worst five seconds had a p99 of 2.6 s, when a robbed node called itself slow just as the first one returned.

## Do the log's zeros cause the slow spells on one machine?

**They do not.** This is `peak-short.json` for 60 s on one virtual machine of 32 cores, with `01e388de` and a log without zeros (`a1bf046b`) in turn. All six verdicts were clean.

| | p50, ms | p99, ms | GB written |
| --- | --- | --- | --- |
| with zeros | 7.6 (its host took 0.8 cores), 2.7, 2.5 | 316, 40, 46 | 39, 43, 44 |
| without | 3.5, 3.6, 3.6 | 25, 46, 39 | 36, 35, 36 |

Each quiet run had one spell of 7 to 10 s, which began 45 to 60 s after the load. So the zeros stay, since they take a millisecond off the typical update. **A minute's p99 is about seven times the short run's,** where the target is 1.5.

## The short run, afterwards

`01e388de` and `fa0de627` ran in turn on one virtual machine of 32 cores, with the prototype after each. All verdicts were clean. Nothing between them was meant to speed up this workload, and nothing shows that it did.

| | p99, ms | the prototype's | the nodes' µs | cores stolen |
| --- | --- | --- | --- | --- |
| before | 57, 11.9, 50 | 4.7, 2.9, 2.6 | 295, 279, 272 | 0.62, 0.16, 0.16 |
| after | 37, 6.2, 24 | 10.3, 2.6, 4.2 | 267, 275, 267 | 0.48, 0.01, 0.04 |

So p99 is 2.4 to 5.8 times the prototype's, where the target is 1.5. The ten minutes were not run again, since no change had touched where their time goes.

The same two commits then met faults at the peak, in turn.

| | before | after |
| --- | --- | --- |
| `node-loss.json` at half its length: all clean; longest without service, ms | 228, 459, 307, of which the first two lost over a core | 174, 206, 136, of which the second lost a core |
| `mixed-outage.json`: updates that failed | 24,143, 525, 0 | 0, 0; there was no third run |

That is too few runs to call the second mended. `stress-cut.json` was not run, and the interfaces were timed only on cold and crowded cores, which showed nothing new.

## What stands in the way

- **The processor's target of 160 µs, or 200, is missed.** All but the loops take 118 to 138 µs, and the loops' kernel takes 52. So 200 would leave 10 to 30 µs for code that takes 90 and has no peak. It needs another design, with one exchange for an update and records that point into the log.
- **Twelve nodes run at about nine tenths of what these machines can do.** A bare round trip alone fills the busiest entity, whose 69 updates a second are three times the failures that a clean verdict allows.
- **A slow node gives up all of its shards or none.** Nine times in the first run, and twenty in the second, a node left the lead to peers that had little room. With two or three away, the typical update took 900 ms instead of 170. Giving up only as many shards as it cannot carry is the next step.
  The rule for [full peers](no-room-to-move.md#peers-that-are-full) did not prevent that, and a loop's busy time cannot measure room, since idle loops take smaller turns.

The trials' code is in the commits `b6a053ef` and `e1fb9a8f`, with the script `lab/speed/turns`, and in `a1bf046b`.
