# Our own engine on separate machines

**The changes that this entry tells of were lost, and its two fixes were [written anew](many-nodes.md).** They were on the branch `unreleased`, which this repository does not have. [The gate](gate.md#the-second-try) says why they were left out.

## The questions

These were written before any run. Until then the engine had run only as a few processes on one machine, which cannot answer them.

| | question | why one machine cannot tell | separate virtual machines of 8 cores |
| --- | --- | --- | --- |
| a | At the peak, does anything get lost when one node or all really lose power, or are cut off, also one way? Does every shard serve within 1 s of a loss, and within 5 s of a disk or link turning slow, with no flapping? | Its nodes share a kernel, a page cache and a disk, so a power loss is only imitated | 3 for nodes, 3 for the load and the databases |
| b | Does each doubling from 3 to 24 nodes give 1.7 times the rate? | Three nodes and their load fill 32 cores | up to 24, and as many for the load |
| c | Do 24 nodes carry 400,000 updates a second from 6,000 clients with no failure, also while one dies? Are the waits within three times those at a tenth of that load? | The same, and loopback has no limit on packets | 24, and as many or a few more |
| d | Do six nodes hold 100 million entities, or as many as fit their disks, with flat memory? | Its one disk is too small | 6 and 6 |
| e | Do three nodes carry the peak on 384 shards, and where does their time go? | There the load's threads were as full as the loops, so the limit was not found | those of a |

## The answers

**No run lost, repeated or reordered an update, or gave a wrong record.** Three nodes ride through each fault of one node in time. A doubling gives 1.8 times up to 12 nodes.
**24 nodes do not carry 400,000 updates a second, and they collapse when one dies under that load.** JRaft did carry it, on other machines.

Each figure is from one run of `bench`, with syncs on. The machines' links are tunnels that use their cores, and an idle round trip took 0.9 to 3.8 ms. Their processors differ by up to two times.
The hosts took 0.6 to 5 cores from the worst machine of each run, so waits say little. `lab/scale/census` counted threads and packets.

## Faults on three nodes

This is the traffic of `peak-short.json` at 7106f960, in two runs of five and a half minutes. Both verdicts were clean, over 26 million updates.
Without a fault, p50 was 20 ms and p99 69, and a node took 3.1 cores.

| fault | longest that a shard saved nothing | its shards served elsewhere after |
| --- | --- | --- |
| one node loses power | 0.58 s | |
| one is cut off from everybody | 0.50 s | |
| its peers do not hear it | 0.54 s | |
| it does not hear them | 0.52 s | |
| its disk makes 20 operations a second | 0.76 s | about 3 s |
| its disk writes 20 MiB a second | 0.92 s | about 3 s |
| its packets take 100 ms longer | 0.12 s | about 3 s |
| its link carries 100 Mbit/s | 0.66 s | about 2 s |
| all lose power for 5 s | **18.2 s** | |

- Only the power cut of all failed updates, 90,671 of them. The last shard served **13 s after the power's return,** against a target of 6.
- No sick node got its shards back while it was sick. With the narrow link, all eight went to one peer, and four moved again 4 s later.
- A node with a slow disk stood aside as a follower, and rejoined, two or three times in 25 s. That moved no leader.
- On these disks of 8 GiB, a node that had been down for 15 s had to copy its shards.

## Growth

This is `capacity.json`, with four load machines for every three nodes. The figures are thousands of updates completed a second, while each node is offered 25,000.
Only the three nodes of the last row had a clean verdict. All the others failed too many updates, also at the file's first rate.

| code | machines | 3 nodes | 6 | 12 |
| --- | --- | --- | --- | --- |
| 7106f960 | first set | 73 | 111 | **13** |
| 7106f960 | second set, where one node lost 4 to 5 cores | | | **16** |
| with the two fixes below | the same second set | | | 177 |
| with the two fixes below | third set | 72 | 133 | 244 |

### Twelve nodes collapsed

They started cold into 200,000 updates a second, and did not recover while the load lasted. Each node sent 2,000 packets a second again. We found two causes.

**The Java client paced each shard by itself.** That was built for one shard on a node. With eight, each pace saw less than one call a second, which is too few to notice a queue or to share a packet.
The pace now belongs to the link to a node (8711fdf2). The nodes had also gained about 1,000 sockets each, and their API threads woke 5,000 times a second. We take those for the detours of clients whose connections had fallen silent.

**Eleven of the twelve blamed sound databases.** On a full network each node missed some database that a peer had just heard from, and leaders changed 445 times.
A node now gives way only to a peer that misses nothing which it reaches itself, and it waits longer while its links are slow (5f09cb92).

The two were measured only together, in a build that also had that hour's other changes. On the same machines, changes of leader fell from 388 to 128, and nodes that blamed a database from eight to none.

In the first collapse the verdict also had `lag_misreported`: status gave 1.97 million pending, where the truth was at most 1.69. We guess that batches were applied after their calls had timed out. That was not looked into.

### 24 nodes still do

This is the traffic of `growth.json` with both fixes, after its 90 million entities were written. There were 32 load machines. The verdict named only `too_many_failures`.

| offered a second | for | completed a second | failed |
| --- | --- | --- | --- |
| 400,000 | 50 s | 329,000 | 8% |
| 40,000 | 25 s | 33,000 | 8% |
| 400,000 | 15 s | 242,000 | 20% |
| 400,000, with one node dead | 40 s | **138,000, falling to 3,000** | 85% |

So the last doubling gave about 1.35 times, though on other traffic. The cluster had not recovered when the light load ended, so there is no wait to compare with.

In three zones, every node replicated with 6 peers, over 36 connections that it had dialled. It had about 165 threads and 6,600 sockets, and took 3.9 cores.
Its machine took in about 120,000 packets a second and sent 165,000, with those of the tunnel. That is about 20 for each update.

The cause is not isolated. We would try these next:

- **Overloaded nodes pass their shards on.** Many called their processor or their links slow, and so gave their load to peers that were nearly full themselves. A node could keep its shards while its peers have no room.
- **Eight shards on four loops make more packets than one shard did.** `bench --shards 24` would show how many more.
- **Detours and catch-ups add work** just when there is least room for it.

## 100 million entities

Six nodes with 4 GiB of heap took them in about eight minutes, and then 40,000 updates a second with p99 52 ms. Nothing failed, and the verdict was clean. Each entity had one small part, with 10 to 30 bytes of payload.
A node's disk held 9.6 GB. Its resident memory rose to 11.4 GB by about 45 million entities, and stayed there. The index of each node's 50 million should nearly fill its memory for stores, so more would need more.
While the preload saturated them, nodes called their processor slow twelve times.

## What grows with shards and nodes

**None of this was fixed.** The figures are of 7106f960.

| three nodes | 24 shards | 384 shards |
| --- | --- | --- |
| completed a second at the peak | 40,000 | 40,000, with none failed |
| p50 and p99, ms | 20 and 69 | 81 and 2,812, while one node was profiled |
| one node's cores, and of those its loops' | 3.2 and 1.9 | 4.9 and 2.9 |
| all three's cores at 2,000 updates a second | 4.0 | |

With 384 shards, running the couriers and markers took 22% of the loops' time. Judging the databases' marks took 6%, since each shard reads those of all the node's shards. The collector took 0.47 cores, against 0.07.
At 2,000 updates a second, a node's loops took 0.7 cores for 9,600 wake-ups a second, its calls to the databases 0.19, and its log's writer 0.14.
We guessed that messages which carry only the commit index were a large part of that. But they already ride on the next entries.

As processes on four crowded cores, twelve nodes could not carry 100 updates a second, and 24 could not be founded. With only the JVM's first compiler, the twelve took 3.4 cores once their load and databases had stopped.
Nearly half of that was in the threads with which every node asks every other who leads, five times a second.
