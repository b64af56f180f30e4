# An independent check

The harness was written by people who know the code, and may share its blind spots. So a second
checker was written from the documents and `--help` alone: [checker/](../lab/checker/README.md), which
lists each promise and how it is checked. It was run on separate machines, with real power loss.

**No update was lost, repeated, reordered or read stale, and no cut-off node granted, saved or read
anything, in any of the five checks below.** The first found the age of a backlog understated after the
whole cluster was down; that is fixed, unless every node restarts on a wrong clock. The next two found a
hand-back that leaves a shard without a leader for 5 s; that has been [found and fixed](lost-leader.md) since.
[The fourth](#the-fourth-check-growth) added, drained and replaced nodes and split shards meanwhile.
[The fifth](#the-fifth-check-real-databases) wrote to PostgreSQL and MariaDB. One of its last runs failed, when MariaDB could not parse a trigger.

## The runs

Five virtual machines: three nodes and the stores' machine of 4 cores each, and 8 cores for 252 HTTP
clients. Round trips took 0.8 to 1.7 ms and a sync 0.7 to 1.2 ms (medians). Their traffic is tunnelled
on the same cores, and their processors vary, so the rates say little about speed. In run 1 the nodes
were 79 to 95% busy when sampled. A power loss discards every unsynced write.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commit | `a7f2ffb` | `a899a31` | `451e228` |
| seconds, seed | 520, 1 | 380, 2 | 160, 3 |
| requests | 3,462,476 | 1,866,136 | 662,276 |
| writes saved | 1,586,385 | 819,175 | 302,376 |
| writes refused | 44,512 | 29,481 | 9,657 |
| writes left unknown: applied, not applied | 215, 833 | 197, 794 | 46, 86 |
| copies sent again | 117,973 | 100,453 | 19,139 |
| rows that the databases applied | 3,172,332 | 1,638,770 | 605,365 |
| requests to a cut-off node | 5,559 | 1,097 | 2,518 |
| lag reports compared with a proven backlog | 323 | 512 | 0 |
| most writes saved in a second | 7,483 | 3,909 | 5,800 |
| violations | none | **121 `oldest_ms understated`** | none |

- **Run 1**, a fault at a time: kill; pause; a node cut off both ways, outwards only and inwards only;
  one link cut; all links cut; power loss of one node, of all three, of the stores, and of all four
  machines; a database down for 30 s; an empty disk. Twice, a node came back (on an old disk, then on an
  empty one) able to reach only a peer that had missed the latest writes. Rightly, the two served nothing.
- **Run 2**, overlapping faults on disks capped at 1,500 operations a second: clocks 25 hours ahead and
  an hour behind; four power losses of all nodes, one with a database down and one ending on an old disk;
  power loss of the stores during catch-up, and of a node 7 s into rebuilding; a partition while the
  majority's link lost packets; a frozen leader that woke cut off; frozen stores; SIGTERM.
- **Run 3**: partitions of 12 to 14 s, a pause and a power loss, with more patient clients.

A mistake of the checker's own: in runs 1 and 2 its clients gave up after 3 s, which is just how long a
node waits for an election. They never saw a 504, and would have missed a late wrong answer from a
cut-off node. They now wait 6 s, and run 3 was added to look there. It saw 866 of them, and
nothing wrong. It does not repeat run 2, so finding 1 stands until run 2 passes on a fixed build.

## Findings

**1. `oldest_ms` leaves out time without a leader (promise 3).** In run 2, `billing` was killed at
135 s, and all nodes lost power at 165 s and served again from about 174 s. Every node then said
`"complete": true` with too small an age, and stayed wrong until the backlog had drained:

| second of the run | `billing` down for | `oldest_ms` |
| --- | --- | --- |
| 162.8 | 27.5 s | 27,590 |
| 173.9 | 38.6 s | 30,544 |
| 194.4 | 59.1 s | 49,352 |

`pending` was never too low. The age seems to be in the log's own time, which stands still without a
leader. That is right for receipts, but after a night without power a backlog would look minutes old.
No document says what `oldest_ms` counts.

**2. A node that is catching up is reported `unreachable`, even by itself.** In run 1, nodes on an old
or empty disk said so of themselves in `/v1/status` for 15, 10 and 20 s, each answer taking just over
1 s. After the last power loss, a node listed all three as `unreachable`, itself included. That is when an operator needs
`catching_up` and how far it is.

**3. Handing a shard back to a rebuilt node stops it for up to 2 s.** In run 1, 18 s after the last
repair, a node won shard 2 at 17:33:12.953, and logged `Serving shard 2` at 17:33:14.769. Saved writes
fell from 4,729 a second to 9 and 47. Shard 1 later did the same for 1.5 s. It looks as if the new
leader is chosen while it still has log to replay.

**4. One slow recovery.** After all links were restored in run 1, every shard
served within 0.7 s, but five seconds saved only 104, 36, 2, 21 and 65 writes. The cause was not found,
and run 3 recovered from the same fault within 2 s.

**5. Noise in the log.** Of run 1's lines, 1,935 were `channel init failed`, and 32 were stack traces of
`StatusRuntimeException: CANCELLED` from `DefaultUnloggedExceptionsReporter`.

**6. Left unsaid in the documents.** Whether a `release` of an ended grant is an error. That with
one link cut, the nodes at its ends each see no leader for the other's shard, although both are in a
majority: "any node answers for any entity" does not hold then. At those two nodes, 101 of 314 reads had
no answer within 3 s; at the third, all 1,203 had one.

Clients wait for each answer and send a fifth of their writes to a random node, so one silent node holds
most of them up. The dips in their rate during a partition measure that, and not the cluster.

## The second check, on `f94d925`

Since the first, the log's files, the transport between nodes, the storage of records, overload and
catch-up had been rewritten. Another checker, who also read none of the code, repeated the three runs
once each, with the same program, faults, seeds and limits. Two things differed: clients waited 6 s in
all runs, and nodes ran with the collector that `./fencepost` now gives them. The five machines were new
ones of the same sizes, with round trips of 0.9 to 1.3 ms and syncs of 0.9 to 1.2 ms.

**The three runs had no violation. Their record shows two defects that the checker does not test for
(findings 7 and 8), and an added fourth run failed on `oldest_ms` (finding 9).**

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| requests | 2,076,873 | 1,291,422 | 510,556 |
| writes saved | 936,074 | 552,220 | 232,100 |
| writes refused | 30,493 | 24,189 | 7,682 |
| writes left unknown: applied, not applied | 211, 358 | 210, 606 | 50, 83 |
| copies sent again | 81,571 | 80,645 | 14,972 |
| rows that the databases applied | 1,872,177 | 1,105,157 | 464,913 |
| requests to a cut-off node | 5,050 | 749 | 2,445 |
| lag reports compared with a proven backlog | 241 | 406 | 0 |
| most writes saved in a second | 5,878 | 3,968 | 5,254 |
| violations | none | none | none |

Fewer writes were saved than before: 41%, 33% and 23% fewer. Run 2's four power losses of all nodes
stopped writes for 10, 12, 16 and 14 s, against 8, 8, 12 and 12 s. Other machines and more patient
clients may explain that, or the code may. These runs cannot tell.

**7. A wrong clock made `oldest_ms` 26 hours too high.** In run 2 one node's clock is 25 hours ahead and
another's an hour behind. When a shard passed between them, `billing` had been down for 22 s, and the nodes
said 93,621,924 ms until it had drained. Healthy databases showed 1 or 26 hours for a moment at four or more
changes of leader. In all, 122 of 1,359 reports were an hour or more too high. The checker tests only that lag is not
understated, and this error covered the very seconds of finding 1. So **run 2's pass says nothing about that fix.**

**8. After a partition of 14 s, the hand-back left a shard without a leader for 5 s.** It happened after
all three such partitions of run 3, about 4 s after the repair, while every node and link was sound. All
nodes answered `NO_QUORUM` for that shard. The first check's run 3 had no such gap, nor had run 1's
partitions of 10 s. The cause was not found.

| repaired at | the shard stopped | the returned node served | writes saved in each second around it |
| --- | --- | --- | --- |
| 34 s | 38.0 s | 43.1 s | 1,149, 113, 44, 49, 82, 58, 1,973 |
| 58 s | 61.9 s | 67.0 s | 2,807, 124, 3, 10, 235, 21, 3,404 |
| 82 s | 85.6 s | 90.8 s | 2,676, 4, 1, 246, 13, 664, 3,044 |

**9. With all clocks set back during an outage, `oldest_ms` is understated again.** Finding 7 was answered
at once (`dec036d`, `79c9f29`), and run 4 tried that on `79c9f29`: the same load for 130 s with seed 4, and `billing`
down from 20 s to 115 s. All nodes were killed at 35 s and started at 40 s. They were killed again at 75 s, and
started at 80 s with their clocks an hour back. Of 379,758 requests, 141,294 were saved writes. The only violations
were **78 `oldest_ms understated`**, all after the second start:

| second of the run | clocks | `billing` down for | `oldest_ms` |
| --- | --- | --- | --- |
| 52.6 | right | 32.6 s | 33,324 |
| 74.6 | right | 54.6 s | 54,756 |
| 91.0 | an hour back | 71.0 s | 58,910 |
| 113.2 | an hour back | 93.2 s | 79,750 |

The guarantees have since come to allow this, under promise 3. The README's "No promise depends on a clock" does not.

### The first check's findings

| finding | now |
| --- | --- |
| 1. `oldest_ms` understated | Fixed while the clocks are right (run 4). Still there when they are set back: finding 9 |
| 2. A node that catches up is `unreachable` | Nearly gone. It is `catching_up` or `waiting`. A node still called itself `unreachable` in 7 of 3,289 reports, each among its first after a start |
| 3. The hand-back to a rebuilt node stops a shard for 2 s | Not seen. No second of run 1's hand-backs after a rebuild saved fewer than 1,700 writes. But see finding 8 |
| 4. A slow recovery after all links were restored | Still there, at the same place in run 1: five seconds saved 0, 33, 110, 0 and 93 writes |
| 5. Noise in the log | Less. `channel init failed` is gone. Of run 1's 1,206 lines, 820 are frames of 15 `CANCELLED` stack traces, and 100 are JRaft's `Received entries of which the lastLog` |
| 6. Reads with one link cut | Still there, and still undocumented. At the link's ends 90 of 320 reads got `NO_QUORUM` after 3 s; at the third node all 1,105 were answered |

### What the guarantees promise and the checker does not check

[docs/guarantees.md](../docs/guarantees.md) is newer than the checker. Beyond
[the checker's own list](../lab/checker/README.md#what-it-does-not-check), these runs do not reach:

- A disk that fills up, fails a sync or flips bits; the loss of a second disk during a rebuild, with its
  warning; a guard whose best log is lost; a cluster of one node, or of more than three.
- That a node which restarts, even cleanly, waits while another is down. Only old and empty disks were tried so.
- That the log's time stands still for receipts, and that a repeat after its receipt is *unknown*.
- The shares of the backlog's budget, and the warning and alarm at 50% and 90%.
- The leap of 2^40 after an override; shared turns; bounded memory under bad clients, and malformed input.

One more was checked by hand: all 173 reports of runs 1 and 2 that lacked a shard's leader said `"complete": false`.

## The third check, on `79c9f29`

The couriers' timing and the source of `oldest_ms` changed after `f94d925`. A third checker, who read none of the
code either, repeated runs 2 and 3 once each, as in the second check, on five new machines of the same sizes
(round trips of 1.1 to 1.8 ms, syncs of 1.0 to 1.7 ms). Runs 1 and 4 were not repeated, so finding 9 stands.

**Neither run had a violation. Finding 7 is gone, finding 8 is still there, and finding 10 is new.**

| | run 2 | run 3 |
| --- | --- | --- |
| requests | 1,029,677 | 527,953 |
| writes saved | 434,833 | 238,887 |
| writes refused | 20,113 | 8,454 |
| writes left unknown: applied, not applied | 193, 627 | 54, 82 |
| copies sent again | 71,005 | 16,434 |
| rows that the databases applied | 870,277 | 478,719 |
| requests to a cut-off node | 763 | 2,514 |
| lag reports compared with a proven backlog | 372 | 0 |
| most writes saved in a second | 3,232 | 5,123 |
| violations | none | none |

Run 2 saved 21% fewer writes than in the second check, and run 3 saved 3% more. The machines differ, so the cause is not known.

**Finding 7 is gone.** With clocks 26 hours apart, the highest `oldest_ms` in 1,263 reports was 65,846, when `billing`
had been down for a minute. The age errs on the old side, by under 2 s for each change of leader, and the errors add up.
So this pass, unlike the last, does cover the seconds of finding 1. After that power loss each shard went back to the
node that had led it, so the case in which the guarantees let wall clocks disagree was not reached with a backlog.

| second of the run | what had happened | `billing` down for | `oldest_ms` |
| --- | --- | --- | --- |
| 140.3 | | 5.0 s | 5,123 |
| 150.5 | a shard passed to the node an hour behind | 15.2 s | 16,694 |
| 162.1 | it went back to the node 25 hours ahead | 26.8 s | 30,367 |
| 192.4 | all nodes lost power | 57.1 s | 60,572 |

**Finding 8 came back after all three partitions of 14 s.** The shard had no leader from about 38 to 43.5 s,
62 to 67.0 s and 86 to 91.1 s.

**10. After a partition, a node did not find one peer again for 20 s.** In run 2 the first node is cut off from 112
to 122 s, and the second loses packets until 128 s. By 127 s the first led a shard again, and the other two saw all three
as `up`. Yet it called the second `unreachable`, and that node's shard leaderless, until the second lost power at 142 s.
So it is not known how long this would have lasted. From 129 to 139 s, with every link sound, it answered 85 of 280
reads with `NO_QUORUM`, while the others answered all 5,345. Its reports rightly said `"complete": false`. In the second
check's run 2 it had recovered by 126 s. The cause was not found; its log does not mention the peer in those seconds.

## The fourth check: growth

Growth was new, and the storage of records, the client's wire and the restart guard had changed. A fourth checker, who read
none of the code, listed what [the documents now promise](../lab/checker/README.md#while-the-cluster-grows) and added four plans.
The earlier plans are as they were. Callers of the Java client now run beside the HTTP clients, since it is they who are promised that
no update fails.

### On one machine

Up to eight nodes of 512 MiB, with 24 HTTP clients and 12 Java callers, on a 32-core machine whose load average was 40 to 290 from
other work. So the times say nothing about speed, and a seed repeats the choices but not the timing. Partitions were real; power loss was not.
Every run is listed. Each `storm` has 9 changes and 18 faults, and each `grow` run ends by sending 4,000 settled writes again.

| plan, seed | commit | seconds | requests | writes saved | faults while status showed a step | lag reports compared | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` 1 | `d8d1ad1` | 417 | 120,353 | 61,808 |  | 0 | **64**, see below |
| `storm` 1 | `d8d1ad1` | 590 | 130,006 | 63,619 | 13 | 1,369 | none |
| `headless` 1 | `d8d1ad1` | 274 | 44,717 | 18,122 |  | 0 | none |
| `storm` 2, zones | `d8d1ad1` | 356 | 152,796 | 77,151 | 13 | 1,246 | none |
| `paused` 1 | `ea1d76c` | 99 | 56,563 | 26,833 |  | 420 | none |
| `calm` 1 | `ea1d76c` | 139 | 170,198 | 88,956 |  | 0 | none |
| `headless` 1 | `ea1d76c` | 144 | 69,968 | 32,233 |  | 5 | none |
| `storm` 3 | `ea1d76c` | 361 | 196,997 | 101,129 | 14 | 1,118 | none |
| `storm` 4, fast | `ea1d76c` | 354 | 402,777 | 228,352 | 12 | 830 | none |
| `storm` 5, fast | `ecb9771` | 281 | 430,909 | 243,459 | 14 | 1,052 | none |
| `local` 1 | `ecb9771` | 76 | 76,550 | 34,494 |  | 27 | none |
| `calm` 2, zones, fast | `0315731` | 205 | 386,816 | 216,962 |  | 0 | none |
| `headless` 2 | `0315731` | 229 | 50,159 | 20,590 |  | 0 | none |
| `storm` 6, zones, fast | `0315731` | 345 | 386,861 | 215,594 | 16 | 616 | none |
| `calm` 1 | `3f04512` | 156 | 165,060 | 86,314 |  | 0 | none |
| `storm` 7, fast | `fc4501b` | 278 | 375,683 | 209,861 | 14 | 1,187 | none |
| `paused` 2, zones | `fc4501b` | 69 | 71,607 | 34,958 |  | 331 | none |
| `headless` 3 | `fc4501b` | 150 | 68,602 | 31,133 |  | 4 | none |
| `storm` 8, zones, fast | `fc4501b` | 291 | 911,832 | 532,796 | 13 | 1,212 | none |
| `storm` 110, with one override | `b74ebf5` | 788 | 120,441 | 59,019 | 12 | 1,356 | none |

The runs marked *fast* had `--rest-ms 3`. `local` is the earlier plan, with its own 12 clients.

**The checker's own mistakes.** The first `calm` run failed with 64 answers of 503, "This node is starting". All came from nodes
that had just been added, within 1.2 s, and which the checker asked because status listed them. No document promised that. It then asked a
new node only once `/readyz` had passed, which [a reviewer](bugs.md) rightly found too lenient: runs from `3f04512` on ask it at once, and excuse only its 503s
until then. In the first `headless` run, clients spent their time waiting for the shards without a majority, so only 23 requests tested
the restart. Later runs add clients that keep to the other shards.

**What it can see.** With the mutant `no-receipts`, the plan `paused` reported 2,805 lost receipts and 1,384 writes that ran twice. With
`serves-while-splitting` it reported nothing in three splits, so these runs are weak evidence about the few milliseconds of a split itself. The
other mutants were not tried.

**11. Noise in the log.** While a node was down in mid-move, JRaft logged `Fail to check install snapshot connection` as an error 557
times in one `storm`, and 101 times in a later one.

### On separate machines, on `fc4501b`

Seven nodes and the stores' machine of 4 cores each, and 8 cores for the clients. Round trips took 1.2 to 3.0 ms and a sync 0.9 to 1.7 ms
(medians), before the disks were capped at 1,500 operations a second. The caveats of the first check apply. Each run was made once.

**Run 5** (`follow`, 250 s, seed 5; 216 HTTP clients and 12 Java callers) **had no violation.** Of 854,700 requests, 392,609 were saved
writes. Of the writes left unknown, 107 were applied and 349 were not. The databases applied 786,743 rows, 396 lag reports were
compared, and all 4,000 audited receipts were there. Every command was accepted the first time, and the cluster ended balanced.

| second | change | faults |
| --- | --- | --- |
| 20 | A fourth node | `billing` down from 15 to 77 s. Placement's leader loses power; a node is cut off in mid-move |
| 48 | Two more | All nodes lose power in mid-split; a new node is cut off outwards in mid-move |
| 90 | A split by hand | Placement's leader loses power, and returns on a disk from before any split |
| 122 | A drain and removal | Another node returns empty; the drained one and placement's leader are cut off together |
| 160 | A replacement | `pharmacy` is down; the new node is frozen; another loses power; the stores lose power in mid-move |
| 197 | A node that lost power is declared gone | A second node is cut off while the first is dropped |
| 222 | A split by hand | All nodes lose power while the command is under way |

The faults came at fixed times, and the moves were quick. Status showed a step under way at five of them, and an unbalanced cluster at
three more. Those of the drain and of the two splits by hand fell just before or after the steps. The two power losses of all nodes stopped
writes for 8 and 9 s.

**Run 2**, with the earlier checks' faults, seed and limits, **had no violation either.** Of 970,321 requests, 406,204 were saved writes, 670 went to a
cut-off node, and 358 lag reports were compared. With clocks 26 hours apart the highest `oldest_ms` was 66,089. Runs 1, 3 and 4 were not
repeated, so finding 9 stands, and the fix for finding 8 has not been checked here.

**12. A whole cluster is no quicker to come back.** Run 2's four power losses of all nodes stopped writes for 10, 13, 17 and 17 s, against 8, 8, 12
and 12 s in the first check, and 10, 12, 16 and 14 s in the second. The machines differ each time, so the cause is not known.

## The fifth check: real databases

Real databases were new, and elections, confirmations and catch-up had changed. A fifth checker, who read none of the code, listed
[the new promises](../lab/checker/README.md#with-real-databases), added six plans that are judged by its own audit triggers, and repeated earlier runs.
The last commit checked was `48e471d`. **On it, one run failed (finding 16).** No update was repeated or reordered, and none lost except by a deliberate restore.

### On separate machines

The machines were sized as in the first check, with round trips of 0.9 to 2.2 ms (medians). Its caveats apply. No run had a violation.

| run | commit | requests | writes saved | requests to a cut-off node |
| --- | --- | --- | --- | --- |
| 1, unchanged | `af2c4d9` | 4,591,573 | 2,117,396 | 5,044 |
| 2, unchanged | `af2c4d9` | 2,658,524 | 1,191,767 | 745 |
| | `48e471d` | 2,165,795 | 960,872 | 759 |
| 6: round trips of 4.5 ms; nodes cut off both ways or one, frozen and cut off, or with a replication port that refuses | `2bf7026` | 1,549,643 | 725,619 | 387 |
| 7: six real databases on a machine that loses power five times, once with all nodes; a node loses power, is cut off, is frozen, or hears no database | `2bf7026` | 1,298,140 | 680,403 | 112 |
| | `48e471d` | 1,349,176 | 705,600 | 144 |
| 8: the delay of run 6, three cuts, and 3,500 clients that mostly rest, so that a cut-off leader keeps getting fresh requests | `48e471d` | 254,126 | 118,085 | 402 |

### On one machine

Each run had a machine of 4 or 8 cores to itself, or shared a busy one of 32. Partitions were real; power loss was not. The figures are writes saved.

| plan | earlier commits, by seed | `48e471d`, by seed |
| --- | --- | --- |
| `storm` | 1: 74,893. 2: 59,304 | 1: 54,211 |
| `rivals` | 1: 84,640 | 1: 74,197. 2: 92,809 |
| `rejections` | 1: **failed** (a), then 127,489. 2: 180,652 | 1: 121,502. 2: 212,845 |
| `adoption` | 1: 18,888 and 35,635. 2: 35,560. 4: 32,385 | 1: 31,350 |
| `restores` | 1: **failed** (b), then 36,492. 2: 34,443. 3: 47,882 | 1: 42,622, **failed** (finding 16) |
| `listing` | 1: **failed** (c), then 85,807. 2: 90,070 | 1: 84,491 |

The earlier commits were `09b9f16`, `2bf7026` and `1e8602f`. Three more runs were stopped early to correct the checker, and some never began because its MariaDB did not start.

**Three rules were wrong, and were replaced.** The faults and seeds stayed; `listing` now also writes to the database whose name is used again.

- (a) It allowed no audit row for an update that was given up: finding 13. It then demanded exactly one in the ready-made table, with the old value. The first rule was right after all, and [is back](once-for-a-token.md).
- (b) In 10 entities, all that the restore had lost was the deletion of an absent row, which fires no trigger, so the rule did not know them to be behind. It now reads the fence after the restore.
- (c) Late copies of refused patches were rightly saved once the name had been added again, and were blamed on the removed database. The two are now told apart, and both are audited.

**What it can see.** A build with the mutants `served-before-adoption` and `resync-skips-lagging-steps` failed `adoption` with 14,580 empty records, and `restores` with
1,122 missed updates. `storm` did not notice `fence-not-locked`, so `rivals` was added, which found 73 repeats. **Neither run 8 nor the first two minutes of run 6 noticed
`confirmed-by-uncommitted-entry`**, so they are weak evidence that a log entry is a sound confirmation.

### Findings

**13. Giving up fires the ready-made table's trigger**, with the new token and the old value. A trigger that appends a charge would append it twice. At first only the documents were changed; it is [now fixed](once-for-a-token.md).

**14. Some errors about one row were taken for an outage**: a row-level policy, a MariaDB trigger whose `SELECT INTO` finds two rows, and a trigger that raises SQLSTATE 55000.
On `2bf7026` another entity waited behind such a row, and status quoted the trigger's message with its data. On `48e471d` neither happens: with 11 busy entities stuck
for 30 s, no other update waited 1.5 s. Such an entity is still not parked, so it is not listed and cannot be given up, and status may call a database `down` that serves all others.

**15. Two small things.** A password file given as `--options` by mistake was printed; that is fixed. A missing fence table is made anew, so chains park although a missing table was said to park nothing; it now raises an alarm instead.

**16. Twice, MariaDB 10.11.19 could not parse one of the audit triggers after a kill and a restart.** Both times Fencepost showed that database as down, with the reason.
The first time, in the run with two mutants, MariaDB's own client got the same error, and `FLUSH TABLES` cured it. Fencepost stayed down until its sessions were ended by hand, so `48e471d` replaces
connections after a failed call; that cure has not been seen at work. The second time nobody stepped in. The database was down for 150 s, until the plan restarted MariaDB, and the run failed with one
`did not recover and drain by itself`. Every other rule held, and the run was not repeated. It did not come back in 1,909 restarts under
plain connections, or in 96 under Fencepost. [We later reproduced it](bugs.md#mariadb-could-not-parse-a-sound-trigger) by killing statements.

**Not covered.** Import, resync, parking and changes of the list were not tried under real power loss. A nearly full disk, an override of the guard and moves to
new nodes were not tried at all. [The checker's list](../lab/checker/README.md#with-real-databases) names what else it leaves out.
