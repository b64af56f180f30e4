# Thread hops, and a lost leader

## The problem

An update is one confirmation and one commit. Waking a thread costs 50 to 100 µs on the virtual machines that we have, and at 20,000
updates a second a node spent about 1.2 cores in the threads of JRaft and of Bolt, its transport. Few of them did more than hand work on.

| | the threads on the way, as shipped | now |
| --- | --- | --- |
| confirmation | read queue, client I/O, server I/O, append, server I/O, client I/O, Bolt's pool, reply pool, shard | follower's wire, leader's wire, shard |
| commit | proposals, pool, client I/O, server I/O, append, disk, server I/O, client I/O, Bolt's pool, reply pool, replay, shard | proposals, follower's wire, disk, leader's wire, replay, shard |

## Options

- **Bolt, with handlers on its I/O threads.** An earlier experiment gained about 0.15 ms a commit. But every send from another thread
  still wakes an event loop, and those loops are shared: one follower that catches up from the disk would hold up other shards. Netty
  without Bolt has the same two faults, so it was not built.
- **Plain sockets behind JRaft's `RpcClient`** (chosen). A sender writes to the socket itself, and each connection has its own thread, which
  handles what arrives. It is our own code where there was a library, but it replaces four work-arounds for that library, and Hessian.
  Each frame has a CRC-32C, which takes over from JRaft's CRC-64 on the wire. The price is eight threads for each replica of three.

With it came three more changes.

- **Two connections to each peer.** Heartbeats, votes and confirmations never queue behind entries.
- **A confirmation bypasses JRaft.** It asks the others for the term on their disks (`Confirmation` has the argument), behind the restart
  guard. Calling JRaft's `handleReadIndexRequest` directly would have saved the queue too, but it takes the lock of each follower's
  stream, which is held while old entries are read from the disk.
- **The proposing thread sends** (`EnginePool`), instead of waking a pool to.

The hop to the proposing thread stays. JRaft's method behind it is private, and it keeps 12 MiB copies off the shard's thread.

## What it gave

Three processes, one shard, one call at a time, entries of 16 KB, a listener that does nothing; a throwaway driver. In µs; CPU is the sum
of the three processes. The 32-core machine was busy (load average 38 to 61). The first of three runs ran side by side, the others in turn.

| | confirmation p50 | CPU | commit p50 | CPU |
| --- | --- | --- | --- | --- |
| RocksDB log, Bolt | 545, 640, 655 | 881, 1018, 1093 | 1083, 1371, 1268 | 2093, 2410, 2300 |
| segments, Bolt | 349, 427, 402 | 528, 635, 581 | 808, 884, 916 | 1353, 1363, 1420 |
| segments, sockets (two runs) | 125, 136 | 175, 183 | 566, 599 | 796, 880 |
| **and `EnginePool`** | 87, 116, 127 | 98, 161, 176 | 614, 520, 651 | 756, 680, 830 |

`EnginePool` saves about a tenth of a commit's CPU. Its effect on the wait is lost in the noise. The p99 of a commit ranged from 1.0 to
6.7 ms with no pattern.

## A lost leader

JRaft's election timer runs free, so a silence could go unnoticed for 350 + 525 ms. Now it counts from the leader's last message. The
follower after the leader in the list stands at 375 to 550 ms, and the next 125 ms later, because a split vote costs a whole timeout more.

The longest time in which some shard saved no write, in ms. These are shortened copies of `workloads/failover.json` at `--scale 0.1`,
with everything on 8 busy cores. Few runs, and the one before the change shared its cores with the unit tests.

| fault | free timer | now |
| --- | --- | --- |
| kill | 1142 | 679, 527, 457 |
| pause | 456 | 541, 477, 442 |
| isolate | 384 | 625 |
| a pause of `"for": 0.2` | | no election in six |
| planned stop | | 18, 23, 35, 25; 124 in a cluster that had run for 11 s |
| hand-back to a node that was paused | | 42, 62 |
| **hand-back to a node that was restarted** | 621 | **471, 467, 370, 294, 390, 470** |

The last row misses the target of 100 ms. The process has never led, so that code is neither loaded nor compiled. In one run it loaded
some 1,600 classes in the 1.5 s after the hand-back, most of them gRPC's, for its first connection to a database, and partly on the shard's
thread. That looked like the cause. Nodes now connect at their start, and the last two figures show that it was not enough.
A restarted node now [rehearses](lost-leader.md#a-cold-leader) first.
