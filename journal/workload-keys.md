# Workloads with distances, mapped tables and events

## The problem

Every workload ran on loopback, into stand-ins or the ready-made table. So none showed that a mapped table, one millisecond away, caught up ten times too slowly.

## Decisions

| decision | why, and what lost |
| --- | --- |
| The fault relays add the round trips | `netem` needs root and a kernel module, which the machine lacked. The relays now use epoll, whose timers are finer than a millisecond |
| A mapped table is judged without tokens | Its triggers see none. The order comes from the tokens that callers were told, so a write whose outcome is unknown is checked only for being there once |
| PostgreSQL, as a peer, makes a checkpoint before each step of its rate search | That search had found 0, probably because earlier steps left it checkpointing. It has not been measured since |

With epoll, a relay at first lost what a caller had sent just before it closed: Netty then reads although it was told not to. `RelaysTest` caught that.

## Figures

`./fencepost bench workloads/NAME.json --heap 4g` ran on SOFAJRaft, on a machine of 32 cores whose sync took 0.26 to 0.55 ms. The two commits took turns. Every verdict was clean.

| workload | commit | p50, ms | p99, ms | the nodes' CPU, µs | lag p50, ms | cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-short` | 37e73a2e | 10.0, 4.9, 5.4 | 3,480, 10.8, 16.2 | 320, 294, 300 | 68, 61, 60 | 1.31, 0.15, 0.32 |
| `peak-short` | fb24e6f3 | 8.8, 4.4, 4.4 | 2,206, 113, 18.0 | 308, 281, 285 | 84, 74, 74 | 1.95, 0.11, 0.05 |
| `peak-events` | fb24e6f3 | 7.4, 5.3, 13.8 | 5,992, 2,185, 5,222 | 323, 305, 309 | 92, 82, 98 | 0.07, 0.06, 2.19 |

The median and the CPU are a little better than at 37e73a2e, and the tail and the lag are worse. With two events in each update, p99 is seconds, against an aim of 1.3 times the plain peak's.
The guess is that the queue of the cold start outlasts the warm-up, as [it does on the loops](loops.md). That was not looked into.

One run of `outage-postgres-columns`, with 0.48 cores stolen, caught up in 35 s at 66,000 rows a second, where 125,000 are wanted. Callers' p99 was 967 ms meanwhile, and 86 before the outage.
**Fresh updates waited 17 s at the median during the catch-up.** The courier of `ce3d5b4c` is meant for that, and has not been measured here.
