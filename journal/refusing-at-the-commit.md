# Refusing an unfit value at the commit

**The problem.** A weight of 80.25 for a `numeric(5,1)` column was acknowledged, and then rejected by the delivery. Every later update of that patient carried the same weight, so each order waited for an operator. A trial as a new user showed it ([LC1](bugs/LC1-mistyped-weight-costs-an-order.md)).

**What is certain.** A write counts only if the row then reads back with the same value. So a value that the column's type cannot hold at all is sure to be rejected, whatever triggers and modes there are. `Capacity` says what a type holds, and `KnownColumnsTest` offers each refused value to the real servers, to show that none would have been kept.
Constraints other than `NOT NULL`, enums, arrays and the department's own statements are left to the delivery.

| where the knowledge comes from | why not |
| --- | --- |
| Try the SQL at the commit, and roll back | It judges everything, but a commit would wait for a database |
| Ask the database only about a suspect value | That commit would still wait |
| Keep what the last delivery saw | After a quiet night, a column that was widened in between would refuse a valid value |
| Put the types into the log | They would have to be logged again after each `ALTER`, and someone must still look |
| **Each delivery renews it, and otherwise the leader does each second. It lapses after 3 s** | Chosen |

None of the others was built. The price is that a value which fits a column only since the last second or so may be refused, and that nothing is refused while the database is away. `reconcile` settles what gets through.

**The cost.** A commit is checked on the thread that received it, and a patch on the worker that runs it, so the shard's thread does nothing more. It took 4 to 9 µs of processor time for a part of 270 bytes with four limited columns, in a loop on a crowded machine, and 11 µs while the code was cold. The peak itself was not run again.
A table whose columns have no such limits parses nothing. A node that delivers to a database at least twice a second sends no further query.
