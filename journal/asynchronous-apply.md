# Acknowledge at the log, and apply to the databases afterwards

## The problem

An update names several of 28 databases, and any of them may be slow or down. Each must still get
it exactly once and in order. The outage to plan for is 20 minutes of the busiest database: 30
million updates.

## Options

| option | as in | why not |
| --- | --- | --- |
| Commit in all the databases before answering | Seata, ScalarDB | One database that is down stops every update that names it |
| An outbox and a change stream | Debezium with Kafka Connect | Delivers at least once. A replayed upsert [has reverted a row](https://github.com/confluentinc/kafka-connect-jdbc/issues/874) |
| Retried messages, with a barrier row in the database | DTM | Exactly once, but in no order. Its backoff put the next try [1.5 h away after a 3 h outage](https://github.com/dtm-labs/dtm/issues/143) |
| Hints, where the latest timestamp wins | Cassandra | No order, and best effort. Its own example needs 2 h to replay 10 minutes |
| One ordered stream for each database | MySQL and PostgreSQL replication | Exactly once, but one bad row stops the whole stream |
| **A durable apply queue for each database, and conditional writes** | | **Chosen** |

The exactly-once designs have one thing in common: they keep their progress *in the database, in
the same transaction as the data*. Ours is the entity's token.

## The rule

An entry is `(entity, token, previous, value)`, where `previous` is the token of that entity's last
update for that database. The database applies it only if `token` is above its own **and**
`previous` equals its own. Otherwise it answers *stale* or *gap*.

The obvious rule, "the newer token wins", is wrong. If 7 arrives before 5, then 5 is refused for
ever, and the database has shown an update without an earlier one. With `previous`, repeats,
reordering and a deposed leader's deliveries are all harmless, so couriers need no fencing of their
own. A database restored from a backup shows up as a gap rather than going unnoticed.

Replaying the log fills the queues, so they are as durable as the log and survive a change of
leader.

## What follows

- **A rejected update parks one entity's chain for one database.** The systems above either stop a
  whole stream or give up order. An outage is never counted as a rejection.
- **A queue never drops an update.** Others cap a backlog by discarding it. At its disk budget we
  refuse new updates that name that database, before logging them.
- **Updates are never merged.** That would drain faster, but skip states that we promise to deliver.
- **The backlog lives on disk.** At 1 KB each, 30 million updates are 30 GB on each replica.

## Can a database catch up?

Live traffic keeps arriving at 25,000/s, so only the surplus drains the backlog:

| the database applies | 30 million drain in |
| --- | --- |
| 25,000/s | never |
| 50,000/s | 20 minutes |
| 125,000/s | 5 minutes |

We measured conditional writes of 200 bytes on 5 million entities, one sync for each batch:

| rows/s | 20 random | 2,000 random | 2,000 sorted within the batch | 2,000 from a backlog sorted as a whole |
| --- | --- | --- | --- | --- |
| SQLite | 18,600 | 20,800 | 22,400 | 223,000 |
| RocksDB, one writer | 21,300 | 60,600 | 58,800 | 178,000 |
| PostgreSQL, one connection | 17,600 | 48,000 | 56,500 | 88,800 |
| PostgreSQL, four connections | 42,700 | 218,000 | 267,000 | |

So batches must be large, and several must run side by side on disjoint entities. Sorting a batch
gains little, but draining the whole backlog in key order gains up to ten times on a B-tree.

After 30 million updates over 9 million entities, most entities have a backlog. In a single line,
each fresh update would wait for all of it. The design therefore asks for a backlog that can be
found by entity, so that a fresh update pulls its own predecessors forward.

## Limits of the evidence

The table's runs lasted 5 to 20 s, once each, with all data in the page cache. PostgreSQL's were
between checkpoints; in the 10 s after one, one connection gave 44,000/s. What is said of other
systems comes from their documents and bug reports.

The code and raw output are in commit `f5bc3f7`, under `journal/spikes/parts`.
