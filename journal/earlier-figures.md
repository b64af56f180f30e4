# Earlier figures

This was the page on performance until 4202fd82. All of it is of JRaft. [The present figures](../docs/performance.md) are elsewhere.

The main job is one acknowledged update that reaches all of its databases, and the number is the wait of the
slowest 1% at Halvard's peak of 40,000 a second. On one machine that is **about 8 ms while its disk keeps up.** No run lost an acknowledged update.

The figures on this page predate the databases' marks and the rows' digests. Those add a little lag with stand-in stores, and **at least double the lag of a busy PostgreSQL table**, which then misses its goal.
[The journal](cost-of-the-repairs.md) has each run.

## The latest full measurement

These figures are of `005eeb9`, on one virtual machine of 32 cores and 80 GB that runs three nodes, 28 databases and the load. The command is `./fencepost bench workloads/FILE`.
Syncs were on, no update failed, and every verdict was clean. The benchmark [pins the busiest threads](pinning.md) of the nodes and the load, which is most of the gain. It does not pin the baseline, the floor or PostgreSQL.
The *floor* is [a bare prototype](slack.md) of the same messages and syncs, and the *baseline* is `cffc0f2`. Bold is a miss.

| workload | target | measured | beside it |
| --- | --- | --- | --- |
| `peak-short.json`, three runs in turn | p99 within 3 times the floor's, which was expected to be 5 ms | p99 7.7, 7.7 and 7.3 ms; p50 2.9, 3.0 and 2.8 | floor: p99 12.7, 2.5 and 3.5. Baseline: 54, 45 and 31 |
| | no more processor time | 284 to 286 µs an update | baseline: 286 to 300. Floor: 137 |
| `peak.json`, all ten minutes, one run | nothing fails | none of 24 million | earlier code: 9,386 and more |
| | p99 within 5 times the floor's | **260 ms**; p50 3.7 | 84 ms on `0b72f0c`, also with no failure |
| | 4 GiB of heap, 16 GiB resident | 3.7 and 4.8 GB; 18.7 GB of disk a node | |
| `convoy.json`, one run | 5,000 writers make 4,000 a second by `update` | 11,772 | ten writers: 1,455 |
| | and 20,000 by patch | **8,921** | |
| | the others' p99 within 1.5 times | **144 and 38 ms**, against 24 before | in the median 100 ms: 9.9 and 15, against 11 |
| highest rate with p99 <= 20 ms | 3 times PostgreSQL's | 61,000 a second, held for only 10 s, on `70e835a` | PostgreSQL: 19,596 for 30 s, on another such machine |
| `peak-mixed.json`, cut to 25 s and 2 million entities, on `0b72f0c` | updates' p99 within 1.5 times the plain peak's | **68 ms** | the load's own threads were 94% busy |

- By the medians the short run's p99 is 2.2 times the floor's, and against the floor's best run 3.1 times. The host took 0.08 to 0.14 cores from our three runs, and 0.42, 0.80 and 0.07 from the baseline's, whose second run therefore says little.
- **The ten minutes miss by far, because the one disk has slow spells** once the nodes begin to clean their files. In seven of the ten minutes the usual p99 was 9 to 12 ms. [The journal](pinning.md#what-the-worst-windows-were) has each minute. The host took 0.24 cores.
- The ten minutes were run once more at `782fd4d`, after [the fixes of bugs](costs-of-the-fixes.md), on 32 cores and 125 GB. None of 24 million updates failed, and the verdict was clean. The p50 was 4.4 ms and the p99 **123 ms**, at 302 µs an update.
- The highest rate is no proof of its target. A search with the full hold of 30 s ran out of our time for it, and left no figure.
- The present code has **not been measured on separate machines,** nor with `soak.json`.

## While every update locked first

Everything from here on was measured while every update locked first.

- Three separate nodes carried all ten minutes of the peak with no failure, at a p99 of **35 ms**. Other runs there had **23 to 86 ms**, and **1.2 s** on slow links.
- With everything on one machine, short runs have a p99 of **24 to 76 ms**, and had **7.9** on a quieter one. **All ten minutes, which nearly
  fill its one disk, had a p99 of 11 and 15 s in two runs, and 0.04% and 0.13% of the updates failed.** The disk's writes slow down as it fills.
- On that saturated machine, **callers can wait seconds** during a database's outage and its catch-up.
- When one of three nodes fails, every shard serves again within 0.6 s on separate machines, but p99 over such a run is **0.5 s**.
- [24 nodes](#growth) carry 400,000 a second, at a p99 of **0.5 s** and with **a few failures**.

Every run below had syncs on, all 28 databases receiving, and a
clean verdict unless it says otherwise. Bold is a miss. [The benchmark](../workloads/README.md) explains the figures.

## The machines

All are virtual (AMD EPYC), share their hosts with others, and differ from hour to hour by more than most of our
changes do. Java is 17.

- **One machine:** 32 cores and one disk, for three nodes, 28 databases and the load. A sync takes 0.25 to 0.5 ms.
- **Separate machines:** three nodes of 8 cores, and three more for the load and the databases. A sync takes 0.2 to 0.45 ms, and
  processors differ by up to 2 times. The links are tunnels that use the nodes' cores. An idle round trip took 1.0 to 3.0 ms on
  set A and 0.9 to 1.4 ms on set B (1.4 to 2.2 to a node that had just started). On set C it took 0.9 to 2.0 ms,
  and other tenants took up to 3 cores of a machine at times.
  On set D it took 0.8 to 1.3 ms, and 2 to 6 ms at the peak.
  Their figures are of `858fa8c` unless they name another commit.

## Against the baseline

`./fencepost bench workloads/peak-short.json --heap 4g`, on one machine: `f9d7c31` and `6acc9c2`, in turn. [The baseline](baseline.md)
`311a27f` ran earlier, on another such machine and with 2 GiB of heap. *Host wait* is how long, in all, the machine's processors waited
for the host's during the run.

| | p50 ms | p99 ms | p99.9 ms | lag p99 ms | failed | node CPU µs an update | host wait s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 305 | **infinite** | **infinite** | **37,061** | **2.3%, not clean** | 349 | 47 |
| | 184 | **16,957** | **24,658** | **21,774** | 0 | 371 | 1.3 |
| | 122 | **12,354** | **22,495** | **22,168** | 0 | 374 | 0.4 |
| `f9d7c31` | 10.0 | **75.8** | **2,509** | 109 | 0 | 280 | 106 |
| | 6.7 | **45.4** | **136** | 107 | 0 | 292 | 34 |
| | 4.7 | **30.0** | **50** | 107 | 0 | 303 | 2.2 |
| `6acc9c2` | 6.3 | **39.7** | **72** | 107 | 0 | 289 | 16 |
| | 5.2 | **24.1** | **52** | 107 | 0 | 294 | 2.9 |
| | 4.8 | **28.0** | **46** | 107 | 0 | 305 | 2.9 |

At a like host wait, the two commits do not differ.

## Against the alternatives

`./fencepost bench workloads/peak-short.json --find-rate [--peer NAME]`: the most updates a second with p99 <= 20 ms.
Each figure is one search. The [peers](peers.md) ran with their default pools, and deliver to no database, which
favours them.

| | one machine (`858fa8c`, `--heap 4g`, in turn) | separate machines (set A, in turn) | separate machines (set D, `--hold 10`) |
| --- | --- | --- | --- |
| Fencepost | 21,229, 24,495, 33,664 | 9,199, 7,870, 16,000 | 15,209, 21,333, 23,494 |
| PostgreSQL 15 | 26,667, 28,053, 28,053 | 8,567, 6,108, 7,870 | 6,995, 5,090, 3,986 |
| ZooKeeper | not run | 4,760 (an older commit, on other machines) | 4,906, 5,403, 5,136 |
| etcd 3.4 | not run | 378 (the same) | 0, 0, 453 |
| Fencepost over PostgreSQL, on the same machines | **0.87** by the medians (target 3) | **1.2** by the medians (target 6) | **4.2** by the medians; 2.2 to 5.9 by the pair |

On one machine the tail decides. Fencepost completed all of 60,000 a second in 3 s probes (p50 6 to 9 ms) and 48,990 for 30 s (p99 66 ms),
where PostgreSQL fell behind at 32,660. The generator's busiest thread took under half a core. The host wait was 5 to 8 s, and 1 s for PostgreSQL.
On another such machine `6acc9c2` held 26,430, 30,771 and 25,666 (`--from-rate 20000`; host wait 5 to 10 s). PostgreSQL was not measured there, so they give no ratio.

On set A the links decide: Fencepost's median is 9 to 11 ms at any rate up to 12,000 a second, and its p99 wanders about the 20 ms.
It completed all of 40,000 a second in each search, where PostgreSQL completed 10,000 to 16,000. On links of 0.7 to 1.3 ms, an older commit
held 17,778 against PostgreSQL's 7,742, and completed all of 90,000 offered a second (Zipf 0.6 over 9 million entities; p50 294 ms).

On set D, Fencepost (`5646715` with [rounds that go by entries](round-trips.md)) and PostgreSQL ran in turn, and the other two before and after.
A hold of 10 s is easier than one of 30, and its probes of 1 s are noisy. **The better ratio is not a gain of ours:** these are other machines, and
PostgreSQL did worse on them. The best rates of the two differ by 3.4 times. etcd's 0 means that its p99 was just over 20 ms even at 198 and 382 a second.

## The targets

One run each, with 4 GiB of heap a node. Those marked "one" with a host wait are of `6acc9c2`, on one machine with 79 GiB of free disk, by `./fencepost bench workloads/FILE --heap 4g`.

| workload | where | target | measured |
| --- | --- | --- | --- |
| `peak.json`, all ten minutes, `62c897f` | separate, links of 0.8 to 1.0 ms | nothing fails; p99 <= 5 ms plus five round trips, so about 10 | none of 24.0 million failed. p50 11.2, **p99 34.6, p99.9 739 ms; busiest ten 195 ms**; lag p99 114 ms |
| | | 4 GiB of heap, 16 GiB resident | 3.6 GB and 4.7 GB; 17.6 GB of disk, [of 24](disk-room.md) |
| `peak.json`, cut to six minutes | separate, B | p99 <= 5 ms plus five round trips, so about 11 | p50 21.1, **p99 49.8**, p99.9 1,741 ms; busiest ten 2,367 ms; lag p99 121 ms; none of 14.4 million failed |
| `peak-short.json` | separate, A | | p50 26.8, **p99 1,168 ms**; busiest ten 7,569 ms; none failed |
| `peak-short.json`, four runs each in turn | separate, D | p99 <= 5 ms plus five round trips: 10 if idle, 15 to 25 as loaded | `5646715`: p50 14.5, 16.7, 12.1, 10.2; **p99 51, 86, 39, 23 ms**. With [rounds that go by entries](round-trips.md): p50 16.7, 14.0, 10.2, 10.8; **p99 58, 47, 25, 28 ms**. None failed. `79c9f29` was no quicker |
| a restart with nine million records, `858fa8c` | both | the node serves within 30 s | 23 s on set A with no load. On one machine at the peak, it listened after 3.2 s and led again after 12.1 s |
| `peak.json`, all ten minutes | one; host wait 26 s | nothing fails; p99 <= 5 ms | **Not clean: 9,702 of 24.0 million failed**, most by lock timeout. p50 41.8 ms, **p99 11.1 s; lag p99 475 ms**. In the median 100 ms window, p99 was **12 to 15 ms** for three minutes, **37** in the fourth, **and then 2 to 14 s**. The free disk fell to 6.2 GiB |
| | | 4 GiB of heap, 16 GiB resident | 3.5 GB and 4.8 GB; 17.5 GB of disk a node |
| the same on `48e471d` | one; host wait 86 s | nothing fails; p99 <= 5 ms | **Not clean: 30,405 of 24.0 million failed.** p50 275 ms, **p99 14.6 s**; `records`' **lag p99 466 ms**. p99 was **about 20 ms** for two minutes, **115 and 239** in the next two, **and then 4 to 20 s**. As the free disk fell to 6.4 GiB, [writes rose from 420 to 770 MB/s and took ten times as long](disk-room.md#it-fits-but-not-at-speed) |
| `peak.json`, cut to 120 s, `f9d7c31` | another, quieter machine of 32 cores | p99 <= 5 ms, p99.9 <= 20 ms | p50 2.33, **p99 7.89**, p99.9 17.0 ms; busiest ten 9.25 ms |
| `peak-mixed.json` | separate, one slow node, an older commit | reads no slower than updates; updates within 1.5 times the plain peak | reads p99 291 ms, **updates 664 ms**; 0.02% of updates timed out |
| `peak-mixed.json` | one; host wait 3 s | the same | **Not clean: 8,689 large documents, 7% of them, were refused with `BUSY`,** probably by the load generator's own bound on outstanding operations (`StreamDriver`), reached during stalls. Reads p99 **1,366 ms, updates 1,718**. The free disk fell to 10.6 GiB. `858fa8c` had 65 and **174 ms**, and none failed |
| `failover.json` on `fc4501b` | one (Intel), shared with tests | every shard serves within 1 s | none of 9.6 million updates failed. Kill 898, **pause 1,614, isolate 2,383**, rollback 484, wipe 560 ms; **p99 3.1 s** over the run. Not repeated since |
| `failover.json --faults-by-hand`, two runs of `51e279c`, and in brackets two [from before](lost-leader.md#what-it-gave), in turn | separate, C | every shard serves within 1 s | kill 256, 493 (459, 458); pause 445, 495 (513, 513); isolate 540, 470 (625, 621); rollback 371, 340 (456, 537); wipe 436, 444 ms (519, 437). None of 9.6 million updates failed in any |
| | | two nodes carry the peak at p99 <= 20 ms | In the median 100 ms window of each fault, **201 to 1,101 and 44 to 608 ms** (45 to 1,179 and 103 to 804), where three nodes had **44 and 21** (21 and 29). In the 15 s after a node is back, **47 to 2,076 and 30 to 839** (50 to 909 and 247 to 1,757). Over the run, **p99 508 and 432 ms** (562 and 545) |
| `restart.json --faults-by-hand`, three runs of each, two restarts in a run | separate, C | a planned restart costs under 100 ms | without a saved write: **290**, 83; **387**, 86; **152**, 71 ms (**107, 114; 167, 183; 306**, 79). Among entities that are not busy, the worst 100 ms window at a hand-back had p99 **352 to 782 ms** (487 to 1,261), and the whole run **107 to 191** (276 to 435) |
| `restart.json` | one; host wait 3 s | the same | 87 and **188 ms**; none failed. Among entities that are not busy, the worst window had p99 **416 ms** and the whole run **68**. Busy ones waited **up to 11 s** after the first restart |
| the hand-back after a 14 s partition | network namespaces, light load | under 1 s | 14 ms in one run. It [was 5 s](lost-leader.md), also on separate machines |
| `paused-writer.json` | one | the lock passes on within its lease plus 250 ms | 58 ms at most |
| twice the saturating rate | nodes of one core, four databases | 80% still completes | [all of it](overload.md) |
| the same where the network is the limit (`flood.json`) | 12 separate nodes, `0bc3baa` twice and `8581200` | 80% still completes, bounded memory, no election | 329,000 to 382,000 a second, where 240,000 saturated it and 150,000 completed before; 4.8 GB resident. **One run of the three had two elections** at the onset |
| [`convoy.json`](convoy.md) | one; host wait 3 s | ten writers 400 a second; 5,000 make 4 times that by lock and 30 by patch; hand-over p99 <= 10 ms; others' p99 within 1.2 and 1.5 times | **375**; 2,554 (6.8 times) and 10,394 (**28 times**); **11.0 ms**; the others' p99 27 ms before, **48 and 80** beside them; none failed. `858fa8c` made 68, 478 and 4,112 a second, but with a host wait of 611 s |
| `outage-short.json` | one; host wait 2 s | | 1.55 million caught up in 23.6 s; live p99 **49 ms** before, **129** during the outage and **2,597** after; none failed. `858fa8c` took 13.2 s, with **84, 73 and 84 ms** |
| `outage.json` | six separate nodes | 30 million within 300 s | 119 s, but [live p99 doubles and triples](backlog.md) |

To see whether `peak-mixed.json` and `outage-short.json` had got worse, each ran once more on each of these, on one machine (host wait 10 to 124 s; all clean):

| p99 in ms | `f9d7c31` | the code of `29a9e74` | the same, with the client's pacing off |
| --- | --- | --- | --- |
| `peak-mixed.json` cut to 3 million entities and 30 s: updates / reads | 480 / 241 | 234 / 97; the client never began to pace | 442 / 230 |
| `outage-short.json`: during the outage / the catch-up | 591 / 730 | 4,395 / 248; one route was paced | 823 / 10,183 |
| it caught up in | 14.3 s | 15.6 s | 23.0 s |

Runs differ more than the commits do, so no regression was shown. But on a saturated machine, callers can wait seconds during an outage and its catch-up.

Not measured: a whole `peak.json` on one machine with a roomy disk, and ZooKeeper and etcd on one machine.

## Growth

**24 nodes now carry `growth.json`'s 400,000 updates a second, but at a p99 of 0.5 s where the target is 20 ms, and a doubling gives 1.0 to 2.1 times where
the target is 1.7.** No run lost, repeated or reordered a write. [An earlier commit](first-growth.md) collapsed under that file.

The curve and `growth.json` are of `5c96832`, one run each, on 58 machines of 8 cores with 8 GiB of heap a node. A sync takes 0.25 to 0.3 ms, and an idle round trip
0.9 ms (0.7 to 1.3). A loaded one takes [three times that](round-trips.md) or more: each machine's traffic passes through a tunnel that uses its cores.
There are as many load machines as nodes unless it says otherwise, and `records` is kept in 1, 2, 4 and 7 stores at 3, 6, 12 and 24 nodes. The three smaller clusters ran side by side.

### The curve

    ./fencepost bench workloads/peak-short.json --find-rate --hold 10 --from-rate 16000 --nodes $NODES --load-machines $N --stores records=$S
    FENCEPOST_JAVA_OPTS=-Dfencepost.client.threads=5 ./fencepost bench workloads/capacity.json --scale $((N / 3)) --nodes $NODES --load-machines $N --stores records=$S

| nodes | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| highest rate with p99 <= 20 ms for 10 s (24 nodes began at 40,000) | 34,221 | 46,198 | 47,575 | 97,589 |
| over half as many nodes (target 1.7) | | **1.35** | **1.03** | 2.05 |
| `capacity.json`: offered for 20 s, by 250 clients a node | 75,000 | 150,000 | 300,000 | 600,000 |
| refused with `BUSY` or timed out | none | none | **0.03%, not clean** | **0.08%, not clean** |
| p50 / p99 ms | 14 / 34 | 23 / 78 | 36 / 2,001 | 77 / 8,323 |

The first curve is one of the links and the slowest machine: at its top, 24 nodes used 1.6 of their 8 cores each, with a median of 7.9 ms. The second falls off because
every client talks to every node, so that packets carry fewer messages as the cluster grows. With one client a node, the earlier commit completed 104,000, 197,000, 403,000 and 810,000 a second.

### growth.json

On 24 nodes and 34 load machines with a store each, [run as described](../workloads/README.md#growthjson-on-24-nodes).

| | failed, of 72 million | p50 / p99 ms | lag p99 | verdict |
| --- | --- | --- | --- | --- |
| the file | 422 | 35 / **501** | 106 ms | **Not clean:** 10,802 of the preload's 90 million writes failed and were tried again, which is over the 0.01% allowed |
| with one node killed after 60 s | 9,982, all `BUSY` | 33 / **1,274** | 106 ms | **Not clean,** for the same reason (11,164). A shard saved nothing for **1.8 s** |

With the node dead, the p99 of the median 100 ms window rose from 105 ms to 1.9 s. We guess that the node which then leads two shards is past its link's limit.
The nodes took 2.3 cores each, 9 GB resident and 18.3 GB of disk. **What limits it is packets, not processors.** A quicker network was not available.

### Past the network's limit

The Java client [paces itself behind a full network](overload.md#second-round-the-queue-is-in-the-network), and sends what has gathered in one packet.
`flood.json` ran on 12 nodes and 12 load machines, with 6,000 clients and idle links of 1.1 to 1.5 ms. Before, 240,000 a second saturated them. At 480,000:

| | completed a second | refused or failed, of 14.4 million | unknown outcome | lag p99 | p50 |
| --- | --- | --- | --- | --- | --- |
| `f9d7c31`, two runs | **145,000, 156,000** | 54%, 50% | 3,806, 2,590 | 8.5 s, 12.9 s | infinite |
| with the pacing of `0bc3baa`, two runs | 329,000, 353,000 | 20%, 14% | 8, 12 | 2.9 s, 0.3 s | 6.9 s, 4.8 s |
| with that of `8581200`, one run | 382,000 | 9% | 0 | 0.6 s | 3.7 s |

Each verdict names `too_many_failures` alone. In one of the paced runs, a shard whose leader was losing three cores to its host had two elections.

### From three nodes to six

`workloads/grow-to-six.json` with `--spare-nodes` and three load machines, at `b4866ef`: one run, on nine other machines of 8 cores, with links of 1.3 ms (0.8 to 2.7).
The verdict was clean.

| target | measured |
| --- | --- |
| no update fails | none of 16.8 million |
| p99 within twice its usual value | In the median 100 ms window, 28 ms before, 29 while it grew, and 16 afterwards. **But 60 ms for one minute, and 93 in the worst 5 s.** Over the whole run p50 is 11 and p99 70 ms |
| ends balanced | 226 s after the nodes were added. Each then led a sixth and held half |
| a split | The parent served 45 to 73 ms after its step began, and the child 220 to 356. No shard was silent for more than 337 ms |

So the second target is met over the growth as a whole, and missed in its worst minute. For all but a second of that minute, other tenants took a core or more
from some busy machine. Before the nodes were added, that alone took p99 from 24 ms to 46.

The six moves took 70 to 130 s each, three at a time. An old node's disk peaked at 17.2 GB. Splitting first, as before, filled these 24 GB disks to their reserve, and failed 5% of the updates.
[journal/moving.md](moving.md) separates the causes.

### What would limit it next

Only the first column of figures was measured. The rest is arithmetic from it and from the code, at 17,000 updates a second and 250 clients for each node.

| | at 24 nodes | at 100 | at 1,000 | what would lift it |
| --- | --- | --- | --- | --- |
| Every client connects to every node, so a packet carries one message | 6,000 connections a node; the limit here | 25,000 | 250,000 | Relays that each serve many clients |
| The slowest machines set p99 | one was probably enough | the slowest 1% | the same | Moving leaders off slow nodes. Placement sees only a range's width |
| Each shard sends each store ten batches a second | 240 a store; no limit at 600,000 updates a second | 1,000, over a core | 10,000 | Gathering batches across nodes |
| One database takes 63% of all updates | 7 stores | 30 | 300 | Nothing in Fencepost |
| One entity's lock passes on once for each commit and round trip | p99 8 ms with next to no load | the same | the same | Patches; more nodes do not help |
| Nodes ask each other who leads, 100 times a second at most | | a view 1 s old | 10 s old | Gossip |
| Status asks every node, and the charter is sent whole | | 5.4 kB | 54 kB, for each of some 3,000 moves | Sending changes; status through a tree |

So at 100 nodes we expect connections and packets to be the limit still, and at 1,000 also the delivery batches and all that involves every node.

## Where the time goes

**Between machines it is the network.** An update needs four round trips: two with its caller, one to confirm the leader, and one to
replicate. On links of 0.7 to 1.3 ms, a confirmation took 2.0 ms at the peak and a commit 2.8, so the median was 11 to 13 ms. PostgreSQL needs three.

**On one machine it is the processors.** At the peak the nodes take 12 cores, the load 4.8 and the databases an estimated 3.5, and the kernel
more. A runnable thread then often waits: a confirmation takes 0.3 ms at the median but 3 to 5 at p99, and a commit 2.5 and 10. At 21,000
a second the median update takes 3.1 ms.

| a node's threads at the peak, on one machine (an older commit) | cores | what the profile shows |
| --- | --- | --- |
| API | 1.4 | over 40% in the kernel: with 600 connections, nearly every message is a wake-up and a system call of its own |
| shards | 1.0 | flat: a fifth reading records, an eighth writing receipts, a tenth going to sleep |
| log and replication | 0.8 | mostly `fdatasync` and sockets |
| records' files, workers, deliveries, the compiler | 0.9 | |

**The tail is the busiest patients.** The busiest takes 100 updates a second in `peak.json` and 190 in `peak-short.json`, and its lock can
pass on only once for each commit and round trip. At 5 ms a hand-over it is half or nearly always busy, so its callers queue, and the
few busiest together are 1% of all updates. A cold start leaves them a queue that takes tens of seconds to go.

What was tried, with its numbers: [the state's layout](state-layout.md), [the log's files](log-files.md),
[changes instead of records](record-changes.md), [the wire](wire.md), [the stalls](quiet-disk.md),
[thread hops](thread-hops.md), [the collector](collector.md) and [overload](overload.md).
