# The stand-in store

## The problem

Demos, fault tests and the benchmark need 28 databases. They must be real enough to prove
something: each a process of its own, with a socket and real syncs, that can be killed and then
asked what it holds. And they must be cheap, because they often share one disk with the nodes, whose
syncs decide the p99.

The busiest takes 25,000 writes/s over 9 million entities, and needs 125,000/s or more to catch up.
The other 27 take about 3,500/s each.

## Which engine

Conditional writes of 200 bytes on 5 million entities, 2,000 random keys for each sync:

| | rows/s | CPU µs a row | bytes written a row |
| --- | --- | --- | --- |
| SQLite | 20,800 | 36 | 7,870 |
| SQLite, 1 KB pages, batch sorted | 37,500 | 22 | 1,880 |
| RocksDB, one writer | 60,600 | 19 | 960 |
| RocksDB, two writers on disjoint entities, batch sorted | 186,000 | 13 | 1,090 |
| PostgreSQL, four connections | 218,000 | 15 | 910 |

**We guessed that SQLite would do.** It writes a 4 KB page twice for each random row, and falls
short even of the live rate. PostgreSQL is fast enough, but the demo must run with nothing
installed. So it is RocksDB: 28 such processes held 120,000/s on four cores, writing 146 MB/s. The
code and raw output are in commit `f5bc3f7`, under `journal/spikes/parts`.

## How it stays atomic and durable

A deposed leader and its successor may offer the same entity at once. The trap is to answer *stale*
from a write that another batch has made but not yet synced. The courier would then drop its entry,
and a power cut would lose the write.

So batches are judged by one thread, in groups, and answered strictly in turn, each group after its
own sync. Rows, history and the count of applied writes go into one atomic RocksDB batch. Writers
partitioned by entity, as in the experiment, would have needed a shared order for the history.

Two checks with `strace` on a running store:

- With `-e inject=fdatasync:delay_exit=2000000`, two callers offered the same write. There was one
  sync, and *stale* waited for it just as *applied* did.
- With `-e inject=fdatasync:error=EIO`, the caller got no answer, and the process exited with 1.

## Catching up

Six batches of 2,000 in flight, random keys among 9 million entities, 200 random bytes each, brief
history, over loopback on a shared 32-core machine. One run of 20–25 s each.

| each step added to the last | writes/s, full JIT | writes/s, quick JIT only |
| --- | --- | --- |
| one thread judges and syncs; a large group's reads are spread over the cores | 155,000 | 105,000, with a 16 MB young generation |
| rows inserted in key order; a 64 MB young generation | 148,000 | 136,000 |
| **the next group is judged while the last one syncs** | 211,000 | **183,000** |
| the same, confined to two cores | | 82,000 |

Sorting showed only while loading new entities (204,000 to 269,000/s with the full JIT). The small
young generation was a false economy: the collector used 17 s of CPU in that run, against 2 s in the
run with the default size.

## Being a good neighbour

A quiet store, at 3,500 writes/s in 60 batches a second:

| | cores, first 25 s | cores, next 40 s | resident memory |
| --- | --- | --- | --- |
| the JVM's defaults, serial collector | 0.34 | 0.18 | 257 MB |
| optimising compiler put off by high thresholds, 16 MB young generation | 0.24 | 0.13 | 151 MB |
| quick JIT only, 16 MB young generation | 0.19 | 0.12 | 138 MB |
| the same, in 20 batches a second | 0.13 | 0.07 | 139 MB |
| **as shipped:** quick JIT only, 64 MB young generation | 0.17 | 0.11 | 172 MB |

We expected the writes to be the cost. It is the batches, at over a millisecond of CPU each, and the
optimising compiler. Stores therefore run with `-XX:TieredStopAtLevel=1`, which costs 13% of the
catch-up rate and saves about two cores over 27 stores.

RocksDB's settings (`Tuning`) were chosen by reasoning, and measured only together:

| setting | why |
| --- | --- |
| recycled log files | Overwriting a file changes no metadata, so its sync needs no commit of the file system's journal. It takes effect after the first two flushes |
| universal compaction, on low-priority threads | Rewrites less than levelled compaction does |
| background writes limited to six times the incoming rate, and handed to the disk by the MiB | A node's sync should never queue behind a whole flush |
| memtables of a random 8–12 MiB, doubled under load up to 64 MiB | Quiet stores stay small and do not all flush at once, and the busy one needs no setting of its own |
| history in its own column family, one rising key for each group | Such files are moved between levels, not rewritten |
| no block cache, no compression | The page cache holds the files already, and the benchmark's values do not compress |

| as shipped, brief history | writes/s | cores | bytes written a write | batch p50 / p99, ms | resident memory |
| --- | --- | --- | --- | --- | --- |
| quiet | 3,500 | 0.11 | 590 | 2.6 / 12 | 172 MB |
| busiest, live | 25,000 | 0.53 | 510 | 9.5 / 24 | 333 MB |
| busiest, catching up | 183,000 | 3.2 | 1,120 | 62 / 125 | 342 MB |

Bytes are those passed to write calls. The live figure is a low one: in other runs, a window that
caught a large compaction gave up to 2,100. Reading back 13.5 million history entries took 4.5 s, and
scanning 9 million entities 10 s, with the full JIT.

## Fewer bytes

On one machine the stand-ins were a third of the disk and of its writes. A driver gave one quiet store and the busiest their share of all of `peak.json`, in real time, on tmpfs
([its commit](fixed-slack.md#the-contenders)). One run each. The last columns are 27 quiet stores and the busiest, and the disk is their mean over the last three minutes.

| | quiet, MB/s | busiest, MB/s | all, MB/s | all, GB | all, cores |
| --- | --- | --- | --- | --- | --- |
| as above: ten files start a compaction, nothing is compressed | 4.1 | 31 | 141 | 21 | 3.5 |
| twenty files | 3.3 | | | | |
| ten files; the oldest rows and the history in Zstandard | 3.8 | | | | |
| **twenty files; the oldest rows and the history in Zstandard** | 2.8 | 23 | **99** | **16** | 4.1 |
| twenty files; everything in Zstandard | 2.8 | 22 | 97 | 16 | 4.7 |

We had held that the benchmark's values do not compress. They are letters of six bits in JSON, and keys and history compress well. Syncs are as they were. The same driver, unpaced, took 6% longer over ten million writes.

## Two small things

- gRPC backs off for up to two minutes from a server that is down. The client resets that every
  100 ms. After three outages of 8 s, its first answer came 15–85 ms after the store's return.
- RocksDB unpacks its native library into the temp folder, and leaks that copy at each SIGKILL.
  `RocksLibrary` unlinks it as soon as it is loaded.

## Limits of the evidence

Each row is a single run on a machine that others were using. We did not measure what each setting
does to a neighbour's syncs. The crash test uses SIGKILL, which leaves the page cache intact.

## Sharing a process

At the peak the stand-ins took about 100 µs for each update, which is a third of the nodes' own time. A profile of four stores at the peak's rate for each gave 46% to Java code from the quick compiler, 30% to RocksDB and 15% to the kernel.
One quiet store never earns the optimizing compiler's work back, but many in one process do. So a benchmark now runs all stand-ins that no fault names in one process. A store also no longer searches its rows each time that it is asked for its stamp.

The figures are cores for all 28 stores, in the two runs of [the full job](where-the-time-goes.md), where three processes shared them. The machines differed, and the busiest store got more batches in the second.

| threads | a process each | shared |
| --- | --- | --- |
| network | 1.07 | 0.51 |
| judging, with its reads | 2.04 | 1.88 |
| writing and syncing | 1.55 | 1.33 |
| reads and stamps | 0.21 | 0.06 |
| flushes and compactions | 1.12 | 1.16 |

**We had hoped for half, and got a sixth.** With 9 million entities, RocksDB's look-ups and compactions are most of the cost, and no compiler helps those. The next step would be tokens in memory beside a plain log, which is a new format.
The load generator was left as it is. Its 90 µs are nearly all the Java client's own, 40% of them in the kernel, for three wake-ups and two exchanges.
