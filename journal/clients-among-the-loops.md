# Clients among the loops

## The problem

A node of three has two shards to lead, and three or four loops. Each loop had an equal share of the clients' connections.
At 60,000 updates a second the loops took 123 µs of an update. By the shares of a profile at the peak, leading was about 55 of those and the clients' sockets 68. So with three loops, two took 50 µs and the third 23, and the node was full when those two were.

An earlier trial had kept some loops for clients alone. It collapsed after a node's death, probably because the shares could not follow the leads.

## The options

| option | result |
| --- | --- |
| Move connections by the loops' measured processor time | Not built. A loop fills any spare time with smaller turns, so a half-idle one shows 80% |
| A connection for each client and shard, on that shard's loop | Not built. It saves the hand-overs, but leaves all work to two loops unless there are more shards, which cost more |
| **Shares by the number of shards that each loop leads** | It needs no measurement, and follows an election at once |

Leading counts 0.8 times as much as that shard's clients. Three loops then get 20, 20 and 60% of the connections, and equal shares once each leads a shard.
A connection looks at its share whenever its last answer has been written, and moves if it must. Requests that are under way are answered from the new loop.

## What it gave

The shares took turns of 3 s within a run, on a virtual machine of 32 cores. The switches and the script are in `d8b156b3`. Each cell has two turns, as p50/p99 in ms.
**The host took 1 to 2 cores in the first run, and 3.5 in the second, so these are leads and no proof.**

| a lead counts | 40,000 a second | 62,000 a second |
| --- | --- | --- |
| nothing, as before | 3.2/11, 5.0/20 | 147/743, 5.0/155 |
| **0.8** | 3.8/18, 5.2/638 | 3.0/13, 35/142 |
| 1.3 | 3.4/13, 6.2/17 | 5.5/26, 40/269 |

The 638 ms were the run's last turn, in which deliveries stalled too. The processor time for an update is the same within the noise.
[A quiet comparison](collector.md#in-turn-with-the-code-before-it) has this change only together with the collector's.
