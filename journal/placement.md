# Placement

## The problem

Someone must decide which shard splits and which replica moves, remember that across crashes, and refuse what is unsafe. It
must not be on an update's way: a cluster whose shards all depend on one small group is only as available as that group.

## Where the state lives

| option | |
| --- | --- |
| In the operator's command | A laptop that closes leaves a move half done, and two operators race |
| In shard 0's log | It couples the two, and shard 0 would have to move and split itself |
| A group of its own, whose state is the charter, with standings and steps beside it | The first draft. If that group loses its disks, nobody knows of a split that has begun, and its child's id could be given out again |
| **A group of its own, with everything in the charter** | Every node has a durable copy of all of it |

The charter of 100 nodes is 5.4 kB with short names. So each log entry holds all of it, and replay is one comparison of versions.

A leader that finds its own node's charter newer than the log's commits that one first. That one rule founds the group, and also
restores it after `nodes override-guard`. The driver gives a shard's leader the charter before it asks for a step, so a step that
took effect is never known to the placement group alone.

## The planner

It is a function from a charter to a charter, with no memory, so a new leader needs no hand-over. A target layout was not stored:
every wish in mid-move would need a new one anyway.

Each step serves the first unmet aim and harms none before it: three replicas on active nodes, a shard for each node, zones, even
leadership, even replicas. A move for balance is taken only if the gap between two nodes is wider than the shard, which is exactly
when the sum of the squared loads falls. So planning ends. Thirds of 2³² differ by one hash, and that alone could pass for a gap,
so loads within 4,096 hashes count as equal.

A node sends one copy at a time and receives one. When the best move must wait for a busy node, the planner waits too, and takes
no lesser move that a later one would have to correct. In every doubling that `PlannerTest` tries, it copies exactly the replicas that the new nodes end with.

The order has since gained one exception: [an empty node gets a whole shard before it is split](moving.md). That takes fewer moves than the table shows.

From three nodes, on paper, with steps finishing in a random order. *Copied* is in whole data sets, of which the cluster holds three.
The last two columns are the fullest node against the mean, with all added at once.

| to | moves | copied, all added at once | copied, one at a time | holds | leads |
| --- | --- | --- | --- | --- | --- |
| 4 | 3 | 0.67 | 0.67 | 1.11 | 1.33 |
| 5 | 6 | 1.17 | 1.17 | 1.11 | 1.67 |
| 6 | 9 | 1.50 | 1.67 | 1.00 | 1.00 |
| 9 | 18 | 2.00 | 2.75 | 1.00 | 1.50 |
| 12 | 27 | 2.25 | 3.50 | 1.00 | 1.00 |
| 24 | 63 | 2.62 | 5.46 | 1.00 | 1.00 |
| 100 | 289 | 2.92 | 9.42 | 1.04 | 1.04 |

So the driver plans nothing for two seconds after an addition, and nodes that are added in a row are planned together. Finding that
nothing is called for at 100 nodes took 7 ms, on a crowded machine, and is done once for each version.

## Dead nodes

A replica that starts must hear from everyone whom its group names ([the guard](membership-safety.md)), and a learner is no exception.
Three things follow.

- **A gone node is dropped first, and replaced in a second step.** Its successor could never get past the guard otherwise. Two voters
  need each other no more than two of three do when the third is dead.
- **A move is called off if any node of its group is declared gone**, not only its destination. It may have taken effect by then, so the
  driver asks the group which voters it has, and records those.
- **A silent destination is not made a learner, and is let go after five seconds.** The first version added it regardless. Its log showed a
  dead node becoming a learner, for whom every voter that restarted then had to wait. The step stays, and begins afresh when the node is back.

No time-out declares a node gone. That would copy a node that is only restarting, and cannot be taken back.

## Finding the cluster

A new node and a wiped one are the same case: no charter, and a founded cluster that names it. Asking the `peers` in its file is not
enough, since those may all have been removed. So each member also offers its charter to one other node a second, in turn. However
large the cluster, a node then gets about one offer a second.

## What it costs when idle

The driver's thread runs no timer while there is no step, and the log is not written. What remains is one group's heartbeats. On five
idle nodes on a crowded 32-core machine, over 20 s, the replication threads of a node that held only a follower of the group took 1.5% of a core.
Offering charters took 0.05% on the thread that does it.

## Limits

- **Leadership is uneven between doublings**, by up to two thirds in the table. There is one shard for each node and a split halves one, so
  some nodes lead twice what others do. `shards split` evens that out, at the price of more groups.
- Load is taken to be the width of a range. A hot entity, a small machine or a full disk is not seen.
- A step that is stuck, such as a move to a dead node that nobody declares gone, can hold up other balancing. `status` says what it waits for.
- The fewer nodes a zone has, the more each holds: zones go before balance.
- After an override, a step that only the silent nodes knew of is forgotten, and two different charters can have one version until the next change.
- Calling a move off is tested, but is not in [the model](../lab/models/README.md).
- A deposed leader's late call can still reach a shard's leader that has missed a charter, and add a learner that no step accounts for.
  The shard's next move or split lets it go. Until then its restarts wait for that node too, and only the replicas' reports show it.
- The check before a node is declared gone goes by the charter. It does not see that a move has [dropped a silent voter first](membership-safety.md#where-it-differs-from-the-rules-above).
