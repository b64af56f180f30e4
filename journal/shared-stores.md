# Hundreds of stores on one node

## The problem

[Our own replicated log](own-raft.md) lets a node hold 24 to 384 replicas. But each store had two threads, two timers, buffers of 8 MiB, and 4,096 tables in its index.
Its RocksDB could fill hundreds of MiB, and both could make the shard's thread wait, which now serves many shards.

## What was built

- **`Stores` owns the threads and the budgets.** Each store's writing and cleaning are tasks that take turns on two fixed pools.
- **Rows go straight to their file,** through a small buffer of the thread. All stores keep one pace, and write over each other's retired files.
- **The node flushes whichever store holds most,** of records' memtables and of RocksDB's alike. RocksDB begins no flush and no stall by itself. A store says when it has no room, and replay pauses between two entries.
- **A store sets a timer only while it sheds or prunes,** and the node only while it has spare files.

These are 384 empty stores, in one run of [`spikes/StoreBench.java`](spikes/StoreBench.java) each (`384 10 255 1 0 1024`), on tmpfs. They were opened and then loaded from snapshots. Counts and sizes are beyond those of the bare process.

| | threads | open files | heap, MiB | outside it, MiB | disk, MiB | opening, s | the idle process's CPU, ms a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before (`46392a70`) | 770 | 2,688 | 424 | 1,986 | 1,557 | 4.7 | 98 |
| now (`3fc19ce0`) | 5 | 2,688 | 4 | 241 | 22 | 1.5 | 21 |

The 384 then took 40,000 updates a second in 47 MiB of heap, with about ten threads beyond the bare process's. An update cost the shard's thread 2.3 µs, against 1.1 with three stores.

Each store still has a RocksDB of its own, which keeps seven files open. Each file of records is open too. We did not find out what the remaining idle CPU is.

## Options that lost

None of these was measured.

- **RocksDB's `WriteBufferManager`.** It flushes the database that is being written, so quiet ones would keep the memory.
- **RocksDB's paced deletion.** Its thread would delete files in a folder while a load or a move empties that folder. So RocksDB's writes are paced, and its deletions are not.
- **A split that does not wait for its flush.** It was written, and passed its test, but needed rules for every other flush meanwhile. A shard leaves its loop to replay a split anyway.
- **One RocksDB for the node.** A snapshot could no longer be links to one shard's files, which earlier versions expect.
