# Applied means that the update has run

## The problem

Six cases called an update applied although it had no effect, or had erased someone else's. In each, the lack of an error was taken for proof.

## Own statements

Without a `read`, nothing can notice a change from outside. That was the silent default, and now takes `"unguarded": true`.
A description that was stored without it holds its deliveries, and says what to add. Going on as before was rejected, since the overwritten value may be the only copy. Only deliveries are held, so marks, reads and the stamp go on.
Exempting a plain `INSERT` was rejected too, since a trigger behind it may overwrite anything.

With a `read`, the row after the write need not equal the part, because a statement may round, sort and leave out. So only two answers reject an update: no row for a part that has a value for the `read`, and an unchanged row that [spells the earlier part](bugs/SD2-passed-over-allergy-leaves-the-queue.md) where the new one has something else.
An empty list has no rows, so it needs none. A statement that rounds a change away altogether is rejected, as a mapped column is.
Without the guard, an `UPDATE` must meet a row. No other kind is judged by its count, since `ON CONFLICT DO NOTHING` and `INSERT ... WHERE` are meant to pass some over. Under MariaDB's `useAffectedRows=true` the count says nothing, so such a statement is refused.

## Handlers that take any error

A swallowed error returns just what a success does, and a deadlock of two lock upgrades does not even take time.

| option on PostgreSQL | verdict |
| --- | --- |
| The server's count of deadlocks | A session reports it only after its transaction, which is too late |
| A look at the locks from outside | The rollback of the block frees the rival, so nothing is left to see |
| Gaps in the transaction ids | A block that has only read has no id |
| Refuse every database with `WHEN OTHERS` | It stops code that never swallows anything, and the catalogue does not say which routines a delivery reaches |
| The notice `AbortSubTransaction`, at the level `debug5` | Chosen. Any account may ask for it, and it names the routine |

The notices are asked for only while some routine has such a handler and nobody has vouched for it. The search for those is repeated so that it takes a hundredth of the time, so a handler that is newer than the last search is not watched yet.
An error that such a routine has handled fails the transaction as a deadlock does. One that passes is thus outlasted, and one that lasts holds its update, with advice.

MariaDB 10.11 was tried with a handler and seven errors. `Handler_rollback` rose for a duplicate, a failed check and an unknown column, and `Com_signal` for a `SIGNAL`. Nothing rose for a missing table, for a subquery in `SET`, or for any error within a function. `@@error_count` stayed 0.
So procedures are watched by those counts, and such a handler within a trigger or function is refused. A procedure that swallows the error of a missing table still goes unseen. Only refusing every such procedure would close that.

## The cost

An unguarded `read` is run once after each write. A database with such a handler gets the notices, or two `SHOW SESSION STATUS` in each transaction. Neither was measured.
On PostgreSQL every database pays for the search, and one that has a routine with both a named handler and a swallowing one must vouch for it.
