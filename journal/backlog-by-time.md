# A backlog by the time of its commits

## The problem

A backlog is kept by entity, so that a live update can pull its predecessors forward. For [the order of commits](commit-order.md), a leader read all of it to find its oldest 32nd, and again when that was used up.
Delivery stood still meanwhile: for 2.9 s after every 62,000 updates, in a backlog of 2.1 million. Beyond 13 million in a shard, the number of readings grew too.

## What was chosen

While a database needs the order, replay keeps a second table, whose key is the queue's time, the token and the entity (`TimeIndex`). The record that trims an entry already had all three.
The leader logs when the need begins and ends, so other databases write nothing. A backlog from before, such as an earlier version's, is entered 500 entries at a time, each piece by a record in the log.
A new leader knows from the log that the database is ordered, and reads on from the oldest entry.

The `Agenda` is now a window of a few thousand steps. Entries are read by their exact keys, and one more lookup shows that each is the front of its chain.
The old search from the beginning of a chain stepped over everything that its entity had had delivered. It remains for the case that the lookup fails.

## The options

These were ruled out by reasoning, and not built.

| option | why not |
| --- | --- |
| An index in the leader's memory | It grows with the backlog, and each new leader would read everything first |
| A file of the leader's own, sorted once | The same stop after each election, and the core has no disk |
| The values in the index too | Reading would be sequential, at about a tenth of the cost. But the backlog would take twice the disk, which its budget does not know |
| One deletion of a range behind the oldest entry | A parked chain would keep all later rows for as long as it is parked |
| An index for every database | A write and a deletion for each entry, on every replica, which most never read |

## Measured

One courier drains one shard's real store into a database that answers at once, and checks the order (`Drain` in the commit `99a9a287`). Values have 100 to 300 bytes, and keys are skewed as in `outage.json`.
These are single runs of 15 to 200 s, on four cores of a crowded machine, with the files in its page cache. So only large ratios count.

| entries in the shard | | a second | µs of processor for each | first update after |
| --- | --- | --- | --- | --- |
| 1 million | before | 12,600 | 110 | 1.5 s |
| 3 million | before | 14,700 | 97 | 4.3 s |
| 3 million | the index | 34,100 | 44 | 0.4 s |
| 3 million | and four workers for each read | 47,200 | 38 | 0.3 s |
| 3 million | and past the block cache | 59,200 | 33 | 0.3 s |
| 1 million | all of that | 64,600 | 27 | 0.2 s |
| 5 million | all of that | 47,400 | 41 | 0.3 s |
| 30 million | all of that | 38,800 | 49 | 0.6 s |
| 1 million | all of that, with the index yet to be built | 45,000, once begun | | 6.5 s |

The live heap was 14 to 37 MB in all of them. The backlog of 30 million drained at 25,000 a second for its first 80 s, and then at 50,000. Probably RocksDB was still compacting what had been written in five minutes.
Six shards have 5 million each of such a backlog, and read side by side. So this is not quite flat, but well beyond what a database takes.

## What remains

- Each entry costs one random read. Whether a disk keeps up once the backlog exceeds the page cache was not measured. A shard has four reads under way.
- Nothing goes in order while a shard builds its index. That took 6.5 s for a million entries, with a log that answers at once.
- When a parked chain is let go, the window begins again at the oldest entry. If another chain stays parked, that steps over all rows that were deleted since, until they are compacted.
- The index's rows, about 45 bytes each, do not count against the backlog's budget.
