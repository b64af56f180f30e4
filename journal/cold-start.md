# The cold start and the tail of our own engine

## The problem

On `peak-short.json` the new engine's p99 was 3 to 6 s, because [the queue of its cold start](loops.md#against-jraft-the-cold-start-loses) outlasted the warm-up. Its gate asks for a better p99 than JRaft's.
**The cold start is now as short as JRaft's. The p99 is only level with it, so that line of the gate is still open.**

All runs are from virtual machines of 32 cores (EPYC) whose sync takes 0.25 to 0.55 ms. A row is one run unless it says otherwise.
The script, and the code of the variants that lost, are in 92acc15c, under `journal/spikes/cold-start`.

## The cause

Counting the processor time of every process showed that the machine was full, and not with the nodes' own work.
From the fourth second to the ninth, at about 12,000 updates a second, the stand-in stores took 9 cores. Warm, they take 4 for 40,000. The compilers ran on 5 cores, and waited for 5.7 more.

A node's shards [share their calls to a database](gathering.md) if they come within 2 ms. We inferred that cold shards fall out of step, so that each makes calls of its own, which starve the compilers. The calls were not counted, but the remedy worked.
`Gathering` now measures how long shards take to turn to an answer, and waits twelve times that, from 2 ms to three beats.

The rest is the compilers' work, which inlining decides. One node on four cores met only 330 traps in 3,400 optimised methods, so deoptimisation is no cause.
The stores' own cold start matters too: they took 8.9 cores for the first 6 s even at 2,000 updates a second. We left them as they are.

| gathering | inlining: depth, hot size, compiled size | the first updates' wait, s | cores stolen |
| --- | --- | --- | --- |
| 2 ms | 9, 150, 1,000, as before | 22.8 | 0.47 |
| 2 ms | 4, 70, 500 | 15.2 | 0.13 |
| the same, with no uncommon traps | | 19.0 | 0.19 |
| the same, with ZGC | | 19.7 | 0.92 |
| the same, with no profiles of branches and casts | | 21.5 | 1.05 |
| the same, with lower thresholds and no delay of profiling | | 20.1 | 0.32 |
| 2 ms | 9, 70, 500 | 18.5 | 0.95 |
| six times the delay, up to one beat | 9, 35, 300 | 9.5 | 0.05 |
| **twelve times, up to three beats, with all the changes below** | **9, 70, 500** | p99 of the worst 5 s: 5.4, 6.1, 7.3 | 0.04, 0.02, 0.38 |
| JRaft at 37e73a2e, in turn with that | 9, 150, 1,000 | the same: 6.9, 5.0, 5.6 | 0.32, 0.02, 0.09 |

The longer wait was chosen on a host that took 10 cores. There it completed 144,000 to 174,000 updates in the first 8 s, in four runs. Six runs of the shorter had 42,000 to 112,000.
Switching off the compiler's work on loops changed nothing there.

**Inlining is a trade.** A depth of 4 left even `String.length` as a call. With sizes of 35 and 300, warm nodes carried only about 52,000 a second, and two of four runs still had a queue when the timing began.
With 150 and 1,000, the usual window's p99 was 4.7 ms against about 6, but the optimising compilers took 81 s against 37, and the queue outlasted the warm-up. A node that warmed its whole path before it served could have both. That was not built.

JRaft gets the same options. At 4202fd82, in turn, its p99 was 89, 9.6 and 39 ms with the new sizes (4.5, 0.03 and 4.4 cores stolen), and 4,180, 22 and 17 with the old (1.6, 1.2 and 0.25).
The quietest run of each took 278 and 282 µs an update. That shows no harm, and proves no gain.

## Warm

These are the p99 of the median 100 ms window in which nothing was collected or stolen. The two groups ran on different machines.

| | ms | kept |
| --- | --- | --- |
| inlining of 35 and 300 (a machine's first run) | 13.9 | no |
| with JRaft's gap between entries | 9.4 | no |
| with that gap and four loops, at 2.4 more cores | 8.3 | no |
| with mail read again before clients are written, and an extra round of consensus in each turn | 10.8 | only the mail |
| inlining of 70 and 500, the mail, and Netty's pooled allocator | 7.4 | all but the allocator |
| *second group:* the mail, fewer copies of a record, and couriers that rest between their beats; a gap of two thirds of a round's excess | 6.5 | all but the gap |
| and busy followers replay on other threads, at about one more core | 6.1 | yes |
| the same, never lending a busy loop's core | 6.5 | no |
| the same, with the pooled allocator; with four threads for the collector | 5.9; 5.9 | no |
| **the same, with the gap as it was** | **5.4** | |

The mail, the copies and the couriers' rest were not measured one by one. Differences under a millisecond are within the noise.

## The tail

- **The collector doubles it.** Each node collects about every 4 s. Windows in which one evacuates or updates references, which is about one in six, had a p99 of 9.4 to 9.9 ms against 5.4. Seven of the ten worst were such windows. The remedy is to allocate less.
- **Stolen cores hurt both engines badly,** and no slack was won. See the first and third series below.
- **A wrong guess: snapshots.** One run had a p99 of 7 ms until its last 5 s, and 22 in those. But in a longer run the first snapshot came 4 s after `peak-short.json` would have ended. That run's end is unexplained.
  All 24 shards then took theirs within 7 s. What that costs is not known, since the host spoiled both longer runs.

## Against JRaft

This is `peak-short.json` as it is, in turn with 37e73a2e. Cores stolen are in brackets. Only the second series is fit to compare. The third tried four threads for the collector, which were not kept.

| series | our own engine, p99 in ms | JRaft |
| --- | --- | --- |
| f7e3e1fc | 102 (5.5), 3,697 (5.1), 344 (3.7) | 336 (3.1), 4,293 (2.7), 5,255 (4.1) |
| **f7e3e1fc again** | **9.1 (0.04), 17.3 (0.02), 12.2 (0.38)** | **15.6 (0.32), 8.5 (0.02), 11.0 (0.09)** |
| d5d170ca with those threads | 19.5 (0.56), 273 (6.1), 68 (2.3) | 195,240 failed (14.6), 11.5 (0.06), 33 (1.4) |

## 384 shards do not carry the peak

Three runs completed about 34,000, 25,000 and 31,000 updates a second, with 0.03, 3.0 and 0.9 cores stolen. Thousands timed out in each, so no verdict was clean. Only the last had all the changes.
The loops were full, but in the two quieter runs so were the load's seven client threads. Which of them is the limit was not found.

## Not done

An update is still parsed into messages on its way to the log. Light load costs as much as before: about 4.6 cores at 2,000 updates a second, early in this work, with 30,000 wake-ups of the loops and 14,000 of the writers each second.
