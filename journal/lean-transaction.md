# The lean transaction

## The problem

[`Succession`](batches-in-succession.md) gave each update of an ordered batch four statements of Fencepost's: it read the row again, advanced the token, wrote the part and read it back.
On MariaDB an event added its list of warnings and two changes of `sql_mode`. A ward with a unique bed, an audit trigger and an event in each update took 5 statements a row on PostgreSQL, and 9 on MariaDB.
PostgreSQL's own statistics showed the two single reads as its dearest statement, ahead of the write with its trigger.

## What was chosen

Those reads are there for two rare things: another update's code has changed the row, or the server has not kept a value. A lean transaction only has to *notice* that one of them may have happened.
It then rolls back, and the careful path judges, as before. So it gives no verdict but "applied" that the careful path would not give, and a transaction of one update is never lean.

| what is left out | what notices instead |
| --- | --- |
| The read before a write, on PostgreSQL | The server counts the rows that the transaction has written to the table. If that is Fencepost's own count, no code has touched any row |
| The same, on MariaDB | The locking read also gives a hash of the mapped columns, and the row's first `UPDATE` demands it |
| The read after a write | One read of all rows at the end. An entity's next update first reads its own row, so no write goes unchecked |
| `SHOW WARNINGS` | The statement's last answer counts its warnings. Any at all is a surprise |
| The changes of `sql_mode` around an `UPDATE` of Fencepost's | Nothing has to. If the department's mode is strict and alters no value, the two differ only for inserts and for tables without transactions |

Deletions, repairs, refused updates and those with only events keep their reads. After three surprises in a row, a database tries again only every ten seconds.
That is the fate of a view, of a trigger that writes its own table, and of an `INSERT IGNORE` that skips rows.

Where the code is [declared independent](lanes.md) and the updates may change places, a round's tokens share one statement. Its parts do too, and the events follow.
On MariaDB that is an `UPDATE` of 16 rows with a `CASE` for each column. The cases get one common type, so any complaint counts as a surprise, and the reading back shows any other harm. No hash is needed there, since no event has run before it.

## What it gains

A program drove one `Target`, without a cluster, with ordered batches of 2,000 into that ward, undeclared and so on one connection. It had 20,000 rows, and shared four cores of a busy machine with the server.
The versions ran in turn, three times for 3 s. The later one also has cheaper handling of single cells, which was not timed by itself.

| | rows a second, before | after | statements a row | server and client, µs a row, medians |
| --- | --- | --- | --- | --- |
| PostgreSQL | 4,590, 4,510, 4,300 | 6,090, 5,970, 5,540 | 5.0, then 3.1 | 127 + 120, then 99 + 73 |
| MariaDB | 2,630, 2,600, 3,440 | 4,670, 4,500, 5,580 | 9.1, then 3.7 | 293 + 220, then 150 + 118 |

That is 1.3 and 1.7 times, and the aim was twice. Two of the three statements that remain are the department's own. The client and the server still take turns, since a pipeline is sent only once it is whole, so overlapping them is the next gain.

In lanes, MariaDB's shared `UPDATE` took the statements of a row from 2.9 to 1.5, and the server's time from 170 to 99 µs. Those were single runs, half an hour apart.

## The options

| option | why not |
| --- | --- |
| Demand the row's `ctid` on PostgreSQL, as the prototype did | It needs a second form of each statement, and does not work for partitions. The count costs nothing for each row, and covers the ready-made table too |
| Compare each column in the `WHERE` on MariaDB | It keeps all old values in memory, and collations would call unequal values equal |
| Write the fence only at the end | A trigger would not see its own token |
| Write first, and judge only a short count | In the prototype it was between 17% slower and 15% faster, and it needs the previous part in the queue |
| One loop on the server | In the prototype it was between 9% slower and 27% faster, although it skipped checks |

## What had to be kept apart

- An event may ask for the number that its own part's trigger has just drawn, with `currval` or `lastval`. After a shared statement that is another patient's. If any code has one of those words, or their kin on MariaDB, each part stays next to its events.
- A procedure on MariaDB may commit, although the manual forbids it. Tokens that were written ahead would then be committed without their updates. So `CALL` keeps a token's statement for each update there.
- MariaDB prints a `FLOAT` with six digits, so a hash of its plain text would miss a change of the seventh. `LeanTest` has that case.

## What is left

On MariaDB, an event that exactly undid what a trigger had done to a value hid that from the late read, and the update was applied where alone it is rejected. So rows are now read back before any event there, unless the table has no `BEFORE` trigger.
That costs undeclared code one statement for each update with events. Where parts share a statement, they share that read too.
A guarded `read` of a department's own statements still runs before and after each write, since nothing else says what it would give.
