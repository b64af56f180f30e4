# The number of shards

## The problem

Three nodes had 24 shards. At the peak an entry of the log then carried 1.6 updates, and each database got eight batches and eight marks from each node on every beat.
`node-loss.json` was not clean, and a database that takes its updates in order had to merge 24 streams.

## What was tried

Each row is one run on a virtual machine of 32 cores, with 40,000 updates a second on a million entities and the parallel collector. The leader was killed for 14 s.
The host took so much processor time that these are leads, and no figures.

| shards | cores stolen | p99 on two nodes, ms | p99 in the 30 s of the return, ms | updates that failed |
| --- | --- | --- | --- | --- |
| 24 | 4.2 | 588 | 11,837 | 4,893 |
| 6 | 1.9 | 21 | 329 | 0 |
| 3, each on a loop of its own | 1.0 | 3,621 | 748 | 0 |
| 3, all on one loop, and two loops for clients | 3.3 | 1,835 | 12,747 | 2,794 |

Without a fault, and with Shenandoah, 24 shards took 301 µs for an update and six took 300. **Fewer shards save nothing by themselves,** because the loops spend what is saved on smaller turns.

## The choice

Each node leads one shard for each of its peers, so three nodes have six. That is the least number with which both survivors take half of a dead node's load.
With three, one survivor carries two thirds of the peak.

Loops that serve only clients were not kept, for a like reason. An earlier trial of them had given the lowest median, 2.2 ms. But the one loop that is left for the shards is then about 80% busy (calculated),
and has no room for a second shard. Their code is in the commit `4a6e8d79`.

A node with eight peers or more still leads eight shards. That was not measured again.
