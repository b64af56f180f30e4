# N970. An entity's version goes back while a new cluster takes over its databases

**How it showed.** The plan `takeover` of the promise check, with seed 3451 at `cb270077`, broke P7 and P89 for two entities. One went from version 266 to 106.
Each was patched, with `allow_unknown_parts`, in the seconds after the first of four databases had been taken over. No update was lost, and each database's own tokens rose.

**Cause.** This is read from the record. A new cluster raises an entity's tokens above those of the rows that it has adopted.
A caller that allows unknown parts goes ahead before the other rows are adopted, and one of those may hold the entity's highest token.

**The case** needs no race. It takes over one of two databases, and patches that one. The version went from 51 to 3 in each of three runs, and also at `46392a70`, so events and waiting did not bring it.
With both databases taken over and the second imported first, the version rose.

**Fix.** The fault was that a new cluster learned of an earlier one's tokens entity by entity. Now it learns of them when a database is listed, before any request can name it.
`init` and `database add --import` read the fence's highest token, whoever owns it, and list the database with that plus an override's leap. Every shard begins its next reign above it.
The leap covers tokens that only another database saw, and grants that wrote nothing.

| option | why not |
| --- | --- |
| Refuse writes until every foreign fence has been read | A database that is down would hold up the others, against P68 |
| Leap at each `take-over` | Locks, and writes to a third database, come before any take-over |
| Begin every cluster's tokens at the clock | It misses an earlier cluster's leaps, and gives a newcomer versions of 15 digits |

The clock is still used where the database does not answer, since nothing else is known then. `TakeOverTest` has the test.
