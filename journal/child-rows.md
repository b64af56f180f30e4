# Child rows

## The problem

`columns` mapped one row of one table, but a patient has encounters and allergies. A trial of a small hospital needed two procedures, a function and a paging query for them.
That gave up `--adopt-columns`, the refusal at the commit and the ties by column, and its procedure erased an allergy that another program had inserted.

## The options

| option | why it lost or won |
| --- | --- |
| Generate the procedure and its `read` | It needs the right to create routines, two dialects of stored code, and a call and two reads for each update. It would have none of the exact types. On PostgreSQL it is the row "procedure" below |
| A way of writing of its own, with a digest for each child row | The guard, the baseline, adoption, renamed and converted columns, and the lean transaction would all be written twice. The digest would grow with the list. It was not built |
| The whole list as one further column | Nothing is written twice, and the digest has a fixed size. But taking a column out of the mapping would change every digest, a column could not be adopted, and a note on an encounter would be tied like its bed. It was dropped on paper |
| **Each column of the child table as one further column** | The same, without those three faults |

So `FamilySql` shows a parent and its children as one table. The value of the column `allergies.severity` is that column in all of the entity's rows, by key. An empty list is `NULL` in each, which is what a digest already assumes of a column that was never written.
`RowWriter`, `RowGuard`, `Baseline` and the lanes needed two new calls between them.

## What was decided

- **Order.** A table has none, so two lists with the same elements are the same. A column for the position would rewrite every later row after an insertion.
- **Keys.** The application gives them. A key that the server drew would have to go back into the record, as an update that nobody made. Two elements with one key are refused at the commit, by the column's own idea of equal values, so `1` and `1.0` are one.
- **An absent list** is empty, as an absent field is `NULL`.
- **A move** is a deletion and an insertion, in the order of commits. Taking the row from its other parent was considered. A mistyped number would then silently give one patient another's encounter, and the first patient's record would no longer match its rows. A tied event can move the row, and the guard passes both parts afterwards, since they bring the very values that it finds.
- **The parent is locked first,** as a department's programs would. A batch's rows are therefore in memory together, and a transaction with over 8 MiB of them is divided.
- **The lean transaction** counts only the writes to the parent's table. An event that changed another entity's child row was then overwritten unseen. So where a write goes without a new reading, it reads the children that it is about to change or delete. With that taken out, the test for it gave `APPLIED` for `ROW_CHANGED`. For the same reason, the children are read back before any event, which could undo what a trigger has done to them.
- **Several tables** go in the order of their foreign keys. Deletions go first, because they free beds. That failed when a diagnosis moved from a deleted encounter to a new one, so a deletion waits if a referring table has updates.

A wrong guess was that the example would be right before the ties knew of child tables. Under `independent_entities` it was then unordered, and after the fail-over its audit table differed from the one that was lost.

## What it costs

`lab/speed/child-rows` drives one `Target` through one connection on loopback. Each update changes one element, and the table has 100,000 rows. These are single runs on four cores of a crowded machine, shared with the server, so only their ratios mean much.
An earlier run differed by up to a quarter, and gave 7 where MariaDB has 14. "One column" keeps the list as JSON, and is what the mapping could cost at least. "Procedure" is a hand-written one with a guarded `read`.

| updates a second, with a list of | 3 | 30 | 1,000 | 10,000 |
| --- | --- | --- | --- | --- |
| PostgreSQL, one column | 9,500 | 5,100 | 171 | 16 |
| PostgreSQL, child rows | 7,100 | 2,900 | 103 | 8 |
| PostgreSQL, procedure | 5,000 | 1,800 | 84 | 8 |
| MariaDB, one column | 9,300 | 4,000 | 202 | 16 |
| MariaDB, child rows | 7,300 | 3,300 | 156 | 14 |

With 30 elements or more, child rows were read and compared at 119,000 to 307,000 a second. They were inserted at 44,000 to 63,000 on PostgreSQL, and 95,000 to 108,000 on MariaDB.
A batch takes one `INSERT`, one `UPDATE` and one `DELETE` for each child table on PostgreSQL. On MariaDB these take 512, 16 and 128 rows each.

## What stands in the way

Each delivery reads an entity's children twice, once under the lock and once after the write, and hashes them both times. So an update costs in proportion to its list, although it writes one row. The part itself is logged, sent and parsed whole, so no mapping could do better than proportional.
Reading back only the rows that were written would spare up to half, but would miss what a trigger does to their siblings. Each child table also adds its description and its locking read to a transaction, which is two round trips.
