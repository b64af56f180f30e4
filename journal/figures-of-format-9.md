# The figures of format 9

These are the runs behind [the manual's page](../docs/performance.md), all of `a8de30f2`. Each section had a fresh virtual machine of 32 cores, and no run is left out. Times are in ms. Each commit ran its own benchmark, with the same workload.

## The short peak, in turn with `c5c8a0c9`

| round | system | p50 | p99 | p99.9 | lag p99 of `records` | µs an update | cores stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `c5c8a0c9`, JRaft | 4.7 | 26.1 | 61 | 155 | 301 | 0.25 |
| 1 | `c5c8a0c9`, own engine | 3.6 | 9.7 | 17 | 132 | 334 | 0.11 |
| 1 | `a8de30f2` | 2.3 | 13.8 | 25 | 61 | 272 | 0.03 |
| 1 | the prototype | 1.2 | 2.1 | 19 | | 136 | 0.01 |
| 2 | `c5c8a0c9`, JRaft | 10.4 | 104.9 | 186 | 369 | 289 | 3.5 |
| 2 | `c5c8a0c9`, own engine | 3.8 | 33.9 | 252 | 140 | 323 | 0.5 |
| 2 | `a8de30f2` | 4.4 | 23.2 | 36 | 83 | 275 | 3.03 |
| 2 | the prototype | 1.3 | 15.5 | 46 | | 135 | 0.01 |
| 3 | `c5c8a0c9`, JRaft | 5.2 | 15.1 | 33 | 135 | 293 | 0.51 |
| 3 | `c5c8a0c9`, own engine | 4.5 | 13.2 | 20 | 134 | 325 | 1.13 |
| 3 | `a8de30f2` | 2.1 | 5.5 | 14 | 26 | 273 | 0.02 |
| 3 | the prototype | 1.2 | 2.3 | 19 | | 135 | 0.01 |

In the one round in which all were quiet, the earlier release's own engine had the better p99.

## In turn with the first version

| round | commit | answered a second | failed of 1,000,535 | p50 | p99 | lag p99 | µs | cores stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `311a27f` | 1,248 | 931,876 | | | 51,380 | 4,347 | not reported |
| 1 | `a8de30f2` | 39,974 | 0 | 3.7 | 30.3 | 98 | 276 | 0.67 |
| 2 | `311a27f` | 12,551 | 310,138 | 22,036 | | 51,741 | 513 | not reported |
| 2 | `a8de30f2` | 40,017 | 0 | 3.0 | 11.8 | 42 | 290 | 0.68 |
| 3 | `311a27f` | 13,978 | 231,748 | 15,294 | | 48,497 | 454 | not reported |
| 3 | `a8de30f2` | 40,018 | 0 | 2.5 | 7.8 | 35 | 285 | 0.07 |

## Faults

Each workload ran once, as it is, through `lab/speed/faults`, one after the other on one machine. Each phase has its p50 and p99. No earlier release ran beside them.

| workload | cores stolen | failed | phases | every shard served within | lag p99 of `records` |
| --- | --- | --- | --- | --- | --- |
| node-loss | 0.39 | 0 | before 2.8 / 25.0; election 6.6 / 252; two-nodes 5.1 / 61.0; return 26.4 / 463 (max 1,262) | 339 | 1,002 |
| sick-leader | 0.39 | 0 | before 11.7 / 109; noticing 120 / 2,929 (28,420/s, max 6,697); sick 25.9 / 227; recovered 28.9 / 173 | 528 | 601 |
| power-cut | 0.02 | **11,827**, all excused by the fault | before 3.4 / 45.9; dark 15,655 / 27,443 (5,688/s); starting 13,959 / inf (6,458/s); first-seconds 6,001 / 25,854 (19,080/s); after 37.5 / 10,486 | 14,107 (9.1 s after power returned) | 3,232 |
| peak-backup | 0.01 | 0 | before 2.5 / 161; first-backup 15.6 / 839 (max 3,148); following 30.9 / 848 (38,823/s) | 424 | 2,255 |
| outage-short | 0.01 | 0 | before 3.0 / 60.8; outage 5.0 / 266; catch-up 33.5 / 789 (max 3,641) | 220 | 82,510 (it was down 60 s) |
| convoy | 0.02 | 0 | others: before 2.9 / 187, during 5.9 / 348, during patches 6.0 / 72.2; ten 4.5 / 27.0 (1,689/s); five-thousand 394 / 776 (11,773/s); five-thousand-patches 377 / 1,662 (8,887/s) | | 564 |
| peak-campus | 0.03 | 0 | 19.2 / 76.8 (39,989/s) | | 140 |
| peak-city | **1.31** | 0 | 46.5 / 198 (39,713/s, max 4,243) | | 207 |

- Of the power cut's failures, 11,811 were `BUSY`, 14 waits for a lock and 2 unknown. The verdict excuses them, and the target does not.
- Five seconds after the node's loss, the median window had a p99 of 24, against 6.7 before it. The target is twice.
- The report does not say when the backup ended. A run in which none finishes is not clean.
- **The tail before the faults was not traced.** These workloads first write their entities, and the runs followed each other on one disk, so [its throttle](stalls.md) is the likely cause.

## Real tables and the alternative

| run | result | cores stolen |
| --- | --- | --- |
| `peak-short.json --peer postgres` | 17,449 a second, and 70,629 failed. p50 was 23 s | 0.94 |
| the same with `--scale 0.25` | p50 2.1, p99 6.2 | 0.00 |
| Fencepost at that scale | p50 1.6, p99 3.3 | 0.03 |
| `peak-postgres.json` | p50 4.7, p99 73.6. PostgreSQL's lag had 125 and 285 | 0.05 |
| `peak-ward.json` with 100,000 entities and only the ward, at 25,000 a second, with `--no-pinning` | Callers had 3.2 and 24.4, and the lag 409 and 3,856. Plain JDBC wrote 112,462 rows a second on 16 connections | 0.05 |
| `outage-ward.json` cut down alike, with an outage of 10 s | It caught up at 33,262 rows a second in 34.9 s, of which the last 10 had no load | 0.90 |
| `lab/speed/tables 1000000x5 --server postgres --only-imported` | The import took 9.9 s, and `verify` 8.7 | 0.01 |

## The next bottlenecks

1. Bytes written, since the records repeat [what the log has](one-copy.md#the-long-run-on-one-disk-is-not-cured). They decide every run of over half a minute on one disk.
2. [The collector's pauses](stalls.md), which decide a short one.
3. For a ward, [the merger's node and its one batch at a time](tied-beside-lanes.md#what-is-left).
