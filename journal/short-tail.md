# The short run's tail: allocation and the collector

**The changes that this entry tells of are not in this release.** They were on the branch `unreleased`, which this repository does not have. [The gate](gate.md#the-second-try) says why they were left out.

## The problem

On `peak-short.json` our own engine's p99 was only level with JRaft's. It is now somewhat better, but the ranges overlap, and it takes more processor time.
**Nothing that was tried here is in the product.** All runs are from virtual machines of 32 cores (EPYC). The scripts and the variants are on the branch `experiment/traced-loops`.

## Against JRaft

This is `./fencepost bench workloads/peak-short.json --heap 4g`, in turn. Every verdict was clean. The host spoiled the first of JRaft's runs.

| | p99, ms | p50, ms | the nodes' µs an update | cores stolen |
| --- | --- | --- | --- | --- |
| JRaft, 37e73a2e | 23.6, 10.7, 9.4 | 5.6, 4.4, 4.3 | 301, 286, 284 | 0.87, 0.15, 0.04 |
| our own, a44a5b94 | 9.6, 7.1, 8.9 | 3.5, 3.2, 3.5 | 340, 325, 325 | 0.16, 0.03, 0.14 |

a44a5b94, on `experiment/late-parsing`, is 5b3b97fc with one change: a follower parses an entry where it replays it, which is off the loop when it is busy.
That was not merged, because it was neither measured by itself nor tested with JRaft. We guess that most of the gain is from the packed index of the log and the evener writes, which 5b3b97fc has.

## Where the cost is

These are single runs of 7106f960.

- **The loops are nearly full:** 8.0 to 8.5 of their nine cores.
- **An update allocates about 61 KB on three nodes, and no site dominates.** The largest are `Records.amend` with 5.9%, `Batch.encode` with 4.8% and `Letters.read` with 3.5%. Checking JSON takes 6.5% in all.
- **Shenandoah leaves about 280 MB after a cycle.** It marks for 112 ms, evacuates for 27, and updates references for 79. Its four pauses come to 7.3 ms, of which the end of marking is 5.1. That run had a profiler.

## Collectors

| nodes' options | result | cores stolen |
| --- | --- | --- |
| as they are | p99 15.3 ms, 340 µs | 0.83 |
| a heap of 26 GB | p99 35 ms. It still collected, and one cycle came with a wait of 250 ms | 1.2 |
| the parallel collector, with 256 MB of young space | p99 27.5 ms, 299 µs. Pauses reached 30 ms; windows without one had a p99 of 6.3. Its cold start was the shortest | 0.21 |
| one thread for Shenandoah | pauses of 4.8 ms a cycle, but p99 90 ms, with a profiler | 0.5 |
| two threads for its pauses, and no learning cycles; three runs | void. Overloaded, it stopped for up to 0.2 to 0.9 s, and updates failed | 10 to 13 |
| the parallel collector with 3 GB of young space and memtables of 512 KB; two runs | void. Overloaded, its pauses took 200 ms on average, and nothing failed | 12 to 13 |

The last row is the one to repeat on a quiet machine. The void runs also held nine shards, a fourth loop, more inlining and other gaps between entries, so nothing is known of those.

## What failed, and what is not done

async-profiler's event `cpu` gave next to no samples on these machines. Its event `ctimer` works on a like one.
An update is not kept as bytes. The client, the generator and the stand-ins are unchanged, and the highest rate was not measured.
