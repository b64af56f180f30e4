# Reading a department's own tables, and a founding that looks first

## The problem

A trial of the manual's recovery from the loss of every disk failed for a database that is written by its own statements. `take-over` demanded an import, and the import was refused.
The new cluster's records were empty, so 20 of 20 duplicate prescriptions were acknowledged. The alarm advised a new fence table, and with that all 20 reached the table.

Reading the code showed a wider fault. A cluster that was founded without `--import` answered "no such part" for every way of writing, since `init` never looked at a database.
Its first update then made a backlog, after which no take-over was allowed.

## What was chosen

**`read` and `keys`.** With them, `Statements` gives values like a mapped table, and import, verify, reconcile and the guard of a first write need nothing new.

**Without them, the fence decides.** Such a database may now be importing. An entity with a token has an unknown part, and one without has none, since such parts begin empty.
So new patients are served at once, and the others as soon as the two statements are added. `database set` refuses to swap that fence for an empty one, or to drop `read` in the middle of an import.

**`init` looks.** A database that holds anything, or does not answer, begins as importing. That state already means "unknown until adopted", so the shards' rules changed by one condition.

## The options that lost

None of these was built, so there are no figures for them.

| question | option | why not |
| --- | --- | --- |
| When is a new database known to be empty? | The shards treat every database as unknown until its fence is stamped | It also covers `add --force`. But it needs a logged fact and a format, and every database that is down at its first use would refuse updates, with no way to vouch for it |
| | `init` refuses, as `add` does | After a disaster, one silent department would keep all 28 from being served |
| | Found with all importing, and end the imports afterwards | Each ending is a change of the list, and begins a reign |
| How are the fence's keys and the department's listed together? | Merge them in the fence's byte order | `keys` would need an index on an expression, or a full scan for each page |
| | One listing with two phases, told apart by whether the last key has a token | The second phase must pass over every key that has a token, and a page may not be empty. With millions of rows, one call outlasts its deadline |
| What is `:after` at first? | `NULL` | `WHERE key > :after` then lists nothing, and the import ends in silence. An empty text is right for that statement, and makes a careless cast fail aloud |
| What does verify compare? | The whole part | Parts carry the latest event for `write`, which no table gives back, so every entity would differ |
| | Only what `read` gives, at every depth | A lost entry of a nested map would pass. The top level is like a mapping's columns |

## Mistakes that the statements invite

- **An order that is not the comparison's,** such as `WHERE 'patient/' || id > :after ORDER BY id`, skips keys without an error. Each page is therefore asked for again from its middle. That doubles the listing's queries.
- **An aggregate without `GROUP BY`** gives a part for every entity, so every new one would park. `check` reads a key that is made from the first one, with an unlikely number.
- **A function that writes.** Reads run in a read-only transaction. Within a delivery, MariaDB cannot switch to that, so there the read runs behind a savepoint that is rolled back, and is followed to its tables like `write`.

## What is left

- `add --force` and `--empty` are the operator's word. If that is wrong, parts pass for absent.
- A stand-in store that does not answer at `init` counts as empty, since trials often start it later.
- A database without `read` that is founded anew under another `fence_table` shows nothing of its past.
- Nothing proves that `keys` lists every entity. One that it misses, and that has no token, reads as absent once the import has ended. Its first update is parked.
