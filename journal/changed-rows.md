# Rows that someone else changed

## The problem

A trial added a column, mapped it, and filled it in SQL. Each patient's next update wrote `NULL` over it: 50 of 50 allergies were lost, and so were 50 of 50 corrected phone numbers.
No alarm came, and `verify` then agreed. The fence held only a token, so a delivery could not know what the row had been.
For the same reason `verify` could not judge a row whose latest update was given up ([N883](bugs/N883-given-up-hides-an-old-row.md)).

## What was chosen

Each delivery notes what it applied, and the next one compares under the row's lock. Only the chosen design was built. The others were dropped by argument, so they have no commits and no figures.

**One hash for each column, and not one for the row.** A hash of the row says nothing once any column is mapped, renamed or widened, which is just when people write around Fencepost.
It also cannot tell that an update brings the very value that someone has put there. With a hash for each column that update passes, and so adopting a column is an ordinary update.
A column takes 16 characters, of which 47 bits depend on its value.

**As read back, in one spelling.** Hashing the part's fields would need no second write, but a column may spell a value otherwise, and a trigger on the ready-made table may alter it.
Numbers are hashed without trailing zeros and moments in UTC, so wider types and other time zones change nothing.

**A new type is checked by undoing its conversion.** At first a column whose type had changed was passed, for fear of parking every entity. That [erased corrections](bugs/FD2-widened-column-hides-a-change.md).
Comparing with the replaced part does not help, since an `ALTER TABLE` changes no list, and so no update carries that part. Instead the value is spelled as each earlier type would have spelled it, and one of those hashes must be the noted one.
A conversion that loses something, such as the order of many fields in a `jsonb`, cannot be undone. It parks the updates of that column, and loses nothing.

**A renaming is taken from the mapping,** and no longer from [equal values](bugs/OP2-update-erases-a-column-that-looks-renamed.md).

**The note names its own token.** An earlier node advances the token and leaves the note. The token of the data could not show that, because giving an update up also advances the token alone.

**The ready-made table keeps its notes beside it.** The first plan put them into its rows. But the note comes after the read-back, and a second update would fire the department's triggers twice.
The second plan used the table of given-up tokens. Earlier nodes page through that with `token > 0`, and would have scanned all of it for each page.

**A row without a digest is compared with the part that its update replaces.** After an upgrade or an import that is every row. There were four ways to cover them.

| way | why not |
| --- | --- |
| A sweep that writes digests | Rows are unguarded until it reaches them, and an import would write to the database |
| The leader keeps replaced parts in memory | A new leader or an outage loses them |
| Every update carries the part that it replaces | It doubles the queues for ever |
| **Only the first update after an import, an upgrade or a change of the list does** | Chosen. Replay reads that record once, and the log grows by one token for each shard |

The token ceiling seemed the obvious border for an upgrade. It lies up to a whole block ahead, so millions of updates would have carried their parts. The leader logs its next token instead.

**Columns that are being adopted are listed with the database.** The alternative was to unmap them, copy, and map them again. A command that was cut short would then have left them unmapped.

**MariaDB locks each key with a query of its own,** all in one `UNION ALL`. For a list of keys its planner may scan a small table, and would wait for rows of other batches.
PostgreSQL's lock returns the rows' sizes, so that they are read in one round trip for each 4 MB, and not eight at a time.

## What it costs

A relay counted what one connection sent for one batch, at commits `7046fd23` and `e62965c9`. The mapped table had two columns, and the database had no stamp.
PostgreSQL's figures are statements and round trips, and were the same for 1 entity and for 512. MariaDB's are statements for 1 entity. No time was measured.

| batch | PostgreSQL before | after | MariaDB before | after |
| --- | --- | --- | --- | --- |
| mapped, first writes | 29, 18 | 26, 15 | 18 | 17 |
| mapped, later writes | 25, 14 | 27, 16 | 16 | 18 |
| ready-made, first writes | 21, 10 | 24, 13 | 14 | 17 |
| ready-made, later writes | 20, 9 | 24, 13 | 13 | 17 |

With 512 entities MariaDB gets the same number more: 546 became 548, and 30 became 34. Most of those are updates that travel together.
First writes of a mapped table got cheaper, because the table is now described once and not twice. Each entity costs one more row version in the fence or beside it.

## What the digest did not replace

- **The table of given-up tokens** stays, because earlier nodes take an entity's token from it.
- **The table of deleted keys** stays, with the code that alters it. Earlier nodes page through it during an upgrade, and rows that they deleted have no note.
  Listing deletions from the fence would take a second pass with a cursor of its own, which import and verify do not have.
- The guess that an update of a deleted part has met a misread row is gone. That is now a row that someone inserted, unless the shard's list says that the deletion was given up.
