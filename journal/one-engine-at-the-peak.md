# The one engine against SOFAJRaft, at the peak

The baseline is `c5c8a0c9` as it ships, with JRaft. Each workload ran three times on each commit, in turn and baseline first, with no warm-up run,
on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each workload had a fresh machine. The rows are in the order of the runs, and none is left out.
Waits and lags are in ms. *CPU* is `nodes.cpu_us_per_op`.

## With PostgreSQL as `records`: `c5c8a0c9` and `be2b6c85`

    ./fencepost bench workloads/peak-postgres.json --heap 4g

| run | commit | verdict | failed | p50 | p99 | p99.9 | PostgreSQL's lag p99 | worst stand-in's lag p99 | CPU, µs | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `c5c8a0c9` | clean | 0 | 9.4 | 111 | 173 | 588 | 351 | 316 | 0.08 |
| 1 | `be2b6c85` | clean | 0 | 10.3 | 96 | 156 | 377 | 406 | 329 | 0.07 |
| 2 | `c5c8a0c9` | clean | 0 | 8.7 | 1,571 | 3,146 | 1,352 | 1,357 | 295 | 0.06 |
| 2 | `be2b6c85` | clean | 0 | 4.6 | 170 | 238 | 342 | 800 | 333 | 0.07 |
| 3 | `c5c8a0c9` | clean | 0 | 27.6 | 134 | 247 | 716 | 714 | 268 | 0.05 |
| 3 | `be2b6c85` | clean | 0 | 4.5 | 77 | 107 | 287 | 198 | 332 | 0.01 |

Each run completed 1,000,535 updates with no violation. The median p99 fell from 134 to 96 ms, but the ranges overlap. PostgreSQL's lag p99 was lower in every run (median 716 to 342 ms).
The nodes' processor time was higher in every run (median 295 to 332 µs, 12% more). Both commits are far from a p99 of 20 ms here, although the host took almost nothing. The cause of that was not looked for.

## The short peak: `c5c8a0c9` and `f62a401b`

    ./fencepost bench workloads/peak-short.json --heap 4g

| run | commit | verdict | failed | p50 | p99 | p99.9 | lag p99 of `records` | CPU, µs | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `c5c8a0c9` | clean | 0 | 14.6 | 1,224 | 2,419 | 1,273 | 309 | **3.08** |
| 1 | `f62a401b` | clean | 0 | 3.7 | 10.2 | 19.3 | 132 | 334 | 0.05 |
| 2 | `c5c8a0c9` | clean | 0 | 4.6 | 11.2 | 25.9 | 130 | 290 | 0.10 |
| 2 | `f62a401b` | clean | 0 | 4.6 | 16.1 | 68.7 | 138 | 325 | **0.77** |
| 3 | `c5c8a0c9` | clean | 0 | 4.6 | 10.6 | 18.6 | 128 | 289 | 0.07 |
| 3 | `f62a401b` | clean | 0 | 4.4 | 13.3 | 20.4 | 135 | 332 | 0.32 |

The two runs in bold lost over half a core, and say nothing about the code. In the other four, p99 was 11.2 and 10.6 ms before, and 10.2 and 13.3 after: no difference is shown.
The nodes' processor time is 15% higher in those four, and the lag 2 to 7 ms longer. That processor time is what `docs/performance.md` already gives for the own engine at `f7e3e1fc` (311 to 334 µs, against 280 to 296).

## A leader's death and return: `c5c8a0c9` and `d3567527`

    ./fencepost bench workloads/node-loss.json --heap 4g

The leader is killed at 20 s and started again at 50 s. Each stream's cell is p50 / p99.

| run | commit | verdict | failed | before | election | two nodes | return | `unavailable_ms` | lag p99 of `records` | CPU, µs | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `c5c8a0c9` | clean | 0 | 6.8 / 85 | 15.5 / 513 | 5.0 / 100 | 24 / 1,812 | 270 | 1,430 | 277 | 0.29 |
| 1 | `d3567527` | **`too_many_failures`** | **1,196** | 5.0 / 54 | 27.2 / 251 | 9.8 / 125 | 107 / 7,991 | 1,674 | 1,913 | 282 | 0.32 |
| 2 | `c5c8a0c9` | clean | 0 | 4.9 / 107 | 48.5 / 975 | 5.0 / 114 | 26 / 150 | 340 | 427 | 272 | 0.06 |
| 2 | `d3567527` | clean | 0 | 4.0 / 23 | 14.6 / 238 | 6.5 / 46 | 79 / 5,763 | 1,591 | 1,976 | 282 | 0.03 |
| 3 | `c5c8a0c9` | clean | 0 | 4.9 / 12 | 6.9 / 318 | 5.5 / 103 | 67 / 4,252 | 280 | 1,867 | 257 | 0.08 |
| 3 | `d3567527` | **`too_many_failures`** | **910** | 3.8 / 115 | 9.5 / 192 | 5.5 / 41 | 58 / 8,520 | 1,575 | 1,904 | 282 | 0.03 |

Every failure was `BUSY`, in the stream `return`, and none was excused. The limit is 440 of the 4,402,327 operations. No other rule was broken, so no answer was wrong and nothing was lost.
The election's p99 is better in every run. The return's is worse in every run, and the host does not explain it.

The worst p99 of a 100 ms window, in seconds, for each 2 s of due time from 66 s on. Before that, no window of the return passed 0.2 s.

| run | commit | 66 s to 110 s |
| --- | --- | --- |
| 1 | `c5c8a0c9` | 0.1 0.0 0.0 0.1 0.1 0.2 0.1 0.1 0.2 0.1 0.1 0.2 0.3 0.1 0.1 0.7 0.5 0.2 4.4 6.0 4.7 2.9 |
| 1 | `d3567527` | 0.3 0.4 2.1 2.5 7.7 8.0 8.0 7.4 6.1 4.4 2.7 0.8 1.8 9.2 17.7 failed 15.0 13.3 11.4 9.4 7.4 5.5 |
| 2 | `c5c8a0c9` | never over 0.45 |
| 2 | `d3567527` | 0.3 3.0 2.2 2.1 7.7 10.2 10.0 9.2 8.3 7.3 5.6 3.9 1.8 0.3 2.0 2.8 2.5 1.8 7.5 7.5 5.9 4.7 |
| 3 | `c5c8a0c9` | 0.2 0.3 1.0 0.5 0.1 0.1 0.1 0.1 0.2 0.3 0.3 0.2 0.5 5.1 5.7 5.1 6.8 8.5 7.4 6.2 4.5 2.6 |
| 3 | `d3567527` | 0.1 0.7 0.6 1.3 5.4 10.5 14.2 14.7 14.1 12.5 10.7 8.9 6.9 4.9 3.9 3.0 1.9 0.3 0.1 0.1 0.1 0.2 |

### What the figures and the code show

**The cause is not established.** The logs of these runs were not kept, and no commit in between was measured.

Known:

- **It belongs to the return, and it repeats.** In all three runs of `d3567527`, waits begin to grow 16 to 20 s after the restart, and jump to over 5 s for the updates due at 74 s, which is 24 s after it. In two runs a second wave follows.
- **It is a lasting shortage, not one pause.** The waits go on growing for several seconds, and then fall by about 0.7 s a second. The lag of `records` rises to 3 s meanwhile.
- **The 1.6 s without service lies in the return too,** and not in the election. No update of the first three streams waited over 0.93 s. The figure is nearly constant (1,674; 1,591; 1,575), which suggests a timer.
  Two fit: the client gives up a stream after 1.6 s of silence, and a node replaces a connection to a peer after 1.5 s (`transport/Pulse.BEATS_TO_REPLACE`).
- **The cluster as a whole had processor time left.** The nodes took 282 µs an update over the run, against 257 to 277, and the generator was at most 0.6 ms late at p99. No node was reported unfit in any run.
- **JRaft has a like wave in two runs of three,** but later (from 102 s and from 92 s) and lower (6.0 and 8.5 s, against 10.2 to 17.7), with no silence over 340 ms and no failure. The traffic ends at 110 s, which may have cut the first of them short.
- **The commits differ in more than the engine.** The default went from one shard for each node to about eight.
- **The earlier check could not see this.** The runs in `collapse.md` were cut to 50 s and had no preload, so their returning node had far less to load and to catch up.

Inferred from the code, and not tested:

- **The likeliest cause is that the returned node takes its shards back before it can carry them.** The time fits a catch-up, then `HandBack.STEADY` (3 s) and the thorough `WarmUp`.
  `Leadership.askIfDue` asks when this one replica keeps up and `Condition.copes()` holds. That test does not look at whether the node's other replicas still load or catch up, except through the loops' delay.
  At three shards a second, all eight are back in under 3 s, so `copes()` has little time to notice. `fitness.md` says that the gain of this pacing was never measured.
  Nothing gives a shard up again unless the node is judged slow.
- **The failures are probably calls that the client dropped as too late.** `RetryingRequest.refuseIfTooLate` refuses with `BUSY` a call that the throttle has held for longer than it has left, which is after 15 s of the 30.
  The two unclean runs are the two whose windows reached about 15 s (17.7 and 14.7), and the clean one reached 10.2. The generator's own limit on open operations also fails with `BUSY`, and the figures kept do not tell the two apart.
  Either way the failures follow from the backlog. The throttle and the longer pauses between dials (`c8bbca7b`, `e68869ce`) may prolong that backlog.

To tell these apart: run the whole file with `--keep`, and compare 66 to 76 s with the times of each hand-back and of "Warmed up for leading" in the returned node's log.
Then run it with that node demoted, so that it takes nothing back. Then run `d515ee41`, which has the own engine but not the three changes of `collapse.md`.

## A node's return at the peak

**The cause is narrowed down, but not established.** The waits begin while the returned node copies snapshots, before it leads anything.
They also occur at `d515ee41`, which has the own engine but not the three changes of [collapse.md](collapse.md).

    ./fencepost bench SHORT.json --heap 4g --keep --dir D --report D/r.json --node-option=-Xlog:gc:file=D/g%p:utctime

`SHORT.json` is `workloads/node-loss.json` with its preload, a warm-up of 5 s, the kill at 2 s, the restart at 32 s and the end at 78 s.
The commits ran in turn on a virtual machine of 32 cores (AMD EPYC). Six runs were planned, and the time allowed four.
**Three of the four lost over half a core to the host, so they do not compare the commits.** They still show the order of events.

| run | commit | verdict | failed, all in the return | p99 before / election / two nodes / return, ms | `unavailable_ms` | CPU, µs | peak heap, MB | generator late p99, ms | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `d515ee41` | `too_many_failures` | 1,526 `BUSY`, 8 `LOCK_TIMEOUT`, 1 unknown | 548 / 1,121 / 766 / 13,844 | 1,716 | 268 | 3,762 | 2.7 | **3.01** |
| 2 | `0b965537` | `too_many_failures` | 15,372 `BUSY` | 123 / 982 / 132 / 14,844 | 1,600 | 257 | 3,870 | 3.8 | **3.18** |
| 3 | `d515ee41` | `too_many_failures` | 3,102 `BUSY`, 2 `LOCK_TIMEOUT`, 1 unknown | 69 / 392 / 1,955 / 20,234 | 1,336 | 269 | 3,852 | 1.6 | **1.16** |
| 4 | `0b965537` | clean | 0 | 30 / 325 / 39 / 748 | 544 | 282 | 3,579 | 0.3 | 0.09 |

No other rule was broken. The next table has the worst p99 of a 100 ms window, in seconds, for each 3 s of due time.
*F* means that over 1% of some window failed. Below each row are the thousands of updates answered a second, of 40 offered.

| run | 30 | 33 | 36 | 39 | 42 | 45 | 48 | 51 | 54 | 57 | 60 | 63 | 66 | 69 | 72 | 75 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2 | 1.5 | 1.0 | 0.9 | 3.8 | 10.7 | 14.0 | 21.2 | 21.4 | 22.5 | 21.0 | 19.3 | 17.4 | 15.7 | 12.7 | 9.9 |
| | 39 | 38 | 41 | 40 | 38 | 35 | 37 | 38 | 38 | 37 | 43 | 30 | 29 | 28 | 34 | 36 |
| 2 | 0.1 | 0.1 | 1.1 | 1.2 | 0.8 | 0.5 | 1.5 | 0.5 | 3.1 | F | F | F | F | 14.0 | 11.2 | 8.6 |
| | 39 | 40 | 38 | 40 | 38 | 40 | 39 | 42 | 37 | 14 | 40 | 31 | 31 | 27 | 38 | 40 |
| 3 | 0.1 | 0.1 | 0.2 | 0.6 | 0.4 | 4.1 | 10.9 | 12.6 | 11.6 | F | F | 26.1 | 22.8 | 20.1 | 17.0 | 14.0 |
| | 39 | 40 | 40 | 37 | 40 | 37 | 35 | 36 | 34 | 37 | 39 | 43 | 34 | 32 | 29 | 27 |
| 4 | 0.05 | 0.04 | 0.04 | 0.08 | 0.1 | 0.4 | 0.6 | 1.8 | 1.3 | 0.2 | 0.2 | 0.08 | 0.04 | 0.2 | 0.1 | 0.2 |
| | 39 | 40 | 40 | 39 | 39 | 37 | 39 | 39 | 42 | 40 | 40 | 39 | 40 | 39 | 40 | 40 |

### What the logs show

The lines of the returned node, which was `node-2` each time, in seconds of the run. They were read up to 85 s.

| run | listens | is a member | snapshots copied | warmed up | serves a shard |
| --- | --- | --- | --- | --- | --- |
| 1 | 39 | 48 | 22, from 47 to 84 | 71 | 71, 72, 75, 75, 76, 79, 80, 82 |
| 2 | 37 | 45 | 24, from 46 to 81 | 71 | 71, 78, 79, 79, 81, 84, 84 |
| 3 | 36 | 45 | at least 23, from 43 to 65 | 60 | 61, 61, 61, 62, 62, 62, 66, 71 |
| 4 | 36 | 41 | 24, from 41 to 60 | 53 | 53, 56, 56, 57, 57, 58, 59, 62 |

Each of the other two nodes lost its connection to `node-2` and took four shards at 2 s, and had the connection back at 37 to 41 s. They logged nothing after that.

### What is shown

- **Taking shards back does not start the wave.** In runs 1 to 3, waits passed 3 s for updates due some 27, 15 and 15 s before the first hand-back. Run 2 answered only 14,000 a second at 57 to 60 s, when the returned node led nothing.
  In run 4 the waits rose from 45 s, peaked around the first hand-back, and fell during the other seven.
- **After 30 s away, the node copies about as many snapshots as there are shards,** mostly two at a time, for 19 to over 37 s. In every run the wave begins around the first copies or during the later ones.
- **The node does take shards back while it still copies others,** in every run. Runs 1 and 3 answered least (27,000 to 30,000 a second) shortly before or after that, so it may prolong the wave.
- **The three changes are not needed for the fault.** `d515ee41` has the wave, the `BUSY` failures and a silence of 1.3 to 1.7 s too, though on a busy host. Whether the changes make it worse is open.
- **No log shows a further election, a second hand-over, an unfit node or a lost connection during the return.** That speaks against the peers' 1.5 s timer as the cause of the silence.
- **No pause of a node's collector explains it.** The only one of 100 ms or more took 133 ms, at 73 s of run 2. Stalls of single allocations were not looked for, and the heaps were nearly full at their peak.

### What is only a guess

- **That lending snapshots, and then the log behind them, overloads the two leaders,** which already carry half the load each. Their loops, the disk that all three nodes share here, or the memory may be what runs short. None was measured.
  In runs 1 to 3 most updates were still answered while some waited over 10 s, which would fit a few shards or one loop that falls behind.
- **That the host decides how high the wave gets.** The one quiet run had the fastest copies and a wave of 1.8 s. But earlier quiet runs of the whole file at `d3567527` reached 10 to 15 s.
  They had 58 s more traffic before the kill, so this shorter file may be milder. One clean run does not show that `0b965537` is cured.
- **That the silence of 1.6 s is the client's timer for a stream.** Its time and shard were not recorded.

### The next experiment

It [found the cause](spare-time.md), which is the disk.

Run the whole file on a quiet host, in turn as it is and with the copies held to a low rate of bytes. Allow over four minutes a run.
Record for each second each loop's processor time and delay, the log's sync time, the bytes lent, the stolen time and the waits by shard.
If the wave goes with the slower copies, pace them by the lender's room. If it stays, look at the replay of the log after each copy.
A third variant, with the returned node demoted, would show what the early hand-backs add.
