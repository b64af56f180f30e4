# Keep the order unless it is shown not to matter

The search that this page describes was later [replaced by declarations](declared-ties.md). The backstop remains.

## The problem

A database was ordered only if a search found a key that ties its entities together. Each thing that the search could not follow counted as harmless.
Independent checks found eight such ways to a key, from a hyphen in a name to dynamic SQL. Each parked a valid history for good.

## The options

Only the last decides. The others were dropped by argument, so they have no figures.

| option | why not |
| --- | --- |
| Teach the search each of the eight | The ninth would park updates again |
| Order every database with a trigger, a statement or an event | It deletes most of the code. But every audit trigger and every plain `INSERT` would lose its parallel catch-up at the upgrade |
| Ask PostgreSQL's `pg_locks` what each transaction has touched | It proves no independence, since it misses a branch that was not taken. MariaDB has nothing like it. It serves as [a backstop](#the-backstop) |
| **Keep the search, and let each thing that it cannot follow be a doubt** | Chosen. A doubt orders the database as a key does |

Too slow shows as lag, and one `database set` mends it. A wrong order cannot be mended. So `check` and status give the reason, and the option `independent_entities` answers doubts.
It does not answer a key that was found. A key is only a doubt if one of its columns may hold the entity's key ([ZB4](bugs/ZB4-independent-entities-cannot-be-declared.md)).

Rows that entities share are doubts too, with or without a key: an update that does not demand the entity's key, and a read of others' rows in a table that deliveries write.

## What went wrong on the way

- The first version took any condition with the entity's key for proof. A tester passed it with a join, with a condition on another column, with an update that gives a row to another entity, and with `ON CONFLICT DO NOTHING`.
- The first version trusted its last search for ten seconds, also across an outage ([DB1](bugs/DB1-keys-behind-the-ready-made-table-are-missed.md)).

## No proof from a condition

The search took `WHERE id = :entity`, and a few spellings of it, for proof that a row is one entity's own. [AB11](bugs/AB11-one-statement-cuts-two-keys-to-one-row.md) was one more bug of that kind. These options were weighed by argument, and have no figures.

| option | why not |
| --- | --- |
| Doubt only cuts and casts | A column's type and its collation convert a key too, and neither is in the text |
| An option `key_prefix` for statements, enforced at the commit | It answers only the prefix, and is one more option that the rule for all code would replace |
| Doubt all code, audit triggers too | It is the soundest. But one connection cannot take a busy table, so it has to wait for parallel lanes |
| **Doubt all SQL that does more than add rows** | Chosen. The text is still read to find the keys that tie for certain, where a mistake only leaves a doubt |

The benchmark's own audit trigger on MariaDB reads the ready-made table, so the benchmark now declares its entities independent.

## What MariaDB does not show

Two kinds of database still passed for unordered. A trigger with another account's rights called a function that the nodes' account could not see, which the search took for one of the server's own.
And the search learned of a foreign key only from its child, so it never saw a table that only cascades change. PostgreSQL missed such a table's own keys too.

| gap | rule |
| --- | --- |
| An unseen function | Code with another's rights is a doubt if it has a call, unless the account sees all code. No list of the server's own functions is kept |
| A child that the account can see | One query finds the children of each table whose rows change, except the fence. It opens every table: 27, 5 and 3 ms in three tries with 500 tables |
| A cascade of new values | It can take a key as well as free one, so it is a doubt on both servers |
| An unseen parent | It counts as changed by a cascade, if there is a mapped table |
| An unseen child | A unique key with a mapped column is a doubt, since the child may follow that column |

An unseen child that follows columns which are not unique remains. Only a doubt for every index with a mapped column would cover it, and InnoDB gives each foreign key such an index.
An unseen child that only holds a deletion up is left too: to doubt that would order every mapped table under the rights that the manual advises, and the deletion is tried again until it passes.

## The backstop

The search reads SQL by patterns, and is up to ten seconds old. So on PostgreSQL each transaction lists the tables on which it holds a writer's lock, each with an outline of its unique keys, triggers and rules.
If a table or an outline is not what the search saw, the transaction rolls back and the search is repeated. A table that it still does not find becomes a doubt. The question travels with the last round trip before the commit.

| question | answer |
| --- | --- |
| Why not order the database at the first surprise? | A new audit trigger or partition would order it. The repeated search accounts for those |
| What if the entities are declared independent? | The search is repeated, since a key that it finds still counts. The doubt is answered like any other |
| What if the transaction alters a table itself? | The repeated search then finds the outline unchanged, and that becomes a doubt ([ZB5](bugs/ZB5-triggers-new-table-rolls-back-for-ever.md)). After more than ten searches without a commit, the call fails and says why |
| Why outlines? | A new key, or a trigger that only reads, adds no written table |
| What if the update fails before the check? | A batch's first refusal repeats the search, on MariaDB too. A duplicate names its table, which counts as written |
| Why is the doubt not stored? | Each node checks its own transactions, also those in order. So a node that lacks the doubt learns it before it commits such a write |

It misses a changed procedure that writes only the tables which it wrote before, unless that is a trigger's own function. The next search finds that.
`UnforeseenWritesTest` hides a write behind an operator, which the search does not follow, and makes eight changes between two searches.

## What it costs

More databases are ordered, above all on MariaDB, where an account needs the right `TRIGGER` to read a trigger.
The benchmark's audit triggers leave no doubt on either server, so it needs no declaration. No time was measured.

The search still reads SQL by patterns. It takes the key without its prefix for the key where rows are changed, and a view's column for the table's column of that name.
