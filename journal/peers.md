# The alternatives, each in its best form

A ratio against a badly set up peer is worth nothing. So `bench --peer` gives PostgreSQL, ZooKeeper and
etcd the same draws and clock as Fencepost, and settles doubts in their favour.
[docs/benchmark.md](../workloads/README.md) has the commands. The figures here chose the setups. They come
from a crowded machine, one run each, and are not the comparison.

The job is: lock, read the record, and save it with an outbox entry for each changed part, synced on two
of three servers. Uncontended, each peer does that in two round trips, straight to its leader.

## PostgreSQL

- `BEGIN; SELECT ... FOR UPDATE` is one round trip, and the write, the outbox's rows and `COMMIT` are the
  other, all prepared. A patch is one statement. `ANY 1` of two standbys is a majority of three, and the
  row stays locked until that one has synced.
- A record is **one row with a column for each of its six home databases**. A row for each part would add
  a heap write and an index lookup for each; one column for all would resend large parts that did not
  change. Neither was measured here. This layout logs 2.1 KB for an update of `peak-short.json`.
- A first write has no row to lock. It inserts, and runs again if another got there first: 16 in 90,229.
- Pages keep 30% free for updates that touch no index. Nothing is compressed, since parts are random. The
  outbox has no index and no vacuum. Shared buffers hold the data, up to 8 GiB.
- The log's segments are laid out beforehand, as on a server that has been recycling them. That is 6 GiB at
  most, or about three million updates, and no checkpoint comes before about 8 GiB.
- The pool hands out its most recently used connection, so few backends are busy at a low rate. With 512
  writers, and servers and load on four cores, 16 connections served 6,545 a second, 64 served 10,310 and
  256 served 9,752, at 274 us of server CPU an update with 64. A prototype on four machines did better with
  256 than with 128. Hence the two defaults, and `--peer-concurrency`.

## ZooKeeper

- The lock's queue is the ephemeral sequential children of the record's node. The create is pipelined with
  the read, and one multi writes the record and the outbox and deletes the lock's node, which is also the fence.
- The stock recipe lists the queue for every lock. Here the record carries its last writer's token, so a
  waiter whose predecessor saved knows that it is next. It lists only if that one left without saving.
- The record is one node, since a node for each part means more steps in each multi.
- Worker pools are off and commits are batched, which took a prototype from 5,860 to 10,114 a second in one
  noisy trial. ACL checks and digests are off, and no snapshot falls within a run. Reads skip `sync`.
- At 2,000 a second on four cores, p99 was 27.0 ms with G1 at a 10 ms goal and 19.8 ms with ZGC, though
  p99.9 was 39.5 and 67.5 ms. The rate search judges by p99, so it has ZGC. That is thin evidence, and the
  two were not compared at a high rate.

## etcd

- One transaction puts a leased lock key and reads; one guarded transaction writes and deletes the key. A
  tail key names the predecessor, where the stock recipe scans the queue for every lock.
- A waiter watches from now and then looks, since a watch from a past revision waits for a loop of 100 ms.
- `GOGC=400`, the map freelist, no compaction, and a lease that needs no renewal. Debian has only 3.4.
- The client is gRPC stubs for the few calls used. jetcd would bring Vert.x and its own versions of gRPC
  and Netty onto the class path.

## What is still not equal

In the peers' favour: none delivers its outbox, or deletes from it. Runs are too short for checkpoints,
snapshots or compaction. The 600 clients are a few shared connections, or one pool, with a gate that keeps
a flood off the servers. Nothing times out once it is through that gate.

Against them: a convoy's waiters fill the gate and delay other streams, as they would fill a real pool.
The outbox grows all run long, in ZooKeeper's case on its heap. The load comes from one process.

## What went wrong

- **A standby sometimes failed to start** when both copied the primary at once: "terminating connection due
  to administrator command". It looks as if one copy's checkpoint recycles the segment that the other has
  begun in. That happened to 2 of 14 pairs of plain `pg_basebackup`, and to none of 14 with `wal_keep_size` set.
- **ZooKeeper held no rate at all** in a small search, with a p99 of 177 ms even at 813 a second. Its heap
  had been sized by the file's rate, at 256 MB, and the search wrote 103,000 updates into it. A search now
  sizes the servers for what a peer can reach.

## The module

`peers` depends on the harness, which finds it through `ServiceLoader`. The launcher builds it on first use
and adds it only for `bench --peer` and `peer`, so an ordinary build fetches and compiles none of it.
