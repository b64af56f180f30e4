# Where the time goes in the main job

## The question

It was written before the run. On one machine of 32 cores, `peak.json` has a p99 of 90 ms or more over its ten minutes, against 10 ms in the short run.
There the three nodes, 28 stand-in databases and the load share one disk, one page cache and one kernel, so that machine cannot say whose tail it is.

**With a machine and a disk for each node, where does the time of the full job go, and does the tail remain?**
The smallest cluster that answers it has three machines for the nodes, and three for the load and the databases, whose check and files do not fit fewer.

## The first run: `2f8a335c`

This is `peak.json` at full size: 9 million entities, 600 clients, 28 stand-in databases and 40,000 updates a second for ten minutes, on 24 shards.
All six were virtual machines of 8 cores (AMD EPYC) and 32 GB, with 24 GB of free disk. Their links are tunnels that use their own cores, with a round trip of 2 ms at best.
`lab/speed/sample` ran on each, and `lab/speed/summarize` gave the shares. It is one run, and **the hosts took 0.2 to 1.6 cores from each machine,** so its waits compare with no other run's.

**The run was not clean.** Nothing was lost and no answer was wrong, but 28,039 of 24 million updates failed, nearly all as `BUSY`.

| | measured | the limit | how the limit was counted |
| --- | --- | --- | --- |
| **an update, typical** | 47 ms | 6.4 ms | Two round trips to the client and one to a follower, of 2 ms each, and a sync of 0.4 ms |
| **an update, slowest 1%** | 8,376 ms; 51 to 115 in the typical second of the first three minutes | 8.4 ms | The same, with the idle disks' p99 of 1.2 to 2.9 ms for the sync |
| a database's lag, typical and slowest 1% | 105 to 148 ms; 1,134 to 1,465 | 3 ms | One round trip and one sync |
| the nodes' processor time for an update | 279 µs | 137 µs | The bare prototype, on another machine of this processor |
| a node's writes to disk | 125 MB/s at first, and 166 to 237 from the sixth minute | 72 MB/s | The peak's 36 MB/s, once in the log and once in the records |
| the preload | 133 s | 51 s | 9 million times 137 µs, on the nodes' 24 cores |

| phase | half had finished | 90% | the last | of |
| --- | --- | --- | --- | --- |
| preload | 131 s | 132 s | 132 s; the first at 113 | the three load machines |
| traffic, 600 s | 615 s | 615 s | 615 s; the first at 612 | the same |
| draining | | | under 1 s more | 28 databases |
| one database's slowest 1% | 1,163 ms | 1,191 | 1,465, which is the busiest | 28 databases |

| cores of 8, over the ten minutes | node 1 | node 2 | node 3 | a load machine |
| --- | --- | --- | --- | --- |
| computing | 2.8 | 2.7 | 2.8 | 2.3 to 2.5 |
| in the kernel, mostly sending: the tunnel takes about 1 | 2.2 | 2.2 | 1.9 | 1.7 to 1.8 |
| idle while the disk worked | 0.2 | 0.4 | 0.6 | 0.1 |
| idle, waiting for requests and peers | 2.2 | 1.8 | 1.4 | 2.2 to 3.3 |
| taken by the host | 0.4 | 0.8 | 1.2 | 0.2 to 1.6 |
| the node's four loops: running; waiting for a core | 2.1; 1.1 | 2.0; 1.3 | 1.8; 1.4 | |
| its record writers and cleaner | 0.5 | 0.6 | 0.7 | |
| the disk was busy | 44% | 55% | 60% | 23 to 28% |
| a sync of the log, p50 and p99 at most | 0.5 and 4 ms | 0.5 and 7.5 | 0.5 and 15 | |
| a commit inside the node, p50 and p99 at most | 20 and 1,000 ms | 20 and 1,000 | 30 and 1,000 | |

### Why the slowest were slowest

| most that the host took from any machine, around that second | seconds | the typical p99 | failed |
| --- | --- | --- | --- |
| under 0.5 cores | 7 | 2,630 ms | 0 |
| 0.5 to 1 | 35 | 54 | 2 |
| 1 to 2 | 118 | 78 | 96 |
| 2 to 3 | 182 | 437 | 3,296 |
| 3 or more | 258 | 2,753 | 24,645 |

- **The machines mostly waited, and not for the disk.** A sync takes 0.5 ms, and a commit 20. A loop waited for a core for a third of the time in which it had work, although a quarter of the cores were idle.
- **The tail is a slower machine, which the cluster then makes worse.** Each node called its own processor slow, and two or all three did so at once for most of the run. Shards changed their leader about 350 times, the preload included.
  One node then took up to 23,000 commits a second while another took 6,000 or none.
- **The trouble began with the cleaner of the record files,** in the third minute. From then on the nodes wrote up to twice as much, and their hosts took more from them. The run cannot tell whether one caused the other.
  The node's files filled 19 GB of each disk, which left the cleaner little room.
- **The collector ran every three or four seconds,** and 13 times it ran out of room and stopped all threads, for up to 193 ms.

We had guessed that the tail on one machine came from the shared disk, and would go on separate ones. It did not go, but these hosts were too busy to show what would be left on quiet ones.

So the order of work is: stop moving shards between nodes that are all short of time, give each node less to compute and to write, and only then look at the waits between them.

## The second question

It too was written before its run. Since the first, three nodes have six shards, slow nodes stay a minority, background work takes only spare time, and confirmed updates are kept for ten minutes.
**Is the full job now clean on machines of the same kind, and do the kept updates fit beside the records on a small disk?**

## The second run: `e774209a`

The method is the same, on six other machines whose round trip was 1 ms at best. **One load machine, which also held the busiest database, lost 3.9 of its 8 cores to its host,** and over 5 in the worst minutes. So the waits again compare with nothing.

**It was not clean either.** Nothing was lost and no answer was wrong, but 90,124 updates failed, nearly all as `BUSY`. None of them came from the one load machine whose own figures were kept, which lost 1.0 cores.

| | first run | second run | the limit, counted as above |
| --- | --- | --- | --- |
| an update, typical | 47 ms | 26 ms | 3.4 ms on these links |
| an update, slowest 1% | 8,376 ms | 13,033 ms; 45 in the typical one of the 77 seconds in which no machine lost 3 cores | 4 ms |
| the busiest database's lag, typical and slowest 1% | 148 and 1,465 ms | 303 and 2,269 ms | 1.4 ms |
| the nodes' processor time for an update | 279 µs | 252 µs, of which 15 keep confirmed updates | 137 µs |
| a node's writes to disk | 125 to 237 MB/s | 155 to 214 MB/s | 72 MB/s, and 36 for kept updates |
| the preload | 133 s | 119 s | 51 s |
| changes of leader | about 350 | 8 | 0 |
| collections that stopped all threads for lack of room | 13 | 0 | 0 |
| a commit inside a node, p50 and p99 at most | 20 to 30, and 1,000 ms | 10, and 50 to 100 ms | 1.4 ms |
| the stand-ins' processor time for an update | 150 µs | 123 µs | |

| phase | half had finished | 90% | the last | of |
| --- | --- | --- | --- | --- |
| preload | 104 s | 119 s | 119 s, the robbed one; the first at 90 | the three load machines |
| traffic, 600 s | | | 611 s | the same |
| draining | | | 2 s more | 28 databases |
| one database's slowest 1% | 360 ms | 964 | 2,269, the busiest, on the robbed machine | 28 databases |

| cores of 8, over the ten minutes | a node | the robbed load machine | the other two |
| --- | --- | --- | --- |
| computing | 2.3 to 2.6 | 1.7 | 1.7 to 2.2 |
| in the kernel | 2.0 to 2.2 | 1.4 | 1.8 to 2.2 |
| idle while the disk worked | 0.2 | 0.1 | 0.1 |
| idle, waiting | 2.4 to 2.6 | 0.9 | 2.9 to 3.2 |
| taken by the host | 0.4 to 0.8 | 3.9 | 0.3 to 1.0 |
| the node's loops: running; waiting for a core | 1.5 to 1.7; 1.0 to 1.1 | | |

### Why the slowest were slowest, and what stands in the way

- **The nodes no longer make a slow machine worse.** They kept their shards, and took 13,000 commits a second each in all but two half minutes.
- **The last ones were last because of one slower machine.** Every failure lay in a second in which some machine lost 3 cores or more, and the failures rose and fell with that load machine's loss.
  A starved caller is slow with its preview or its lock, so the busiest entities waited too: one node's locks had a p99.9 of up to 10 s, against 0.5 and 2 on the others. That is a guess from the histograms, and the hard case to build next.
- **A loop still waits for a core two thirds as long as it runs,** beside 2.5 idle cores. On these machines that and the tunnel make a commit of 10 ms out of a sync of 0.5. No run here can tell the host's part in it from ours.
- **Kept updates do not fit a disk of 24 GB.** They yield to the records, as they should, and the window shrank to about a second. Status said so.
- **The processor time is 1.8 times the prototype's,** on a cluster that batches more than a quiet one would, because it is slower.

## The third question

It was written before its run. Since the second, kept updates point into the log's files, record writers wait for no disk, and the client paces by node. The short run on one machine is back at a p99 of about 7 ms.
That machine's disk does not hold ten minutes of three nodes' writes, and its cleaner never starts in the short run. **With a disk for each node, is the full job now clean, and does its tail still begin with the cleaner?**

## The third run: `6deb0766`

The method is the same, on six other machines with a round trip of 2 ms at best. One node's machine lost 2.1 of its 8 cores to its host, and the others 0.5 to 1.9, so the waits again compare with nothing.

**It was clean.** None of the 24 million updates failed. The robbed node left the lead to the others for nearly all of the run, so two nodes led the whole peak.

| | second run | third run | the limit, counted as above |
| --- | --- | --- | --- |
| failed updates | 90,124 | 0 | 0 |
| an update, typical | 26 ms | 34 ms | 6.4 ms |
| an update, slowest 1% | 13,033 ms | 201 ms | 8.4 ms |
| the busiest database's lag, typical and slowest 1% | 303 and 2,269 ms | 72 and 307 ms | 3 ms |
| the nodes' processor time for an update | 252 µs | 231 µs | 137 µs |
| a node's writes to disk | 155 to 214 MB/s | 105 to 119 MB/s at first, and 162 with the cleaner | 72 MB/s |
| changes of leader | 8 | 16 | 0 |
| the collector's usual and longest pause | | 14 and 74 ms; 28 and 113 on the robbed node | |

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of the typical tenth of a second, ms | 65 | 47 | 57 | 72 | 118 | 76 | 188 | 104 | 99 | 93 |

The 28 databases' slowest 1% lay between 260 and 315 ms, with half of them under 282, so none was a straggler.

| cores of 8, over the ten minutes | the robbed node | the other two | a load machine |
| --- | --- | --- | --- |
| computing | 1.6 | 2.4 to 2.6 | 1.8 to 2.1 |
| in the kernel | 1.4 | 2.3 | 1.7 to 1.8 |
| idle while the disk worked | 0.3 | 0.2 | 0.2 |
| idle, waiting | 2.6 | 2.2 | 2.4 to 2.9 |
| taken by the host | 2.1 | 0.5 to 0.8 | 0.8 to 1.9 |
| the node's loops: running; waiting for a core | 0.5; 0.4 | 2.0; 1.1 | |

### What stands in the way

- **The typical update takes five times its limit, and waits for processors.** A leader's four loops were running or waiting for a core for three quarters of the time, beside two idle cores. The tunnels and the hosts have a part in that which no run here can measure.
- **The tail about doubles in the second half,** when the cleaner adds half again to the writes. The run cannot tell that from the hosts' changing load.
- **The robbed node took its shards back after each probation,** and gave them up again within 10 to 16 s.

## The short run on one machine: `da135650`

This is `peak-short.json` on a virtual machine of 32 cores whose disk did not throttle. The host took 0.07 cores. [Its slow windows mostly met the collector's pauses](stalls.md).

| p50 and p99, ms | a sync of the log, p50 and p99 | µs an update | cores: loops | records' writers and cleaners | the log, with its zeros | calls to databases | followers' replay | compilers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.4 and 8.3 | 0.5 and 2.0 | 308 | 7.4 | 1.4 | 1.2 | 0.9 | 0.5 | 0.4 |

## The fourth question

It was written before its run. Since the third, the fixes of format 10 have added work to delivery, and no run has said which code takes the nodes' time at full size.
**At `01e388de`, where does the full job's time go, down to the method, and who has the core while a loop waits for it?** The cluster is the same, and the nodes are sampled by a profiler for a minute in each half.
