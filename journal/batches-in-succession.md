# A batch has the effects of its updates one after another

## The problem

A batch was rearranged as if a department's SQL had no side effects. Its rows were judged once, its deletions, changes and insertions went in three statements, and its events were sorted by type.
With 20 callers and no fault, [35 of 60 drugs landed on another patient's order](bugs/DB6-events-of-two-entities-are-interleaved.md).

`SerialEffectsTest` was written first. It delivers a random history singly and in random batches, and compares verdicts, rows, digests and each entity's history. All 27 of its schemas failed.

## What was chosen

The rows are still locked and judged together. `Succession` then takes each update in turn: it reads the row again, advances the token, writes the part, reads it back and runs the events.
All of that is queued, so it takes about as many round trips as before. If an earlier update has changed a later one's row, the transaction is rolled back and halved.

Neighbours without events still share statements in a database that needs no order. On PostgreSQL the table must have no rule, no cascade, no trigger after each row, and no trigger that names the table.
The server's own count of the rows written must then equal Fencepost's, or the batch is run again singly.

Updates get a transaction each where a shared one would show: with deferred triggers, temporary tables, and local settings that cannot be put back.

| other way | why not |
| --- | --- |
| Always singly | It halves the rate, as below, and the peak has little slack |
| Always one transaction each | It is about a hundred times slower |
| Sharing whenever the count agrees | A trigger after each row sees all the statement's rows. It may only read them, and still record what never was |
| `RESET ALL` between updates | It also resets what the driver and a pooler have set for the session. It was not built |

## What it costs

`workloads/peak-postgres.json` ran three times each, in turn, on 32 cores. Every run carried its 25,000 rows a second, and every verdict was clean.
The host took over half a core from the first run of both, and from the second of the new. The checks of settings and temporal tables came later.

| | lag p99, ms | the nodes' processor time for an update, µs |
| --- | --- | --- |
| `2fc462dc` | 415, 1,175, 331 | 287, 257, 272 |
| in succession | 280, 300, 250 | 292, 292, 288 |
| `2fc462dc` again, with the host taking 0.8, 1.0 and 2.9 cores. Its first two runs fell short of the rate | 2,288, 2,109, 645 | 263, 259, 287 |
| with the later checks, in turn with those, and the host taking 0.3, 1.0 and 0.0 cores | 237, 461, 221 | 297, 295, 296 |

That workload's audit trigger is one for each statement, so its updates share statements. For the other paths, a program drove one connection with batches of 1,000.
Each figure is one run of 2 s on an overloaded machine, where the same code was twice as fast an hour earlier. So only the large ratios mean anything.

| rows a second, before and after | PostgreSQL | MariaDB |
| --- | --- | --- |
| ready-made table | 5,300, 5,700 | 6,400, 8,400 |
| with a trigger after each row | 7,300, 3,300 | 5,800, 7,500 |
| with an event in each update | 7,300, 2,800 | 4,400, 2,600 |
| mapped table | 4,000, 5,900 | 5,400, 5,400 |
| in the order of commits | 9,100, 3,800 | 6,000, 2,100 |
| with a deferred trigger | 3,100, 57 | |
| own statement | 14,400, 10,200 | 9,400, 4,900 |

## What went wrong

- Advancing several entities' tokens in one statement showed a trigger the future token of a row that it changed. The differential test found it.
- Rival couriers deadlocked on the ready-made table's first rows, once those were no longer sorted. They now meet first in the table of digests. An upsert there still deadlocked, and a plain insert does not.
- The count missed a trigger that found no room-mate, since the same statement had moved that patient already. Two of 165 histories showed it. Hence the rule about triggers that name their table.

## What is left

In a database without order, a trigger that reaches its table only through another routine, and writes nothing there, may see other entities' updates early.
The updates of a transaction share `now()`. Local settings and temporal tables are recognised by the text of routines, which can miss some.
