# A shard without a leader no longer holds the log back

**The problem.** All of a node's replicas share one log, whose files are freed from the oldest on. A file is free once snapshots have voided all its entries, and a snapshot covers only what is committed. A replica that has no leader, waits for its guard or stands aside learns of no commit. Its few entries then kept every later file, while the other shards filled the disk.

## Options

This was found by reading, and nothing here was timed.

| option | why, or why not |
| --- | --- |
| Free files in the middle of the log | Recovery tells damage from a torn tail by the unbroken numbers of the batches, and would have to trust a list of gaps instead. One entry would still keep 64 MiB |
| Write all of the shard's entries again, in one batch | It needs no new kind of record. But after a restart a replica knows no commit beyond its snapshot, so that batch can be twice `snapshot_bytes`, and every shard would wait for its sync |
| **Copy them forward in steps, as records that replace nothing** | Chosen. A step is 512 KiB, and rides on the next batch |

An ordinary entry cuts off those behind it, so a copy is marked in its batch's table. The writer drops a copy whose original was replaced after it had been read. At a start, copies whose originals are gone are joined to the rest once all files have been read.

Entries are carried only while the log is over its budget, after the group has been asked for a snapshot for two seconds, and while at most half of the log is needed. Without that last rule, a log that is simply full would be written round and round. A leader that keeps its log for a follower's copy gains in the same way.

`NodeLogTest` carries entries at random in its thousands of crashes and damaged disks.
