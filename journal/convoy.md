# 5,000 writers on one patient

## The problem

A lock that is held until its update is durable passes on once for each round trip and sync, however fair
its queue. PostgreSQL managed 270 to 400 updates a second on one row, and ZooKeeper 480 to 540, with waits of
11 to 21 s. Handing the lock on earlier is ruled out, so the only lever is to put more into one turn.

## What was built

- **The next grant needs no round of its own.** The predecessor's commit confirms the leader to everyone who
  was waiting when it was proposed. A commit that others wait behind also skips the pause between rounds.
- **A client runs its waiting callers under one grant** ([shared grants](shared-grants.md)). With 5,000 writers
  on 600 clients, a turn carries eight.
- **The leader runs waiting patches back to back.** A worker runs them, so the shard's thread stays free. The
  turn is one log record, and nobody hears a success or a refusal before it is replayed.

## Figures

`./fencepost bench workloads/convoy.json`: the convoy beside 40,000 other updates a second. Every verdict was
clean, and nothing failed. One run each.

| | target | 32 cores, 64 patches a turn | separate machines, 64 | separate machines, 256 |
| --- | --- | --- | --- | --- |
| `ten`, a second | 400 | **121** | **90** | **127** |
| `five-thousand`, as a multiple of that | 4 | 8.3 (999) | 7.2 (651) | 7.8 (989) |
| its hand-over p99, ms | 10 | **32.7** | **30.2** | **18.8** |
| its longest wait, in times round the queue | 2 | **2.6** | **2.4** | 1.1 |
| `five-thousand-patches`, as a multiple of `ten` | 30 | 39 (4,749) | 82 (7,336) | 116 (14,786) |
| others' p99 before, ms | | 94 | 42 | 33 |
| during the convoy | 1.2 times | **629** | **70** | 36 |
| during the patches | 1.5 times | **735** | **154** | **219** |
| lag p99, ms | 250 | 121 | 120 | 111 |

Bold is a miss. A second run on 32 cores, on a busier host, was worse: `ten` 70 a second, 7.1 and 89 times that, a hand-over p99
of 51 ms, and others' p99 of 165, 175 and 269 ms.

The crowd does make it faster, by the ratios asked for, though so slow a `ten` flatters them. What is missed has one cause in common:
beside the peak, one hand-over takes 8 to 11 ms instead of the 2.5 that `ten` needs. On one machine the processors
are saturated; between machines it is two round trips through tunnels, of about 2 ms each, and the queues behind
them ([performance](earlier-figures.md)). The others' p99 is itself set by the few busiest of those other
entities, which at 100 to 200 updates a second are near what one hand-over at a time can carry, so a slightly longer
hand-over moves it a lot.

With a lighter load beside it (8,000 a second, on 16 cores), 5,000 patchers made 16,731 a second and the
others' p99 was 34 ms. A profile of that leader's shard threads showed no single cost: 43% replay, 22% sending rounds
and deliveries, 14% taking in requests. Receipts, looked up on arrival and again at replay, were 19% within those.

## Options for a patch turn

| patches in a turn | patches a second | others' p99 during them, ms |
| --- | --- | --- |
| 256 | 14,786 | 219 |
| **64** | 7,336 and 4,050 | 154 and 441 |

We went from 256 to 64 believing that replaying a long turn held up the shard's other entities. The runs do not
show that: they differ more among themselves than by the setting. It stays at 64, which meets the ratio and bounds
the pause; `max_turn_patches` raises it.

## Known weaknesses

- A caller that is cut from a shared turn goes round the whole queue again. That is the longest wait above.
- 19,000 patches that reach one entity in the same moment delayed other updates by over 3 s on one-core nodes
  ([overload](overload.md)).
