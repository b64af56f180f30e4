# Measuring delivery into a department's schema

## The problem

The benchmark's real databases had a ready-made table, a bare mapped one or an appending statement. A department's has a unique bed, a foreign key, an audit trigger and events.
A trial with such tables took 1,000 to 6,000 rows a second, where the busiest database needs 25,000. No workload showed that, so no change could be judged by it.

## What we did

`bench` has five more ways to write, from `audited` to `ward`. Three questions needed a decision.

**How is a history made valid?** The checker draws every part again from its id, but a free bed depends on what other callers have done.

| option | outcome |
| --- | --- |
| Beds as a pure function of the patient and the update | No bed passes between patients, so order would not matter, and a wrong order would pass |
| Leave the bed out of the hashes | The columns that the order is for would go unchecked |
| Record the bed and the mother with each operation | Chosen. A row grows from 88 to 96 bytes, and a workload can have only one database with beds |

A bed goes back into the pool when the update that left it is acknowledged, and is taken again by the next move. The first trial kept 200 spare beds, so that a bed rested for 0.4 s.
With none to spare, a hand-over follows within milliseconds, which is the stricter test of order. A move whose outcome is unknown keeps both beds out of use, and new beds are numbered as needed.

**Where does the history come from?** From the audit rows and the orders that the schema has anyway. They name their write, and the rest of the part is drawn again. Keeping the note in each audit row would have made the schema heavier than
the one that we set out to measure. The price is that only the last note of each patient is compared. `tied` has no code in a hospital, but without an audit it has neither a history nor a lag. So it has one, and needs a declaration like the others.

A trigger's clock reads the time before the commit. With batches of 12,000 that hides up to a whole transaction, against a target of 250 ms. PostgreSQL can keep commit times, so we use those. MariaDB's lag stays flattered.

**How large is the table?** Every admission takes a bed, and so is tied. A million of them take minutes on one connection, and the run would measure inserts if they were left to the traffic. The workloads have 250,000 entities,
all preloaded, and a skew of 0.65, at which the busiest is as busy as in `peak-short.json`. The table fits the server's cache. A larger one is unmeasured.

`DepartmentLedgerTest` plants 13 kinds of fault in the tables of each schema that has them, on both servers: changed rows, and audit rows or orders that are missing, repeated, altered or out of order. The verdict notices each.

## What failed

- Plain JDBC deadlocked on PostgreSQL, although each connection had rows of its own. A row that is updated twice in one transaction has its foreign key checked again, which waits for a mother who is changing her bed. Its batches now hold each row once.
- `init` refuses two mapped tables of one name, even on different servers. So each database's table has its number.
- The first test of real processes paused one database 1 s into a cold run, and failed: on four crowded cores, another's first delivery took 10.4 s. The pause was not what it tested, and was left out before the test was committed.
