# Measuring across machines

## The problem

On one machine the nodes, 28 stores and the load share cores and a disk, and a round trip is free. The
targets are for three nodes on machines of their own. The verdict had to stay as strict there, though
the history then comes from several clocks, and nobody may need a remote shell to get it.

## Choices

**The operator starts every process.** Load machines join the leading one over TCP, and can be told
only to host these stores, connect, preload, play this round, and check. No message carries a path,
a JVM option or a command. A run on one machine is the same code with a crew of one.

**Histories are merged, not histograms.** Figures could be added up, but a lost update between two
machines' clients shows only in one history. Each machine hands in its rows after the traffic, so the
transfer takes nothing from the measurement. Since then, they are merged [by entity, on all the machines](checking-on-many-machines.md).

**Clocks are followed throughout.** One offset at the start was the first idea. By arithmetic, clocks
that differ by 50 parts in a million are 80 ms apart at the end of `outage.json`; allowing for that
would blind the check for stale reads, and lag would be off by as much. So the quickest exchange of
every 5 s is kept, and times are interpolated between those. With one joiner's clock set an hour ahead
and another's 90 s behind (libfaketime, on loopback), the verdict was clean with an allowance of
0.15 ms, and the healthy database's lag p50 was 28.8 ms, against 26.8 ms with true clocks.

**The stores' rows spill to mapped files.** `outage.json` needs about 21 GB outside the heap, and a JVM
on 32 GB gets 12.8. Checking the entities in passes would read every store's history again in each.
Files cost 12 GB of disk, are written only after the traffic, and stay in memory if there is room. These
sizes are arithmetic from a smaller run.

## The rate search, and a wrong guess

Probes of 3 s climb and bisect, and only a hold of 30 s counts. The first version took any miss for a
ceiling. Its first run, on four crowded cores, missed 700 and 467 a second while the JVMs were still
compiling (p50 13.5 and 10.4 ms), and then settled on 444 a second with a p50 of 2.6 ms: it had
measured the warm-up. Now the search may end only on a miss, so an old one is tried again.

## Is the generator the limit?

The generator took about 180 us of processor time an update, and the guess was that drawing payloads
and recording had a share worth tuning. To see, the traffic of `peak-short.json` (600 clients on two
network threads) was sent to a throwaway one-thread server that grants and saves at once. Both were on
four cores that other work also used. Each row is 5 s.

| a second | pacer, us an update | client threads, us an update | started late, p50 | p99 |
| --- | --- | --- | --- | --- |
| 5,000 | 24 | 100 | 0.08 ms | 0.44 ms |
| 10,000 | 17 | 71 | 0.07 ms | 0.19 ms |
| 20,000 | 11 | 56 | 0.07 ms | 0.72 ms |
| 30,000 | 10 | 44 | 0.07 ms | 0.95 ms |
| 40,000 | 8 | 36 | 0.06 ms | 0.91 ms |

Alone in a loop, all the draws, the payloads and the history row of an update take 2.6 us. The guess was
wrong, and that code was left alone: the cost is in the client's threads, and it falls as the rate
rises, as it would if it were mostly waking and writing. Starting arrivals in batches would save some
wake-ups, but would add its period to every wait that is measured, so it was not built.

Arrivals were on time at 40,000 a second, yet the median wait had risen from 0.4 ms at 20,000 to 9.9 ms,
with the client's two threads each 72% busy. Whether that was they or the throwaway server was not
separated. Either way, lateness alone does not clear the generator, since it misses a queue in the
client's threads. Reports and each step of a search therefore also give the busiest thread's share of a core.

## Two misses on separate machines

Both are of `858fa8c`, and neither is fixed. The machines are in [performance](earlier-figures.md).

**`peak.json` does not fit on 24 GB.** A node's disk grew by 38 MB a second, and slowed only in the last minute. The
cleaner waits until the files are 1.5 times what is live, whatever room is left. At 434 s two nodes stopped with "No space left on
device" within a second of each other, and 6.6 of 24 million updates failed. Given 57 MB each, they were ready 23 s after
a restart. The verdict had `too_many_failures` and no other rule.

**`failover.json` lost a shard for 41 s.** The follower that is rolled back at 120 s needs a snapshot of every shard,
over 4 GB in all. It reuses none of its files, a node copies 100 MiB a second at most, and each change of leader cancels the copy.
The busiest shard's was cancelled at 145 s, when its leadership was handed back. The wipe at 170 s therefore left one whole replica,
and the shard rightly waited for a second. The verdict was clean.

An earlier run gave 55 s, but its rollback was our mistake: the copy was unfinished, so the node set it aside as damaged and
rebuilt everything. The second run linked the record files, as `FolderCopy` does. Its copy was 15 s old, not 20, and its
victim was no follower: it still led the busiest shard, 25 s after the partition had healed.

| fault | longest wait of a shard, ms: first run, second | p99 in the median 100 ms window while it lasted, ms |
| --- | --- | --- |
| none yet | | 47, 1,469 |
| kill | 597, 492 | 4,195, 4,481 |
| pause | 441, 491 | 4,340, 10,449 |
| isolate | 618, 546 | 3,330, 5,917 |
| rollback | 473, 631 | 913, 28,254 |
| wipe | 54,694, 41,053 | failures |
