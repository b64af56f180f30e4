# The baseline

Later versions are measured against commit **`311a27f`**: the first that does the whole main job on
three real nodes, with the client, the HTTP API, the stand-in stores, the demo, and a `bench` whose
verdict comes from the databases. It has JRaft's own log and transport, whole records in RocksDB, and G1.

    git worktree add ../baseline 311a27f
    ../baseline/fencepost bench workloads/peak-short.json --scale 0.5

Three runs at each scale, taken in turn on one virtual machine with 32 cores (AMD EPYC, one disk, a sync
0.3 to 0.5 ms), which also carried the load and the 28 databases. Each node had 2 GiB of heap.

| `peak-short.json` | a second | p50 ms | p99 ms | p99.9 ms | node CPU µs an update | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `--scale 0.5`: 20,000 offered | 19,992 | 12.6 | 110 | 2,595 | 699 | clean |
| | 19,988 | 12.8 | 36.4 | 234 | 646 | clean |
| | 19,923 | 13.5 | 40.0 | 174 | 626 | clean |
| full: 40,000 offered | 13,115 | 20,398 | infinite | infinite | 498 | 28% failed |
| | 16,776 | 13,263 | infinite | infinite | 432 | 13% failed |
| | 13,615 | 18,416 | infinite | infinite | 507 | 25% failed |

At half scale it completed all of the half million updates that were due. At full scale no update was lost
or repeated, but it never recovered from its cold start: it began at about 30,000 a second, its queues grew,
and it got slower as they did.

## A wrong guess

The experiments before the design added up to about 250 µs of node CPU for an update: 140 for the engine,
50 for the wire, and 54 for each replica's state. The whole system took 430 to 700. Each experiment had run
alone and hot. Together, with 31 JVMs on one machine, nearly every step wakes a sleeping thread and finds
cold caches, and on these virtual machines that costs more than the step.

[docs/performance.md](../docs/performance.md) has where it stands now.
