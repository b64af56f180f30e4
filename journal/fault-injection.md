# Fault injection

## The problem

SIGKILL keeps the page cache, so a system that never syncs passes every kill test. Cutting a network
usually takes root. And a switch in the product tests the switch. We wanted real power losses,
partitions, disk errors and false clocks, on the very binaries that operators run, as any user.

## Options

Only the chosen ones were built. The others were ruled out by reasoning.

| need | ruled out | chosen |
| --- | --- | --- |
| lose unsynced writes | `dm-flakey`: root. FUSE: needs `/dev/fuse`, which containers lack. Holding writes back in the process: every read would need the same trick, and SIGKILL would lose them too | A preloaded library lets writes through and keeps an **undo journal** for each inode. A sync empties it; a power loss plays it backwards |
| partitions and delays | `iptables`, `tc`, namespaces: root. Giving nodes proxies' addresses: all share one charter, so a proxy could not tell who calls | The library redirects `connect` to a **relay for each pair** of processes. To delay callers too, it moves `bind` aside and a relay takes the port |
| crash in mid-snapshot | watching the files: a small snapshot is over between two looks | The library kills the process at the n-th write or sync under a path |
| clocks | libfaketime: one more package, beside a library that we preload anyway | The library shifts the wall clock, scales the monotonic one, and translates deadlines back |

The library is under 500 lines of C in `harness/src/main/resources`, compiled at the start of a run and
steered through a shared file. A benchmark loads it only into the processes whose faults need it, and
`kill`, `restart`, `pause`, `wipe` and `rollback` need none of it.

## What the faults mean

- **Power loss** takes back appends, overwrites and truncations since the file's last sync, and removes
  new files and folders whose parent was not synced. In torture, half the time a random share of 4 KiB
  blocks survives, in no order. A write made while a sync runs is not covered by it. The journals outlive
  a kill, as the page cache does. This is POSIX's promise, which is less than ext4 gives.
- **A cut** holds bytes back, and the news of a close with them, so a stream is never missing its middle.
  New connections hang. One way is exact, which is harsher than TCP, where the other way soon stalls too.
- **Rollback** copies a running node twice, and a third time under SIGSTOP, each pass only what changed;
  tables are hard links. With up to 838 MB on a node and 8,000 updates/s, the three pauses were 12, 19
  and 23 ms.

## Torture

`fencepost torture` draws a fault about every 3.6 s, from 28 kinds, over 1,000 mixed operations a second,
with thresholds so low that snapshots and backlogs come every few seconds. It fails on a broken promise,
on an answer from a cut-off node, on a halt that no fault explains, and on a cluster that has not
recovered 120 s after healing. Only one node at a time may lack data that it had synced: until it says
that it has caught up, it takes all such faults. A killed client takes its history with it, so the client
processes add to counters, which their database alone can vouch for.

A run takes 3 to 4 cores, and also passes on 2. A seed fixes the faults and the traffic, but not the
interleaving, nor which files exist to be damaged. So a bug also gets a scripted test where we can write one.

## Can it fail?

With the log's sync turned off (today the mutant `acknowledged-before-sync`), `torture --seed 5 --seconds 60` reported
lost updates, stale reads, falling tokens and missing writes. With the sync, that seed is clean.
`ShimTest` shows RocksDB losing exactly the write that it did not sync.

The first 34 seeds, of 40 to 120 s on a crowded 32-core machine, failed four times, from three bugs. A
scripted workload found a fourth, in the restart guard's own rule. All are in [bugs](bugs.md). Three of the
four left a shard or a node down for good while breaking no promise, so "stuck" was the check that earned most.

## Two hours

On commit `79c9f29`, seeds 401 to 424 ran for 300 s each, two at a time on separate 8-core machines: two hours, 1,945
faults, no violation, and every cluster drained with no operator. So did seeds 201 to 224 and 301 to 324 on two commits
shortly before it. On the same commit, 100,000 seeds of the simulator were clean (41 s on 28 cores).

    for seed in $(seq 401 424); do ./fencepost torture --seed $seed --seconds 300; done

An earlier start of seed 208 never got its cluster up. The harness had taken a port that this machine also gives to
outgoing connections; it now asks which those are.

## Limits

- Writes through `mmap` or stdio are not seen. Nothing that we rely on is written that way.
- Deletions and renames always survive a power loss. A real disk may also undo them.
- A failed sync leaves its pages dirty. Linux marks them clean, which is worse for a program that retries.
- A relay accepts a connection to a dead peer and then closes it, where a network would refuse it.
- A node needs seconds to start, and the restart guard waits for all, so under this many faults the cluster
  is often down. Clean runs of 120 s still had 65,000 to 85,000 updates acknowledged.
- Torture leaves the rules about lag to the benchmark: they hold only while no node is disturbed.
