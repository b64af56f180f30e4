# Keep the order unless it is shown not to matter

## The problem

A database was ordered only if a search found a key that ties its entities together. Each thing that the search could not follow counted as harmless.
Independent checks found eight such ways to a key, from a hyphen in a name to dynamic SQL. Each parked a valid history for good.

## The options

Only the last was built. The others were dropped by argument, so they have no figures.

| option | why not |
| --- | --- |
| Teach the search each of the eight | The ninth would park updates again |
| Order every database with a trigger, a statement or an event | It deletes most of the code. But every audit trigger and every plain `INSERT` would lose its parallel catch-up at the upgrade |
| Ask PostgreSQL's `pg_locks` what each transaction has touched | It proves no independence, since it misses a branch that was not taken. MariaDB has nothing like it. It would still help in the ten seconds after a change of schema |
| **Keep the search, and let each thing that it cannot follow be a doubt** | Chosen. A doubt orders the database as a key does |

Too slow shows as lag, and one `database set` mends it. A wrong order cannot be mended. So `check` and status give the reason, and the option `independent_entities` answers doubts.
It does not answer a key that was found.

Rows that entities share are doubts too, with or without a key: an update that does not demand the entity's key, and a read of others' rows in a table that deliveries write.

## What went wrong on the way

- The first version took any condition with the entity's key for proof. A tester passed it with a join, with a condition on another column, with an update that gives a row to another entity, and with `ON CONFLICT DO NOTHING`.
- The first version trusted its last search for ten seconds, also across an outage ([DB1](bugs/DB1-keys-behind-the-ready-made-table-are-missed.md)).

## What it costs

More databases are ordered, above all on MariaDB, where an account needs the right `TRIGGER` to read a trigger.
The benchmark's audit triggers leave no doubt on either server, so it needs no declaration. No time was measured.

The search still reads SQL by patterns. It takes any expression of the entity's key for that key, and a view's column for the table's column of that name.
