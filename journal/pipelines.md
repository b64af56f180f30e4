# Pipelines to real tables

## The problem

A mapped table took two round trips for each update of a chain, and MariaDB several more for each list of rows. With the database 1 ms away, one entity got 200 to 330 updates a second.
[The digests](cost-of-the-repairs.md) had also doubled the lag of the ready-made table.

## What the digests cost

A program drove `Target` directly, with 200,000 rows and batches of 833 updates, on four cores of a busy machine. The times are PostgreSQL's own, for one batch.

| pass over the rows, ms | `37e73a2e` | with digests, `46392a70` |
| --- | --- | --- |
| lock | 6.9 | 6.9 |
| write | 7.1 | 7.9 |
| read back; with digests also read before, both with a hash | 5.0 | 13.6 |
| read `_applied` | | 7.0 |
| write `_applied` | | 7.2 |
| statements, round trips | 24, 10 | 30, 14 |
| the server's time for a row, µs | 27 | 58 |

So the table beside cost 14 ms, and the read before with the two hashes 9. Most of a pass is finding rows through the index: reading 800 took 3.9 ms by key and 0.8 by `ctid`, and updating them 5.4 and 3.1. A hash added 1.0.

## What was chosen

**A transaction queues its statements,** and sends them when someone needs an answer. Each round of a chain still has its own write and its own read-back, which are judged in order as they arrive.
A failure stays with the transaction until it is rolled back, since the code that happened to send the queue may swallow it.

**Fewer passes.** The lock brings the hash, or a mapped row's values. On PostgreSQL, Fencepost's own rows are found by key once and then by `ctid`. A separate fence is written once for each entity, and a mapped table's together with its note.

**Values are fetched by bytes.** PostgreSQL gives each row's size, and the values of the small ones, in one query.

Both drivers are used beneath JDBC, which has no batch of different statements with results. Both send everything before they read, so `DuplexSocket` sends from another thread.
PostgreSQL's driver would still wait after every 256 statements, and only a private field turns that off. An upgrade that renames it fails at the first connection.

These were dropped by argument, and have no figures:

| way | why not |
| --- | --- |
| `RETURNING` as the read-back | It misses what a trigger does afterwards |
| A loop in a `DO` block | It cannot bind a department's own statement, and triggers would see one statement |
| A write and the read before it in one `WITH` | Tables with rules refuse it |
| MariaDB's queries of several statements, which stop at an error | Values would go into the text |
| The digest in the ready-made table's own row | It changes a table that departments read and have triggers on |

## What it gains

The same program, with 1 ms of round trip, before and after. Each figure is one run, not in turn, while other work shared the machine. So trust the counts, and the rates only roughly.
In catch-up the four cores were the limit. The changes were not timed apart.

| | round trips: live, catch-up, a chain of 200 | after | one entity, a second | catch-up, thousands a second | the server's µs for a live row |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, ready-made | 14, 14, 14 | 9 | 5,100, then 5,600 | 113, then 105 | 58, then 47 |
| PostgreSQL, mapped | 25, 79, 469 | 9 | 200, then 7,200 | 40, then 87 | 67, then 46 |
| PostgreSQL, statement | 12, 16, 9 | 6 | 6,400, then 10,600 | 105, then 111 | 27, then 27 |
| MariaDB, ready-made | 46, 127, 16 | 9 | 6,200, then 8,900 | 79, then 95 | 53, then 46 |
| MariaDB, mapped | 75, 342, 397 | 9 | 330, then 5,400 | 24, then 45 | 120, then 81 |
| MariaDB, statement | 36, 130, 19 | 9 | 5,100, then 8,500 | 57, then 102 | 33, then 32 |

A further round trip was saved after that. `RoundTripsTest` counts 5 to 9 for plain updates, and up to 15 with new rows, deletions, events and a `TIMESTAMP`. The mark's transaction comes on top.

`./fencepost bench workloads/peak-postgres.json --heap 4g` ran three times in turn, on 32 cores (AMD EPYC) that ran nothing else. Every verdict was clean. The later commit has other work too, such as gathering a node's batches.

| | PostgreSQL's lag p99, ms | its p50 | callers' p99 |
| --- | --- | --- | --- |
| `37e73a2e`, without marks and digests | 161, 137, 136 | 88, 81, 81 | 15.9, 11.1, 11.8 |
| `7a14cc69` | 254, 173, 185 | 117, 107, 108 | 17.7, 12.0, 11.4 |

So the lag is 1.35 times the old one, where it had been 2 to 3.5 times. It is not won back whole. Reading and writing `_applied` remains.

## What went wrong

- MariaDB's driver throws an error only after it has read the later answers. The read-back behind a refused write was judged first, and hid the reason. An error is now noted in its turn.
- PostgreSQL worked through the whole pipeline of a call that had been given up, and kept its place. Such a session is now ended, unless it is committing.

## What still takes more round trips

- A column of a domain, array or composite type takes a few, once in each transaction. So does each type of event on MariaDB.
- A field in an outdated spelling is compared with its row first. In the order of commits, that can take one for each round.
- A department's `read` statement, repeats after a failover, and rows that differ from their digests are read as before.
- The order in which a courier fills its batches is unchanged. `ce3d5b4c` keeps four full ones in flight: see [N934](bugs/N934-second-update-waits-for-the-backlog.md).
