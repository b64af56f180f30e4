# Nothing overtakes a valid update

## The problem

Setting an entity aside is harmless where there is no order, so it was done after one time-out. The ordered way reused that, and there it cannot be undone: once Y has the bed, X's admission never passes.
A row lock of 400 ms was enough (DR18), and so were a table's lock (DB2) and a reset connection (DB8). The opposite went wrong too. A busy entity that really failed filled every loan, and stopped the database (DB3). And a pulse waited behind a backlog of beds (DC20).

## What was chosen

- **A lock is never a verdict.** The write is answered as one that waits, and is offered again in the next round. So it no longer matters whose lock it is, or whether it is a table's.
- **Any other failure must last.** The writes that wait for it are rehearsed and rolled back. It is parked after ten seconds in which it failed and one of them passed. All that wait are rehearsed once, so several failing entities' clocks run side by side.
  A lender adds a few other entities' first updates from up to 20,000 steps behind its loan, so that there is something to rehearse.
- **The target says what may pass** (`Precedence`). It reads the rows without locking them, and compares the fields that the tying keys look at. The fence lets a write pass only under the token that was read, so the answer cannot go stale.
- **Live updates go out of turn** (`FastLane`) once the order is a second behind. Their batch is judged as if it stood behind a tied update that waits.

## The options

These were ruled out by reasoning, and not built.

| option | why not |
| --- | --- |
| Overtake a lock after ten seconds | A report that holds a row for a minute would still park a valid history. A delay mends itself, and a wrong order does not |
| The courier compares the parts | It lacks the part before a chain's first update, and does not know the columns' types. A mark in the log would be wrong after `ALTER TABLE` |
| Wait only for the same bed | That needs the server's collations, expressions and exclusion operators |
| A passing mark as proof that the database is well | A fault of the department's table alone would then park every entity in turn |

## What failed

The first version filtered the rehearsals by the same rule as real writes, so none ran, and nothing was ever parked. `ConflictTest` showed it.

## What remains

- An entity that is parked as `FAILING` is overtaken. So a fault that lasts over ten seconds, and hits some tied updates but not others, can still leave a conflict for `reconcile`.
  An update that always fails must be parked within some bound (DB3, DC23), and up to any bound a valid one can look just the same. So no bound avoids this.
  A lock counts as such a fault if the department's code waits for it beyond the call's deadline, as with `GET_LOCK` or a `lock_timeout` of its own. That was read in the code, and not run.
- Updates that wait take up room in their shard's loan. Once 2,000 wait behind a locked row, later tied ones wait too, even if none of those 2,000 is tied.
- A deletion, and any update with events, always counts as tied.
