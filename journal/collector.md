# The collector, and the cost of waking a thread

## The problem

The baseline could not carry the peak on 32 cores, yet no thread of a node was busy all the time. Half a core
went to G1's pauses, and 40% of the API threads' time was in the kernel, sleeping and being woken.

## The collector

`peak-short.json` at full scale cut to 12 s, with a time-out of 8 s and 4 GiB of heap, on one 32-core machine; the
same choice for nodes and load generator; one run each, with records still in RocksDB.

| collector | completed a second | p50 ms | failed | resident, MB |
| --- | --- | --- | --- | --- |
| G1 with 1.5 GiB of young space (the generator on Parallel) | 13,037 | 6,853 | 46% | 5,320 |
| ZGC | 34,372 | 207 | 0.8% | 10,938 |
| **Shenandoah** | 31,014 | 114 | 2.3% | 5,463 |

The G1 run was the first on its machine, and we learned only later that first runs are always worse (below), so
it overstates the case. On separate machines, G1 with 2 GiB of young space did as well as Shenandoah (p50 12.5 ms
against 16.3, p99 150 against 198), with pauses that showed as maxima of 22 to 25 ms in the rounds, against 11 to 15.
A later pair on the 32-core machine gave p50 17.0 ms for Shenandoah and 19.3 for ZGC.

We took Shenandoah: its pauses do not grow with a queue, as a copying collector's do just when the system is
behind, and Java 17's ZGC maps its heap three times, which triples what operators see as resident. It is in
Debian's and Temurin's JDKs, but not in Oracle's; `FENCEPOST_JAVA_OPTS=-XX:+UseZGC` replaces it.

The heap is touched at the start, in huge pages. On these virtual machines the first touch of a page goes to
the host: 8.5% of the generator's time was page faults, and the first run on a fresh machine was the worst of
its series every time.

## Fewer wake-ups

| change | why |
| --- | --- |
| Followers replay every 5 ms, not at every entry | Nobody waits for them, and each entry woke a thread |
| Four API loops, not eight; a third of the cores for the generator's clients, not half | A busy loop finds its next request without sleeping. Sixteen client threads took 8.8 cores (in an overloaded first run), six took 4.9 |
| Deliveries gather for 100 ms, not 50 | A store spends over a millisecond on each batch, whatever its size. Lag p99 went from 60 to 110 ms, of the 250 allowed |
| A snapshot's image is built by another thread | It ran too seldom to be compiled, and stopped the shard for 20 to 30 ms |
| Records are read by a worker while the majority is asked | That read no longer holds up the shard |

These were made together, and were not measured one by one. One more was: all 28 couriers used to fall due in the same
moment. With a beat of its own for each, p99 on two sets of separate machines went from 52.5 to 44.5 ms and from 37.9 to 32.3.

## A shorter cold start

A JVM that has just started completes only half of the peak, and leaves a queue of seconds. Once that stands at the busiest
entities it drains only as fast as their hand-overs allow, and on a slow machine it outlasts the warm-up. The compiler was still
using a core after 20 s, so we made its work smaller. `peak-short.json` on 18 cores, the same options for nodes and load, one run each:

| options | completed a second, in the first 5 s | still open then | node CPU µs an update, from 12 to 15 s |
| --- | --- | --- | --- |
| none | 19,439 | 107,166 | 233 |
| less inlining | 27,828 | 39,448 | 218 |
| **and no profiling while the compiler is behind** | 38,974 | 24,669 | 215 |
| less inlining, and compiling earlier on all threads | 23,928 | 54,913 | 212 |

The samples were not taken at quite the same moments. Two runs on another machine also showed less inlining to cost less CPU (11.1 and
10.0 cores against about 12). The options are in `steady.args`. Class unloading is off there too; it was part of pauses of 1.1 to 2.4 ms.

## When a cycle begins

In [ten minutes on separate machines](where-the-time-goes.md), the collector ran out of room 13 times, and stopped all threads for up to 193 ms. That is half of what causes an election.
Its logs show why. It began each cycle with about 600 MB free, which the peak uses up in 0.8 s. A cycle usually took 0.25 s, but about four times as long when its threads waited for cores.

It now begins once a quarter of the heap is left, which is 1.3 s of the peak at 4 GB. That makes about a sixth more cycles (calculated).
We tried it on one shard's work without a network, in a heap of 1 GB, beside bursts of six busy processes on the same two cores. One of 46 cycles ran out of room before, and none of 49 afterwards.
That is too few to prove the gain. The next run of ten minutes on separate machines had no such stop, though much else had changed too.

## Tried in vain

- **The parallel collector and G1, with 2 to 2.6 GiB of young space:** a thread that only sleeps woke up to 26 to 64 ms late, against 8 to 19 with Shenandoah.
- **A long rehearsal at the founding** (72,000 writes on a scratch shard): the queue of the first seconds was no shorter, in two runs.
- **Six shards on three nodes:** more syncs, and p99 of seconds in both runs. The host was contended, but in one of them hardly.
- **Rounds 1 ms apart instead of 0.5:** p50 17.0 ms against 26.4 in one pair of runs, and no gain on separate
  machines, where it lengthens every hand-over. It stays at 0.5, and a commit that others wait behind skips the pause.
- **Data on tmpfs,** to find the disk's share: the median commit fell from 2.5-3.0 ms to 1.2, and the median update
  from 17-26 ms to 9. So the shared disk is about half of the wait on one machine, and the processors the rest.
