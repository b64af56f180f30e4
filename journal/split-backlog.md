# Splitting with a backlog

## The problem

A split read the shard's backlogs through, on every replica, to delete the other half's entries, and nothing was served meanwhile. So it waited
until they held no more than 200,000 updates. But a shard takes one step at a time, and a split is never called off. An independent review stopped a database,
let the planner begin a split, and then lost a node. That node could not be dropped, and one clean restart stopped the shard for all databases.

## Options

Only the last was built. The others were turned down by argument.

| option | why not |
| --- | --- |
| Call the split off when a node is gone | A late call may still log it, so the charter and the log could disagree. And the cluster could still not grow during an outage, when it most needs disks |
| Read the backlog whatever its length | The pause grows with the outage, which can leave 30 million entries, and stops the updates of every other database |
| Order the backlog by hash, and cut it by range | It changes every stored row, and a sweep would no longer go in the databases' key order |
| **Both halves keep all of it, and shed the other's entries afterwards** | |

## What was built

Up to 10,000 entries are still divided at once, in a record that old versions can read. Above that, the record says `sheds_later`. Each half
remembers the range that it keeps, and its courier passes over all other entities. The leader's `Shedder` reads the backlog twice, on a worker: first to count the
foreign entries, so that status is soon exact again, and then to trim them through the log, 500 at a time. It needs nothing of the database, and
a new leader goes on from the logged place. Those entries [count against no budget](bugs/N1-budget-after-a-split.md) of the half that sheds them.

In the middle of an upgrade the backlog is divided at once whatever its length. That is a long pause, but no wait for a database.

Two more steps could keep a repair waiting for good, and no longer do:

- **A split whose child cannot elect a leader** because a node is gone. If the parent lacks a replica, the split is recorded as soon as the parent has divided.
- **Another shard's copy that never ends.** A node sends one copy at a time, and receives one. A shard that lacks a replica now waits 30 s at most for that.

## How we know

`ReplacementBacklogTest` runs the review's story on real processes: 210,000 queued updates, a dead node, a split, a replacement and a restart. Then every update
must be pending in exactly one shard, and arrive once and in order. With the old limit put back (`split-waits-for-backlog`), the split is still waiting after two minutes.
How long shedding takes for tens of millions of entries has not been measured.
