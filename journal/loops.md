# Shards on a few loops

## The problem

Under JRaft each shard costs 17 threads, and its own thread wakes every 5 ms. So a node leads one shard, and an idle cluster is not idle.
The new engine must run hundreds of shards on a fixed number of threads.

## The design, and what lost

| question | chosen | other options |
| --- | --- | --- |
| How does a log call its shard? | The listener only queues on the shard's lane, which runs later in the same turn | Replaying at once saves one queue node for each entry. But replay proposes, so it would call consensus from inside consensus, and `Replica` would need two ways of working |
| A split waits for RocksDB, and a leap of tokens deletes a file | The lane leaves its loop for the replay of that one entry, and comes back | Flushing beforehand is not enough, since the copy happens in the middle of the replay. Making each step a future would have changed `core`, the store and `Keeper` |
| Which loop has a shard? | Each run of shards has one on each loop, and the runs are shifted by golden steps | A remainder puts every third shard on one of three loops. Plain golden steps (914b2ce2) spread those, but gave the eight neighbouring shards that a node is founded with 3, 2, 2 and 1 |
| Where do clients' connections live? | Armeria accepts them, and those in plain frames move to a loop | Giving Armeria the loops would put HTTP and the operators' calls there too, and some of those block |
| Bounds on memory | What couriers have read, and unreplayed entries, are counted for the node. Locks, records read ahead, patches' output and the least rate of catch-up are divided among its reigns, with a floor | A shared count everywhere lets a busy shard use all. But workers add to two of these after a reign has ended, and the count would leak |

Still bounded only for each shard are the couriers' chains and agendas, and the 8 MB of each queue's line. Waiting requests were already bounded for the node.

## Idle

These are three nodes with five stand-in stores and 60 connected clients, on four cores of a machine that others kept busy. Each is one run of ten seconds, in cores for all three nodes, without the compilers.
The runs with 384 shards and a star used only the JVM's first compiler.

| | threads of a node | all | of it the loops | the log's writer |
| --- | --- | --- | --- | --- |
| JRaft, 3 shards | 161 | 0.43 | | |
| loops, 24 shards | 70 | 0.31 | 0.02 | under 0.01 |
| loops, 384 shards* | 72 | 1.73 | 0.66 | 0.21 |
| the same*, with idle entries and housekeeping on one beat | 76 | 0.59 | 0.09 | 0.01 or less |
| 384 shards, with health also judged once for like groups | 72 | 0.39 | 0.06 | 0.01 or less |
| 24 shards, the same code | 75 | 0.37 | 0.03 | 0.01 or less |

The guess that an unticked shard costs nothing was wrong. Each leader logs its time once a second, and each of 384 did so at a moment of its own, with its own packets and three syncs.
Only the last two columns show that change by itself. Shenandoah's control thread woke 800 times a second in each node, for 0.05 cores in all, and now wakes every 10 ms.
Most of what is left is the nodes' questions to each other over gRPC, five a second for each pair, and the beats. The entry each second stays, since receipts and callers' write ids go by the log's time.

## The peak

This is `peak-short.json` with 25 s of warm-up and 24 shards, on a quiet machine of 32 cores (EPYC) whose sync takes 0.35 ms. Each node reserved four cores. Each row is one run, and every verdict was clean.
Two figures in a cell are variants that took turns within the run. The code for those, and the script, are in 0eabef9f.

| loops | variants | p50, ms | p99, ms | the nodes' cores |
| --- | --- | --- | --- | --- |
| 2 | | 9.1 | 5,267 | 9.5 |
| 3 | | 4.5 | 3,631 | 13.1 |
| 3 | at least 0 or 500 µs between a shard's entries | 4.5 or 4.1 | 2,286 or 254 | 12.4 |
| 3 | a turn of at least 0 or 150 µs | 2.9 or 3.3 | 8.3 or 9.2 | 11.8 or 11.6 |
| 4 | at least 0 or 250 µs between entries | 2.5 or 2.7 | 7.3 or 7.9 | 13.8 or 13.9 |

- The tails of seconds are the queue of the cold start, which had not drained. They say nothing of the variants.
- Neither a least gap nor a least turn saved time. Probably a turn and the gap at the peak are already about that long. There is no setting for either. The gap is a quarter of what a round takes beyond `round_micros`; it has not been measured across a network.
- Loops use whatever they are given, by taking more and smaller turns. Two loops a node carried about 50,000 updates a second while they caught up, and three about 65,000. That is 120 to 140 µs of the loops for an update.
- The profile is flat. On the four busy cores, at 6,800 updates a second, the loops took 200 µs an update: 32 to sleep and read sockets, 21 to write to clients, 15 to write to peers, 14 for the leader's replay, 22 for the followers', and 16 for the couriers. They allocate 51 KB.
- Each part's JSON is now parsed once, in 3.2 µs of those 200. The gain of that was not measured by itself.

## Against JRaft: the cold start loses

This is `peak-short.json` as it is, with 15 s of warm-up, on the same kind of machine and in turn. The loops' runs are of the change in 2e2c99a9, which has four loops and a thorough rehearsal before founding. Every verdict was clean.

| | thousands a second, in the first four stretches of 5 s | p50, ms | p99, ms | p99 of the last 5 s | the nodes' cores | cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 37e73a2e | 10, 34, 52, 54 | 6.7 | 732 | 11.3 | 12.2 | 1.49 |
| loops | 13, 15, 42, 53 | 4.9 | 3,385 | 12.4 | 14.3 | 0.72 |
| 37e73a2e | 6, 29, 50, 53 | 5.5 | 14.5 | 11.1 | 11.8 | 0.47 |
| loops | 15, 17, 37, 48 | 4.3 | 4,895 | 9.9 | 13.9 | 0.42 |
| loops, no rehearsal | 10, 21, 39, 50 | 4.2 | 7,201 | 7.1 | 13.9 | 0.04 |
| 37e73a2e | 10, 37, 57, 40 | 4.4 | 12.0 | 10.0 | 11.3 | 0.02 |
| loops | 6, 14, 32, 48 | 4.2 | 6,279 | 10.4 | 14.0 | 0.16 |

**The new engine takes about 30 s to clear the queue of its cold start, and JRaft 15 to 20.** [The cause was found later](cold-start.md). The rehearsal did not help, and was dropped.
The compilers took 1.2 to 1.6 cores during the timing, against 0.5 to 0.6. The cause is not isolated. These are guesses:

- Several loops run the same profiled code, and contend for its counters.
- While the shared cores are full, `Pinning` lends the reserved ones to the compilers, and a few loops then get a smaller share than JRaft's many threads.
- 24 shards and 28 databases make eight times as many batches and marks, whatever the rate.

Options of the JVM were then tried, in one run each of 30 s with no warm-up, at a993c0b0 or b903ee69. The host spoiled the first three, so there is no baseline, and none was adopted.

| option | thousands a second, in the first six stretches of 3 s | verdict | cores stolen |
| --- | --- | --- | --- |
| none | 5, 8, 16, 26, 33, 39 | 17,231 failed | 2.6 |
| `--no-pinning` | 3, 10, 20, 16, 9, 6 | 481,375 failed | 11.6 |
| twelve compiler threads | 0, 0, 1, 1, 6, 7 | 698,284 failed | 16.2 |
| `MaxInlineLevel=4`, `FreqInlineSize=70`, `InlineSmallCode=500` | 7, 13, 28, 47, 62, 64 | clean; the queue was gone at 21 s | 0.5 |
| `UseParallelGC` | 11, 9, 24, 38, 60, 75 | clean; gone at about 22 s | 0.7 |
| only the first compiler | 22, 22, 33, 36, 32, 33 | 14,895 failed | 0.9 |

Code that is not profiled does about twice as much in the first 6 s, which speaks for the first guess.

At 2,000 updates a second, in one run each, 37e73a2e took 4.0 cores (p50 2.8 ms, p99 6.6) and the loops 4.1 (2.0 and 5.8). The aim was a third of JRaft's.
The loops took 2.1 of those, the log's writer 0.7, and the way to the databases 0.7. At that rate nearly every update is an entry of its own, and on the four busy cores it woke the loops nine times and the writers six.
