# The job, and the number to beat

## The problem

Halvard's hospital keeps each patient in up to 28 department databases. Application servers take a
lock, change the patient in several of them, and let go. When the lock ends before the write has
landed, the next writer starts from an old record and an update disappears.

Before building anything we fixed one job to measure, and checked whether an existing system
already does it fast enough.

## The decision

**The job** is one acknowledged patient update: lock the entity, get its token and latest record,
change it, and commit it for several databases. It counts only if it then reaches each of them
exactly once and in order.

**The number** is the wait of the slowest 1% at the peak (`workloads/peak.json`), timed from when
an update was *due*. Timing from when it was sent would hide a stall, since a stalled client sends
nothing. Once that wait is too short to notice, the number becomes the highest rate that holds
p99 ≤ 20 ms and database lag p99 ≤ 250 ms.

**The target** is 600 application servers, 40,000 updates/s, 9 million entities and 28 databases on
three nodes of 8 cores, and ten times that on at most 24 nodes.

## What a user would pick instead

We built the job on each likely choice: lock, read 1 KB, and commit it with three outbox entries on
a synced majority of three. None of them delivered its outbox to a database, which favours them.
Each cell is the best run, with the worst in brackets.

| | highest tested rate with p99 ≤ 20 ms | saturation | 5,000 writers on one entity | their p99 wait | CPU for an update |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 15, one 32-core machine | 20,000/s (under 10,000) | 24,400/s (16,900) | 402/s (271) | 16 s (21) | 470–570 µs |
| PostgreSQL 15, 8-core machines 1 ms apart | 15,000/s (under 10,000) | 22,100/s (12,100) | 350/s (283) | 17 s (19) | |
| ZooKeeper 3.9, one machine | 4,000/s | 15,400/s (13,500) | 536/s (478) | 11 s | 590–690 µs |
| etcd 3.4, one machine | none: 21 ms at 1,000/s | 3,750/s (3,580) | 189/s (174) | 21 s (27) | 3,200–3,900 µs |

An earlier series gave the three servers and the load 8 cores of a busy machine. It added Redis,
and a control with the data in memory:

| updates/s at saturation | PostgreSQL | ZooKeeper | etcd | Redis 7.0 |
| --- | --- | --- | --- | --- |
| on disk, three rounds | 9,992–16,439 | 9,641–11,909 | 2,117–2,587 | 4,973–8,891 |
| on tmpfs, one run | 16,670 | 11,546 | 2,600 | 12,809 |

Redis is not a like-for-like peer: its lock is freed before replication, and a failover can lose
acknowledged writes. In all 18 runs of that series (7,040,054 updates), the counters and outboxes
matched what was acknowledged. No faults were injected.

## What we took from it

- **None reaches 40,000/s.** PostgreSQL is the one to beat.
- **The disk is not what stops them.** For the first three, tmpfs did no better than the best round
  on disk. So CPU for each update is the thing to save, and batching is the way.
- **A hot entity is a problem of its own.** One holder for each round trip and sync gives a few
  hundred updates a second, however fair the queue. The cure has to be many updates in one tenure
  of the lock.
- **Speed is not the only gap.** We compared ten systems on paper: Seata, DTM, ScalarDB, Restate,
  Temporal, etcd, Hazelcast, Kafka with Debezium, Oxia and TigerBeetle. We found none that combines
  a lock bound to the commit, linearizable reads, and ordered, exactly-once delivery past a
  database that is down. Restate is closest in design, and Kafka with Debezium in practice.

## Wrong guess

We thought that several benchmarks could share a machine if each was pinned to its own cores. Their
tails were useless: a lower rate would miss the bound where a higher one met it. The deciding runs
were repeated alone.

## Limits of the evidence

Runs lasted 5 to 20 s on virtual machines whose speed varies twofold, so trust ratios more than
times. Each peer got a few short tuning trials. etcd is Debian's 3.4, not the newest.

The code and raw output are in commit `f5bc3f7`, under `journal/spikes/peers`.
