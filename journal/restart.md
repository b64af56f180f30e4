# What a restart waits for

## The problem

After a power cut at the peak, the shards served [12 to 14 s](spare-time.md#a-start-after-a-power-cut) after the power's return, against a target of 6. Nodes of one core [served nothing for 54 s](stress-ruler.md#what-the-first-runs-showed).
A slow start also lengthens every single node's absence, and so all that it must catch up.

## Where the time went

Three nodes shared two crowded cores, with 700 clients, and were killed for 3 s. We counted connections in the kernel, and took a profile of each node's first 20 s.

- **The storm of dials was the node's own doing.** It listened seconds before its shards were open, and said goodbye to whoever asked for the map. So every client dialled again every second or two. We had blamed the clients' patience.
- **The backlog hit leaders that still replayed.** A client believed the first claim that it heard, and sent all its waiting calls. The node refused each one, on the thread that should have replayed. The nodes read up to 21,000 requests a second while no shard served.
- **Classes were a third of the processor time:** of 13.5 s, loading took 3.4, verifying and linking 0.75, and linking lambdas 0.65. Most of it was on the one thread that everything else waits for.
- **Replay was bounded in bytes,** which is 11 s of the peak, but over a minute of a slow node's traffic.
- **Two threads loaded all snapshots, and two replayed all shards.**
- **The replica that should lead often cannot,** since its log is a little shorter after a cut. The others stood aside for 1.2 to 2.4 s all the same.

## What each change gained

Each cell is one run.

| change | where | before | after |
| --- | --- | --- | --- |
| A starting node keeps the connection, answers pings, and sends the map once it has one | two crowded cores: connections accepted, where 2,100 are needed | about 18,000 | 2,100 |
| After 2 s without a leader, calls leave only once a probe is served, and a client's shards share one probe a second | the same: most requests a second while no shard served | 21,100, at 6,000 updates a second | 2,300, at 2,800 |
| An archive of the classes (`fencepost prepare`) | one node with 500,000 entities on four cores: seconds until its shards are open | 6.7 | 3.6 |
| That archive, six threads to load, and RocksDB unpacked while the log is read | the peak on 32 cores: the same | 7.0 to 7.6, with its data in memory | 4.4 to 5.0, on the disk |

A snapshot now also comes after 10 s, if a sixteenth of `snapshot_bytes` has been written. Shards replay on up to six threads, and a replica stops standing aside when the one before it asks with a shorter log. These three were not measured one by one.

## The archive

| option | why not |
| --- | --- |
| Ship it in the release | It fits only the very JVM that made it |
| Make it in every build | It takes 10 to 20 s, and most builds start no node twice |
| A running node dumps it, with `VM.cds` | That pauses a node that serves, and starts a child that can outlive it |
| A list of classes, loaded on many threads | It gains nothing on a small machine, and the list goes stale |
| `AutoCreateSharedArchive` | It needs Java 19, and a node that exits in order |

These were weighed by reasoning. The command runs one throwaway node through its founding, an update and a restart, and the JVM archives what it has loaded. A real start then loads 95% of its 11,500 classes from the archive.

## The queue afterwards

With 15.6 s dark, 620,000 calls waited, and the nodes served them at 60,000 a second beside 40,000 new ones. All could have been served in time, but 232,000 failed as `BUSY`.
A client drops a call that it has held for longer than that has left, which ends a lasting overload soon. After an outage it only throws away a queue that would end by itself.

We simulated a hundred clients' throttles against one node, at a sixth of that node's rates. The table gives failed calls, and the second until which some call took over 1 s.

| rule | after 15.5 s dark | after 11 s dark | a surge of four times the capacity for 20 s |
| --- | --- | --- | --- |
| as it was | 17,900; 24 | 7,200; 23 | 183,000; 43 |
| clients with older calls earn more for each success | 18,700; 23 | 8,300; 23 | 184,000; 42 |
| time earns more for a longer line | 18,100; 24 | 6,900; 24 | 186,000; 43 |
| drop early only from a line that grows | 17,700; 24 | 7,800; 23 | 184,000; 42 |
| **drop only in the last 2 s** | **5,800; 35** | **600; 31** | 160,000; 64 |

**We had guessed that unfair shares were the cause,** and that either way of evening them out would help. Neither did. The last rule helps, but would make a surge last 21 s longer, so it holds only for 30 s after an outage.
At the peak, with 15.8 s dark, failures then fell from 232,000 to 27,000, in one run each. The price is that the queue lasts longer.

## At the peak

These are single runs on a virtual machine of 32 cores, with 1,000,000 entities (1,500,000 for the first backup), warm-ups of 15 to 20 s and shortened times. Those in memory had none of the changes to the start but the first two and the snapshots' beat.
Those on the disk are of `537c236c`, which also [writes less](one-copy.md) and begins a backup slowly. So the columns do not show what any one change gains.

| workload | all data in memory | on the disk |
| --- | --- | --- |
| `power-cut` | The last shard served after 10.3 s, and 232,000 failed | The shards were open after 4.3 s. The first served after 6.1 s and the last after 10.3, and 6,084 failed |
| `node-loss` | not run | Nothing failed, and no shard stood still for over 182 ms. p99 was 7 ms before, 12 to 19 on two nodes, and 26 to 86 during the return |
| `peak-backup` | 2.3 GiB took 9 s. p99 was 4 to 5 ms before, and 19, 9 and 8 in the next windows of 4 s | 1.6 GiB took 18 s, and nothing failed. The host took up to a core, and p99 was 54 to 148 ms before and 15 to 289 afterwards |
| `mixed-outage` | 988 failed, and p99 reached 11 s. A node was restarted while another was still cold, so the third led four shards beside the database's catch-up | not run |

**The 6 s are missed, and the last shard serves no sooner than before.** Opening gained nearly 3 s, and what follows it lost as much in both runs on the disk.
In both, one node won four or all six of the elections. We guess that the callers of its first shards then starve the replay of its others, and that its log was the longest. That was not shown.
Of the 4.3 s, reading the log takes about 1.7 on one thread, and loading the snapshots 1.2.

The returning node had not taken its shards back 24 s after it opened, and then called its disk slow. So that run does not cover the hand-back.
The other workloads of faults were not run at the peak, and the `stress-` workloads not on cores of their own.

## Who wins the first elections

A guard elects only the longest log, and after a power cut one node often has that for most shards. A replica below its floor asks for no vote, so the others never saw that its log was shorter, and stood aside for the whole 1.2 to 2.4 s.
They now read that from its answer to their guards. The winner then passes the lead to that replica before it has replayed anything, which took 0.1 s. Each node so begins with its own shards.

A replica that is behind also got only 128 KiB of each turn of its loop, and replayed on that loop, between the callers of the shards that already served. It now gets 1 MiB, replays on another thread, and reads ahead.
**We had guessed that this bounded the replay, and it does not on a quiet loop:** 4,500 to 5,000 entries a second before, and the same after. In one run, replay itself took 2.1 to 2.5 s of the 2.8 to 3.7 s, in code that is not yet compiled. What the change gains on a busy loop was not measured.

These are single runs at the peak, with 1,000,000 entities. Times are seconds after the nodes' code began to run, which is about a second after the power's return.

| | cores stolen | log read | open | elected | serving | failed |
| --- | --- | --- | --- | --- | --- | --- |
| before; one node led at least three shards, and only those were recorded | under 0.2 | | | 3.4 to 5.2 | 3.9 to 6.4 | not recorded |
| after; three shards were recorded | under 0.1 | 1.6 | 3.2 | 4.0 to 4.2 | 4.8 to 7.0 | not recorded |
| after; each node led its own two | 1.33 | 1.6 | 3.2 to 3.5 | 4.1 to 4.4 | 5.1 to 7.9 | 25,368 |

**The 6 s are still missed, and updates still fail.** In the last run the last shard served 9.0 s after the power's return. The time follows the age of a shard's snapshot, and the failed calls had been held back by their clients until their time was up.
What is left to try is a snapshot every 5 s, or a stored commit index, so that replay need not wait for the election.

## Other loops in the Java client

These are tested on scripted nodes, and were not measured under load.

- A call that was refused again went to the end of the line, and so passed for the newest when the newest go first. That starved the true newcomers after a surge. It now keeps its place.
- Even so, the simulated clients were level only 20 to 22 s after a surge of 24 s, since the old calls keep the node full until they are dropped. A run of `stress-curve.json` on crowded cores missed that limit too.
  Once a line has lost a call, the others now give up after a third of their time instead of half. The simulation is then level after 13 to 14 s, and fails 3% more. Keeping the newest first when a line runs empty changed nothing.
- Commits that got `BUSY` were each repeated three times a second. They now share a budget for each node, apart from new work.
- A commit that is fenced while the client's own loop is 200 ms late takes back what its grant had earned. So a starved client takes fewer grants, instead of running its functions again without end.
