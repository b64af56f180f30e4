# Writing to SQL databases

A department's database must check the fence and change the data in one transaction, at 100,000 updates a second, while a deposed
leader's courier may be writing the same entities. [The guide](../docs/databases.md#three-ways-to-write) says how to use the result.

## The transaction

Rows a second, with 200-byte values, a million entities taken at random, eight connections and batches of 2,000, each commit synced.
PostgreSQL 15 and MariaDB 10.11 had 2 GB of cache. Each figure is **one run of about four seconds**, on a 32-core machine that was busy with
other work (load 30 to 48 for PostgreSQL, 46 to 78 for MariaDB). So small differences mean nothing, and neither checkpoints nor vacuum are paid for.

| design | PostgreSQL | MariaDB | why not |
| --- | --- | --- | --- |
| One conditional `UPDATE` over arrays | 659,000 | | It cannot make a first row or tell stale from a gap, and the planner chooses the order of its locks |
| A conditional `UPDATE` for each row, pipelined | 388,000 | 115,000 | The same lacks, but for the order |
| The same, in MariaDB's bulk protocol | | 115,000 | No faster |
| **Lock the fences, judge in Java, write set-based** | 385,000 | 182,000 | |

The first two were measured on existing rows only, with nothing to go wrong. We had guessed that a statement for each row would be far slower on
PostgreSQL; pipelined, it is not. The chosen design pays two fifths of the best rate for one path that gives every answer, serves all three ways
to write, and shares its rule with the stand-in. It is still nearly four times the target.

| the chosen design | PostgreSQL | MariaDB |
| --- | --- | --- |
| steady 25,000/s in batches of 800: a batch's p50 and p99 | 17 and 34 ms | 20 and 34 ms |
| catching up, 8 batches of 800 in flight | 361,000 | 139,000 |
| catching up, 4 batches of 2,000, as one courier sends | 194,000 | 132,000 |
| first rows | 393,000 | 206,000 |
| one entity, 200 writes to a batch | 8,500 | 44,000 |
| two mapped columns, 400,000 rows: updates, and first rows | 279,000, 248,000 | 98,000, 84,000 |
| a statement that appends a row | 307,000 | 106,000 |
| paging a mapped table with values, one call at a time | 86,000 | 83,000 |

**First rows** have no lock to take. Inserting a placeholder first would give them one, but an audit trigger would see a write that never was.
So the primary key decides, and the loser rolls back and begins again. A duplicate key can also be a true rejection; it is a lost race only if a
fence row that was missing is there now. Locks, then inserts, each in key order, and only then updates: on PostgreSQL that cannot deadlock. InnoDB's
check for duplicates takes locks of its own, so there it can, rarely. InnoDB sees that at once, and we try again.

## MariaDB shows a commit before it is durable

A courier that hears *stale* trims the update for good, so the token that it saw must be on disk. We made each sync take a second, began a write,
and 200 ms later locked its row from another connection.

| ms after the write began | PostgreSQL | MariaDB |
| --- | --- | --- |
| the write is answered | 1,012 | 1,008 |
| `SELECT FOR UPDATE` returns the new token | 1,205 | **204** |
| that reader's `COMMIT` returns | 2,017 | **204** |
| a rival courier hears *stale*, as built | 1,205 | 2,012 |

A power cut in between would have lost an update that Fencepost thought delivered. So a MariaDB transaction that advances no token counts up a
row of a small table of its own, which makes its commit wait for the log. A dummy change to the fence table would have fired the department's triggers.

## Finding the rejected write

A rejected transaction is halved, and each half committed on its own. Savepoints would save syncs, but cannot find a deferred constraint.
A batch of 2,000 took 26 ms on PostgreSQL, 106 ms with one bad write, and 4.4 s with all bad (MariaDB: 35 ms, 136 ms, 2.2 s).

That last figure showed a trap. Over a network such a batch would never meet its 10 s deadline, and so would fail for ever with nothing parked. A slow
procedure would do the same. So after 5 s a call reports what it has settled and leaves the rest without a verdict, which the courier offers again;
and transactions shrink when they are slow.

A PostgreSQL trigger may make up its own error code, so there we list the classes that are *not* about data. MariaDB puts most errors in one class,
so there we list the ones that are.

## An outage of one entity

A locked row, a row-level policy, or a trigger that raises a deadlock fails every batch that has that entity, and may not park it. At first that held up the whole database.
Halving the batch within the call, as for a rejection, does not do here: each step costs a 3 s lock wait, or the connection. So the target remembers whose transaction failed,
and on later calls takes those entities last, in eight groups, of which the one that fails is divided again. What passed before it is answered.
The price is that after a true outage up to 4,096 entities go in small transactions, once. We have not measured that.
This proved [too little](stuck-updates.md): locked rows are now found within the call, and a policy's refusal is a rejection.

## A frozen node

`idle_in_transaction_session_timeout` is not enough. A node that freezes half-way through sending a pipelined batch leaves PostgreSQL
waiting with locks held, and no time-out ends that. So a courier whose lock times out ends Fencepost's own sessions that hold locks and have waited
2 s for their client. MariaDB's time-outs cover both cases.

## Smaller choices

- **`json`, not `jsonb`**, which reorders fields and refuses `\u0000`. On MariaDB, text and binary keys: its JSON check refuses deep nesting, and
  even its binary collation ignores trailing spaces.
- **Update, then insert, for a mapped table.** An upsert must satisfy the unmapped `NOT NULL` columns, and on MariaDB may hit another unique key's row.
- **A table of deleted keys.** Paging must list deleted entities, with only the last key as its cursor. The fence sorts as bytes and the
  department's key as numbers, or by a collation, so they cannot be merged. A copy of the key column can. An entity whose first update was given up goes
  there too.
- **No plan is kept on PostgreSQL**, since one made for an empty table would scan a full one.
- **The pool is dropped in an outage.** HikariCP backs off for seconds, and keeps its first password. After six seconds down, the first
  answer came 11 ms after PostgreSQL took connections again, and 6 ms after MariaDB did. HikariCP has [since gone](sessions.md).

## Can the tests fail?

We planted four defects. The tests caught three: no ending of stalled sessions, no idle time-out on MariaDB, and unsorted inserts. They missed
the fourth, a lost race for a first row reported as a rejection, because their rivals started on cold pools and hardly ever met.
`losingTheRaceForAnEntitysFirstRowIsStaleAndNoRejection` now catches it in every dialect and way.
