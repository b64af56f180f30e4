# Where the time goes in the main job

## The question

It was written before the run. On one machine of 32 cores, `peak.json` has a p99 of 90 ms or more over its ten minutes, against 10 ms in the short run.
There the three nodes, 28 stand-in databases and the load share one disk, one page cache and one kernel, so that machine cannot say whose tail it is.

**With a machine and a disk for each node, where does the time of the full job go, and does the tail remain?**
The smallest cluster that answers it has three machines for the nodes, and three for the load and the databases, whose check and files do not fit fewer.
