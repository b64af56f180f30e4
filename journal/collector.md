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

## G1 after all

Shenandoah checks each reference that is read. That slows the code, and makes it so large that the compiler inlines little and needs long for it. The nodes now allocate and keep far less than when it was chosen, so the others were tried again.
This is the traffic of `peak-short.json` on virtual machines of 32 cores, with a heap of 4 GB and the stand-ins' files in memory. A row is one run, timed from its 15th second. The scripts are in `5a17ebad`, under `lab/speed`.

| collector | inlining | cores stolen | p50, p99, and p99 of the median second, ms | µs an update | usual and longest pause, ms | the cold queue ended after |
| --- | --- | --- | --- | --- | --- | --- |
| Shenandoah, beside a profiler | 70, 500 | 1.7 | 5.7, 73, 14.6 | 362 | | 16 s |
| Shenandoah | 70, 500 | 7.0 | 13, 56, 27 | 284 | | |
| parallel, 1 GB young | 70, 500 | 1.0 | 3.1, 13.8, 7.2 | 285 | 12, 19 | 6 s |
| G1, 2 GB young | 70, 500 | 0.1 | 2.6, 7.9, 5.7 | 291 | 13, 15 | 6 s |
| **G1, 2 GB young** | **150, 1,000** | 1.2 | 3.1, 11.6, 7.0 | 279 | 14, 26 | 8 s |
| G1 | the JVM's own | 1.5 | 7.2, 66, 23 | 269, and 127 to compile | 16, 57 | 11 s |
| generational Shenandoah on Java 25, with compact headers | 150, 1,000 | 0.0 | 2.4, 7.6, 4.9 | 292 | | 6 s |

The parallel collector's 238 µs did not repeat, because [faster loops take smaller turns](cost-of-an-update.md#most-of-the-cost-is-fixed). It is no better than G1, which collects the old space without stopping.
The usual pause was 14 ms with 1.3 GB of young space and 21 with 2.4, so the young space is held to a third of the heap. Java 25's collector is at least as good, but had only this one run.

The next runs are of `d8b156b3`, whose young space could still grow to 2.4 GB. The host was very busy.

| trial | collector | cores stolen | failed updates | longest pause | elections that no fault caused |
| --- | --- | --- | --- | --- | --- |
| A leader is killed for 8 s at the peak | Shenandoah, as before | 12 to 15 | 44,898 | 28 ms | not told apart |
| the same | G1, with the other changes of that commit | 2 to 13 | 0 | 134 ms | not told apart |
| 110,000 updates a second for 8 s, in a heap of 1 GB | G1 | 1 to 8 | 65,942 | 175 ms | 0 |

None had a full collection. In the flood the collector took up to three cores, and the queue had not drained 16 s later. We ran 14 of the cases that try to exhaust a node's heap, and all pass.

### In turn with the code before it

`020541d2` has G1, [the clients' shares](clients-among-the-loops.md) and the followers' longer gathering, and `f297c4b4` has none of them. They ran in turn, three times each, on a host that took 0.5 cores at most.
After 15 s, each run had 7 s of the peak and 7 s at 58,000 a second. The script is in `62af4a88`. All verdicts were clean. Each side's first run is among the machine's first two.

| | before | afterwards |
| --- | --- | --- |
| the peak: µs an update | 305, 302, 294 | 304, 272, 276 |
| p50, ms | 3.2, 2.7, 2.4 | 2.5, 2.1, 2.2 |
| **p99** | **9.2, 6.7, 6.0** | **15.3, 7.9, 8.6** |
| p99 of the median second | 6.6, 5.1, 4.4 | 5.5, 4.5, 5.4 |
| 58,000 a second: µs an update | 236, 234, 231 | 246, 218, 222 |
| p50 | 6.6, 5.4, 4.2 | 4.6, 2.8, 3.3 |
| p99 | 72, 40, 18 | 31, 21, 22 |

**It is a trade. On a quiet machine the peak's p99 is about 2 ms worse,** probably through G1's pauses. We had expected it to be better, from the first table, whose runs of Shenandoah were all disturbed.
G1 stays because it leaves more room, and the long runs' tails come from times when room is short. [Its pauses were later recorded, and made rarer](stalls.md).

**A trap:** with class unloading off, G1 answers each growth of the classes' space with a full collection. Three small nodes had ten. It is on again, and that space now starts at 256 MB.
The benchmark's load keeps Shenandoah, since its pauses would count against the nodes.

## Tried in vain

- **The parallel collector and G1, with 2 to 2.6 GiB of young space, at first:** a thread that only sleeps woke up to 26 to 64 ms late, against 8 to 19 with Shenandoah.
- **A long rehearsal at the founding** (72,000 writes on a scratch shard): the queue of the first seconds was no shorter, in two runs.
- **Six shards on three nodes:** more syncs, and p99 of seconds in both runs. The host was contended, but in one of them hardly.
- **Rounds 1 ms apart instead of 0.5:** p50 17.0 ms against 26.4 in one pair of runs, and no gain on separate
  machines, where it lengthens every hand-over. It stays at 0.5, and a commit that others wait behind skips the pause.
- **Data on tmpfs,** to find the disk's share: the median commit fell from 2.5-3.0 ms to 1.2, and the median update
  from 17-26 ms to 9. So the shared disk is about half of the wait on one machine, and the processors the rest.
