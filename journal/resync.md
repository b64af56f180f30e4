# Verify and resync

A queue forgets an update once its database has confirmed it. So a database that is restored from an old backup cannot be
given its lost updates again, and the only remedy was to bridge each gap by hand. What the coordinator does keep is each
entity's latest part with its token, also for a deleted part. That is enough to restore state, though not the steps.

## Behind, or only lagging?

Under traffic, a database's token is below the part's for thousands of healthy entities. Writing the latest part to all of those would
skip updates that are on their way, and a database that appends a charge for each would lose charges. So the two must be told
apart exactly. A grace period cannot do it, since a paused or parked queue lags without limit.

The queue knows. Its oldest entry for an entity names, as `previous`, the last token that the database confirmed; with no entry, that is the
part's own token. A database below that has lost something. It holds only if things are read in the order in which an update passes them:

1. The records, on a fetcher.
2. The line, whose references the shard's thread copies. That is all its work for a page.
3. The backlog, on a fetcher, and only if there is one.
4. The database.
5. Once a majority has confirmed the leader, the records again, for whatever seemed ahead or different.

Without the fifth step, an entity that is updated during the page looks ahead, and an update that is given up meanwhile looks like a
bypassing writer's. The confirmation is asked even if nothing seemed wrong, since a deposed leader does not know of the newest entities.
A page fails if the reign ends while records are read, because a split takes records away under the reader.

`ComparerTest` runs real shards on a seeded clock, with splits, backlogs, and leaders that are deposed without knowing it. It passed at once, so
each step was taken out in turn. Of its 60 runs, 20 failed without the line, 20 without the backlog, 20 without the second look, and 14 without the confirmation.
The first of those stays as the mutant `resync-skips-lagging-steps`. With nothing taken out, 500 seeds passed.

One blind spot is left. An update that was confirmed in the last tenth of a second is still in the queue, so if the database loses it within
that time, it passes for lagging. No restore is that quick, and the verify that ends a resync looks again.

## No state in a shard

| option | why, or why not |
| --- | --- |
| Queue every part again, through the log | It copies 9 million values to three nodes and fills the backlog's budget, to repair what may be a few rows. Not built |
| A job in each shard, with its place in the log | It would outlive the command, but needs rules for splits, for two jobs, and for cancelling. Not built |
| **Pages that the command asks for** | Its place is a key hash, which means the same under any leader and after any split. A `RESTORE` carries a committed part under its own token, so a repeated, concurrent or deposed one can only be stale |

The price is that an interrupted resync starts again from the beginning. It then only reads what it had already repaired.

## Paging through records that are not sorted

Records are [rows in appended files](state-layout.md), and their index is sliced by key hash for [splits](splits.md). A scan takes one slice's
fingerprints, sorts them, and reads a record at a time. A page ends at 1,000 records or 4 MiB.

Anyone can make keys share a CRC, so the hash alone is no cursor: a page would have to take all such keys, whatever their size. The
rest of a fingerprint is salted anew in each process, and means nothing to the next leader. So ties go by the key itself.

Rows that the coordinator does not know are found the other way round. The database lists its keys as for an import, and their shards are asked.

## Measured

Two million entities with two parts of about 190 bytes, three nodes, PostgreSQL and a stand-in, under 5,000 updates a second of which a tenth were
deletions. All ran on one 32-core machine that was busy with other work (load average 30). One run each, in entities a second:

| | restoring | comparing | unknown rows | whole command |
| --- | --- | --- | --- | --- |
| `verify`, stand-in | | 205,000 | 347,000 | 17 s |
| `verify`, PostgreSQL | | 246,000 | 365,000 | 16 s |
| `resync`, PostgreSQL after `TRUNCATE` | 90,000 | 282,000 | 455,000 | 35 s |

No update failed, and none of the three found anything but a few hundred lagging entities. At that pace 9 million would take under three minutes, but that
was not run, and the records were all in the page cache. What a sweep costs the latency of updates was not measured; `--rate` is there for that.

Under the same traffic, the table was then replaced by an older copy of half its rows. One resync was killed after 4 s, and two more were run at once
while a shard split and a leader was frozen for 6 s. Both ended with exit code 0 and cleared the alarm. A separate program then read all two million rows, 74,196 of them
deleted, and found each with the coordinator's token and value. Each restored at only 37,000 a second, with the machine's load average reaching 110.
