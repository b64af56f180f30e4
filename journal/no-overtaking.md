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

## No bound at all

Until format 9, an update that had failed for ten seconds was parked, and so overtaken. A longer fault that hit only some tied updates could leave a conflict, or an older value in a shared row.
The reasoning was that an update which always fails must be parked within some bound (DB3, DC23), and that up to any bound a valid one looks the same. The second half is true. The first was a wish: a delay of one database is allowed, and a wrong row is not.

So a failing update now waits just as a locked one does. The proof against it remains, and only says that the database is not down. The courier keeps the rule (`Holders`): in an ordered database it parks nothing for a failure, unless an operator's `let-by` for that very token is in the log. That word works for a lock too.

| option | why not |
| --- | --- |
| Park a failing update that is tied to nothing, as before | Its entity's later updates may be tied, and would be overtaken unseen. It holds no other entity until one of them is |
| Log the holders as parked chains | Every reader of those takes them for out of the order. A new leader finds a holder again in ten seconds |
| One word for all holders | It would overtake a lock of 400 ms as well |

The price is that one broken row stops all tied updates of its database until a person acts. Several such rows show one after another, since only the first tied one is tried in earnest.

## What remains

- An update that is parked for a verdict, such as a rejection or a changed row, is still overtaken. So is one that was set aside before its database had a tying key.
- Updates that wait take up room in their shard's loan. Once 2,000 wait behind a locked row, later tied ones wait too, even if none of those 2,000 is tied.
- A deletion, and any update with events, always counts as tied.
