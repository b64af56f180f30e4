# Telling a slow database from a cut link

## The problem

A node that alone cannot reach a database must give up its shards, or their queues are stuck. But each move voids the locks of every database's callers, so a database that is slow for all must move nothing. [It did](bugs/QL1-slow-database-moves-the-leaders.md).

## The decision

- **Marks and probes pass the deliveries.** On JDBC they have threads of their own, and the other calls leave them one of the allowed connections. To the stand-in store each has a connection of its own, and waits only for the sync under way.
- **Only they are evidence for a peer.** A busy node gets answers to its deliveries all the time, however late each is. So a node reports when it *sent* the last mark or probe that was answered. Any answer still clears its own miss.
- **Most peers must bear witness.** One that says nothing counts against the verdict, unless it says that it may not ask.
- **A witness must have waited far less.** It reports its longest wait of the last 30 s, and the miss must be four times as long. A mark that is still under way counts, and a refusal counts as 5 s. Without those two, the simulation moved leaders now and then under a database that refused most calls, or answered one in eight late.
- **A cut is judged as slowness is,** at six of eight looks and under one rule of the minority. Nodes say when they are about to step down, so two faults that come together cannot pass that rule unawares.
- **A cut node stays away while it misses the database,** also once its witnesses have lost it too.

| option | why it lost |
| --- | --- |
| Forget the peers' past waits | After an outage for all, one node's calls hang longer than the others', and six looks are too few. Not built |
| No witness for 30 s after any wait, as before | With most peers needed, a database that now and then takes 1.5 s would hide a real cut for ever. Not built |
| A pool of its own for marks | Calls that were given up would be counted twice, and `connections` would no longer be the limit. Not built |
| Count a refusal as an answer | A node whose own password is wrong would keep its shards. Probes no longer meet the store's refusal for overload. Not built |

## Cost

A node has three connections to a stand-in store. On JDBC, deliveries and reads have one connection less, while the lanes and the backlog keep theirs. No throughput was measured.
The six looks take two seconds. To make up for them, a database is probed after one quiet second instead of two, and a miss counts from one second.
If half of the nodes or more are cut or slow at once, they keep their shards, and the cut ones' queues wait.
