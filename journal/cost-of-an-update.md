# What an update costs the nodes

## The problem

At the peak the three nodes took about 320 µs of processor time for an update, and their loops were always full. The bare prototype, which only exchanges and syncs the same bytes, takes 137 µs on such a machine.
The target was 160. **It is missed.**

## How it was measured

*Full size* is the traffic of `peak-short.json` on a virtual machine of 32 cores (AMD EPYC, Java 17, a heap of 4 GB), from its 15th second on, without the compilers' time. Variants that need no restart took turns of 4 s within one run.
*One shard* is a driver that runs a leader and a follower on real record files, with no network or log. Two copies of it ran side by side. Its figures are about half of those at full size, where the caches are colder.
The scripts, the driver and all switches are in the commit `cf97c99a`, under `lab/speed`.

## Where the time goes

This is a profile of `e4821c12` at full size, with 275 µs in all. The timer of the profiler missed the couriers' beat, so their share is from the driver.

| | µs | what would lower it |
| --- | --- | --- |
| The kernel sends two answers and reads two requests | 53 | One exchange for an update. Loopback also charges the node for waking the client |
| Netty and encoding for those, and sleeping | 25 | |
| Parsing and checking the requests | 22 | |
| The leader's locks, previews, entries and replay | 40 | |
| Its couriers and marks | 10 | |
| Consensus, and the peers' sockets | 20 | |
| The log's writer, and zeroing its files | 19 | |
| Two followers' parsing and replay | 18 | |
| Three writers and cleaners of records | 27, and 40 to 50 once the cleaners run | |
| Calls to the stand-in databases | 27 | A leaner wire to them, which no real database would gain from |
| The collector's threads, and all others | 14 | |

**The limit of this design is about 92 µs:** the kernel's part of the clients' sockets, and all of consensus and the log. The other two thirds are Java code in which no method takes 2%.
Much of that is the first touch of an object, or of a slot of the index, that has left the cache.

## What each change gained

| change | where | gain | kept |
| --- | --- | --- | --- |
| [Six shards](number-of-shards.md) instead of 24 | full size | none, but a leader's loss is survived | yes |
| A gap of 0.5 ms behind an entry in flight; of 1 ms | full size, 4 to 6 cores stolen | none shown: 299 µs without, 300 and 299 with | 0.5 ms, which is what `round_micros` always said |
| A loop rests until its turn has taken 200 µs | full size | 284 to 273 µs, but p50 rose from 3.7 ms to 4.9, and p99 from 10.0 to 12.8 | no |
| Followers parse an entry where they replay it | full size | moves 2.6 µs off the loops | yes |
| A queued update keeps its size | one shard | the leader 27 to 24.4 µs, and each follower 5.8 to 5.0 | yes |
| Ordinary JSON passes without a parser | one shard | the leader 24.6 to 22.5 µs, and 3 KB less | yes |
| The writer indexes its rows after each step | one shard | 0.3 µs at most | no |
| Another instruction to prefetch new objects | one shard | within the noise | no |
| Inlining of 150 and 1,000 bytes | one shard; full size | 5%; the compilers took 14 µs for an update after 15 s, against 7 to 12 | no, since it lengthens [the cold start](cold-start.md) |
| The JVM's usual inlining | one shard; full size | 15%; but the compilers still took six cores after 15 s, and 16,000 updates of the cold start failed | no |
| G1 with a large young space | one shard | none: the leader 24.9 to 26.8 µs | no |
| The parallel collector | one shard | the leader 29.3 to 22.0 µs in one pair, but only 1 µs below G1 in another | no |

We had guessed that the loops' small turns were the largest cost, at about 65 µs. Resting showed them to be 11.

**The parallel collector is the largest gain that was left.** An earlier run at full size went from 273 to 218 µs with it. Here, three shards took 237 and 239 µs with it, on a host that took four to seven cores.
But its usual pause was then 17 to 22 ms, and its longest 76. Pauses grow with a queue, and a full collection may outlast the 0.4 s after which followers elect another leader.
It can be the default only once the faults and the ten minutes have been run with it. Packing the log's index into arrays, and smaller memtables, would first shorten both kinds of pause.

[G1 was chosen instead](collector.md#g1-after-all).

## Most of the cost is fixed

Later runs changed the rate within one run, on G1. They are in `5a17ebad` and `d8b156b3`. Kept updates are included, which the profile above lacks. Turns in which the host took over 3.5 cores are left out.

| updates a second | three loops a node: cores; µs an update | two loops a node | the bare prototype |
| --- | --- | --- | --- |
| 2,000 | 3.7 to 4.1; 1,840 to 2,050 | 3.6; 1,790 | 1.1; 565 |
| 40,000 | 10.8 to 12; 269 to 303 | 10.0; 249 | 5.4; 136 |
| 60,000 or 62,000 | 12.1 to 12.7; 195 to 211 | 10.9; 181, but overloaded | |

**One more update costs about 100 µs or less, and at least half of the peak's time is spent whatever the rate.** That half is sleeps and wake-ups, entries and syncs, and 1,700 calls a second to the databases (calculated).
It shrinks only as the loops fill up. So a faster collector or leaner code shows as a shorter wait and a higher limit, and hardly as less time at the peak.

| change | at 40,000 a second, µs | at 2,000 | kept |
| --- | --- | --- | --- |
| none of these | 273 to 303 | 2,010 | |
| Entries at least 1 ms apart | 290 | | no |
| All shards' entries on one beat of 1 ms | 293 | | no |
| The same, and turns of at least 130 µs | 292 | | no |
| Followers gather for 40 ms and not 10 | their replay 13 to 11 | their replay 57 to 43, and 1,940 in all | yes |
| [Fewer clients for the loops that lead](clients-among-the-loops.md) | none | none | yes, for the limit |
| Two loops a node | 249 | 1,790 | no: 60,000 a second then queue |

The host took 1 to 2.6 cores in the turns at the peak, and more in the others. We had expected 30 µs of the beat, and saw none. [One exchange for an update](one-exchange.md) cannot pay on these workloads.

In a profile at the peak, the kernel takes about 50 µs for the clients' sockets, 30 to sleep and wake, and 15 for the peers' sockets. The calls to the stand-ins take 28, and the records' writers 20 to 35.
No other piece is over 8. A stream to the stand-ins, in place of a call for each batch, would save about 6 (calculated), and no real database would gain.

## What was not built

- **Records in memory, with a checkpoint.** A trial without any checkpoint had saved the writers' 27 µs. But a checkpoint must write each record that changed, and the keys are spread too widely for that to be less.
  Of 40,000 updates to a shard of the short run, two thirds are for different entities (calculated), and a whole record is several times as large as a change. The store already is a cache with a checkpoint of changes.
- **An update kept as bytes.** Parsing and building the messages of requests, previews and entries comes to about 20 µs, of which perhaps half could go. Each rule would then exist for bytes and for messages.
- **One courier for each node and database.** A node's shards already share each call and each mark, and a node now leads only two.
- **The mark inside its batch's transaction.** [It was rejected before](marks.md#options-that-were-not-built), and a batch now has several transactions.

## Light load

At 2,000 updates a second the nodes took 3.4 cores on that machine, against a target of 1. The waits were 1.6 ms at the median and 2.8 at p99.
The loops took 1.7 cores, the log's writers 0.6, and the calls to the databases 0.5. Each update has an entry, three syncs and many wake-ups to itself, and each of these begins with cold caches.
**The bare prototype takes 1.1 cores there, so the target is below what the messages and syncs alone cost.** Nothing spins. In a later profile, the loops' sleeps were 12% of the time, their peers' and clients' sockets 13,
the log's writers 14, and the calls to the databases with their couriers and timers 21. Half of those calls are marks.
Resting and a longer gap changed nothing. Only making updates wait for each other would, which trades the callers' time for cores that are idle anyway.

### It has not grown

We had thought that it had, since `c5c8a0c9` took 2.8 cores. But that figure is from another kind of processor. These are one run each of `peak-short.json --scale 0.05` on one quiet virtual machine of 32 cores, both on our engine.

| cores | in all | loops | the log's writers | calls to databases, with their timer | kept updates |
| --- | --- | --- | --- | --- | --- |
| `c5c8a0c9` | 4.8 | 2.58 | 0.72 | 0.81 | |
| `da135650` | 3.9 | 1.83 | 0.81 | 0.53 | 0.06 |

The loops and the log's writers are woken 21 times for each update, and take two thirds of the time. **That is the next bottleneck,** and no cheap gain was found beside it. At the peak, that commit took 287 to 308 µs.
