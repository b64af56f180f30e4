# Receipts that expire without a clock and without a scan

## The problem

A write whose answer was lost is sent again, and must get the first answer. At 40,000 updates a second,
ten minutes of receipts are 24 million rows, and as many must go again. A write older than the oldest
receipt must be answered *unknown*, never *refused* and never run twice, and no promise may depend on a
wall clock.

## Options

These were reasoned through, not measured.

| option | why not |
| --- | --- |
| Keep the last few receipts in the entity's record | A hot entity has 60,000 in ten minutes, and millions in a convoy |
| A session for each client, with a highest sequence number | HTTP callers have no session, and expiring a session raises the same question again |
| A row for each receipt, and a second index by time | Two writes for each update, and a deletion later for each |
| A compaction filter that drops old rows | Replicas would forget at different moments, and replay must be the same on all |
| **Begin each key with a number that grows with time** | Chosen |

## What was built

A commit's identity is its token, which already grows with time. A patch from a library carries `born_ms`,
the sender's estimate of the shard's log time. A caller's own idempotency key is filed under the period
(24 hours) in which it was used, and looked up in this period and the last. The leader logs a *horizon*
now and then, and replay does three range deletions.

A wrong `born_ms` cannot give a wrong answer. The receipt is filed under that number and goes only when
the horizon passes it, and from then on every copy is refused as too old. A client that has never heard
the log's time sends 0, is told `TOO_OLD` with the time, and since that was the only copy takes a new
identity.

A grant that still stands cannot have a receipt, because one token allows one commit. So the usual commit
looks nothing up.

## Many to a row

Putting each commit's receipt into RocksDB was 14% of the shard threads' time at the peak. Now 128 gather in memory, as part of
the shard's image, and are then filed in token order as one row, or as several if their tokens lie more than 512 apart. A row's key
is its highest token, so the same range deletion takes it, and a look-up scans at most 512 tokens' worth of keys. An entry that
writes nothing to RocksDB no longer marks its index there either.

In [the replay driver](record-changes.md) this saved only 0.5 µs of 10.3. Its tokens arrive in perfect order, with ten to an entry,
which is RocksDB's best case. We did not measure it alone on a cluster. Patches still have a row each, since every patch looks for its own.

A row can outlast the horizon for the sake of its newest receipt. At first a commit below the horizon was then answered from it,
which was true, but made the answer depend on its neighbours. `ReceiptsTest` objected, and now the horizon alone decides.

## A wrong guess

That a patch's receipt should always hold its answer. The answer holds the changed parts, so a convoy of
30,000 patches a second would write its 700 bytes twice and keep them for ten minutes. The library asks for
the parts only when the caller does. HTTP always asks, because its interface promises them.
