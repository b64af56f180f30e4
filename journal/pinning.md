# Cores for the threads on an update's way

## The problem

[The search for slack](slack.md) had found that no stage of an update is slow, but that every hand-over between threads has a tail of milliseconds. Taking hand-overs away did not help.
One figure did not fit a machine that is short of processors: its threads waited about ten cores' worth in run queues while a third of the cores were idle.
Linux was waking them on cores that were busy. The kernel of our virtual machines is set to pack work onto few cores, so **other machines may gain less from what follows.**

## Where to put the threads

A throwaway script moved the threads of a running benchmark every two seconds, so that the ways took turns within one run. It is in `20a19b5`, with the trials below:

    git worktree add ../trials 20a19b5 && cd ../trials && python3 placing.py "none,process,thread,balanced 4"

*Urgent* threads are the leaders, the sockets' loops, the workers that read records, and replication. The figures are the p99 of the median 100 ms window, in ms, at the peak on 32 cores. Each column is one run. The runs differ in their numbers of loops and cores.

| way | run 1 | run 2 | run 3 | six shards |
| --- | --- | --- | --- | --- |
| Linux decides | 13.6 | 10.2 | 9.8 | 23.0 |
| each process has cores of its own | 12.5 | 10.3 | 9.0 | 9.9 |
| leaders and loops are pinned, and replication runs among the background work | 15.8 | 8.4 | | |
| the leader is pinned, and the other urgent threads share the rest of their node's cores | 9.3 | | 6.4 | |
| each leader and loop has a core, and the other urgent threads share one | 6.8 | 6.2 | | 7.8 |
| **each urgent thread is pinned to the emptiest of its node's cores, busiest first** | **7.2** | **5.9** | **5.8** | **6.1** |
| cores stolen by the host | 0.27 | 0.02 | 0.08 | 0.06 |

On a machine that was also building, a short time slice for urgent threads gave 33 ms against 29, keeping them off the core that takes the disk's interrupts 39, and real-time priority 16. The last also needs privileges.

We kept the last row, because it needs no table of which thread goes where. It follows a change of leader, and suits any number of cores or shards.
A node does it if it is given [`reserved_cores`](../docs/configuration.md), and the benchmark divides a machine of 32 cores in that way.

**The first version collapsed.** Other programs took the cores that were left for background work, so followers, collectors and databases starved, and 41% of the updates failed.
Background threads may now borrow the reserved cores while the shared ones are full, and an urgent thread that fits on no reserved core is not pinned. We have not repeated that run.
In one pair of whole runs, of which the pinned one had more compiler threads, p99 was 7.0 ms with pinning and 49.5 without.

## What could be judged once the threads stood still

The same measure, in turns within a run, with at most 0.16 cores stolen.

| | run 1 | run 2 | six shards | kept |
| --- | --- | --- | --- | --- |
| as before: a log each, and up to 2 ms between entries | 6.2 | 6.2 | 7.8 | |
| up to 1 ms between entries | 4.9 | 5.4 | | in part |
| 0.5 ms between entries | 6.0 | | | no |
| direct writes to the log | 5.3 | 6.2 | 9.1 | no |
| one log and one sync for a node's replicas | 6.8 | | 6.9 | no |
| the same with up to 1 ms, or 0.5 in run 1 | 6.1 | 5.9 | 9.5 | no |

**A shared log gains nothing here.** The trial wrote each replica's file without a sync, and synced one shared file for all who waited. It could not recover from that file, so it only shows what there is to gain.
The floor needs a shared log because it proposes 5,000 entries a second for each shard. Our rounds are paced to about a tenth of that, so there are probably few syncs to merge, and an entry must often wait for one that is under way.

**The gap between entries** is now two thirds of a round's time, from 0.5 to 2 ms. That is about 1 ms on a quiet machine, and still 2 ms on a crowded one, where the wider gap had won.

**Two leaders a node** halve a leader's load, and give the same tail at the peak. But they took 302 µs of processor time an update against 246. Their highest rate was 47,000 a second against 61,000, in one search each with holds of 10 s.
So a node still leads one shard, and **its leader is 60 to 70% busy at the peak, not a third.** The couriers are still on that thread, and are about a sixth of its work.
[Folding has left it](fixed-slack.md), a worker now makes the answers to locks and reads, and a leader no longer parses its own entries. Its load did not fall measurably for that, probably because narrower rounds wake it more often.

## What the worst windows were

`spikes.py` and `long.py`, in `42bc5d7`, list a run's worst windows beside the collectors' pauses and the disk's slow moments.

- **Whole seconds.** The benchmark asks for status once a second. Its sums and its JSON were made by whichever thread delivered the last figure, which could be a leader's or a socket's. Of the 25 worst windows, 13 began on a whole second.
  With a thread for reports, 5 did in one quiet run and 7 in another. Some of that work is still on a socket's loop.
- **The collector's pacing.** Shenandoah delays whoever allocates while it is behind. That came to 0.1 to 2.7 s a node in 25 s, most in the run whose shared cores were fuller. It is now off. Its effect alone was not measured, nor its cost in an overload.
  Java 17 also stopped every thread once a second to tidy up, and no longer does.
- **The disk.** In all ten minutes of `peak.json`, the bad minutes are those in which the disk itself was slow. A slow moment is a tenth of a second in which the mean write took 3 ms or more.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| written, MiB/s | 351 | 373 | 385 | 451 | 418 | 462 | 494 | 494 | 456 | 458 |
| slow moments, s | 1.1 | 0 | 0 | 0 | 5.6 | 4.6 | 30.2 | 5.0 | 3.3 | 0.3 |
| p99 of the median 5 s, ms | 15 | 8.9 | 9.3 | 12 | 11 | 9.2 | 70 | 32 | 11 | 8.6 |
| p99 of the worst 5 s, ms | 111 | 21 | 11 | 40 | 261 | 102 | 401 | 3,408 | 194 | 89 |

The host took 1.3 cores in the first minute, and at most 0.3 in the others. The spells now end by themselves, and nothing fails. We do not know whether the slow moments come from the host's disk or from our own writes and discards.
All three nodes share that disk, so no majority can go around it.

## Wrong guesses

- That a leader's thread had to be mostly idle for a short tail. It has to have its core to itself.
- That a shared log and more leaders would be the gains, as they were for the floor.
- That RocksDB's `keyMayExist` would find a missing receipt sooner than `get`. Both take 0.4 to 0.5 µs.

## Not measured

Pinning on separate machines. Those that we had lost two of their eight cores to their hosts, so we took no figures from them.
