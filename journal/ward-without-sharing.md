# The ward without shared statements

## The problem

The ward needs 25,000 rows a second with a lag p99 of 250 ms. Since it was [last timed](tied-beside-lanes.md), it has lost its [shared statements](no-interleaving.md), and got [a second copy of each token](second-copy-of-tokens.md) and [a barrier](barrier.md).
`peak-ward.json` ran three times each on a virtual machine of 32 cores. The host took over half a core in four of the six runs, so these are only a hint.

| | rows a second | lag p50, s | lag p99, s | calls that failed |
| --- | --- | --- | --- | --- |
| `b90c4b1f`, before those fixes | 25,300, 25,800, 25,100 | 0.7, 0.5, 0.5 | 5.0, 4.6, 4.4 | 6,548, 917, 0 |
| `01e388de`, with them | 20,900, 19,700, 21,200 | 2.2, 2.1, 1.7 | 18, 19, 17 | 11,106, 47,248, 14,614 |

## Where the time went

**`lab/speed/ward-alone` had been timing a tool's target.** That has no stamp, and so wrote no copies and passed no barrier. It now delivers as a cluster does, so its earlier figures are too good.

It ran on four cores that other work crowded, where one commit's cost varied by half from run to run. So two commits always ran side by side, and only processor time and round trips were compared.

- A row cost the server 180 to 230 µs in batches of 2,000, and 110 to 120 in batches of 8,000. The node added 70 to 90, and 55.
- A lane made up to eleven round trips, after two for the reading of the fence. Two or three of them were for the copies.
- Of the statements' time, the department's own `UPDATE` and `INSERT` had about 45%, the two reads of the row 20%, and the fence and the copies 15% each.
- The server's profile is flat. Descents of indexes have 12%, parsing and planning 14%, setting up executors 11%, the kernel 14%, and the three listings of locks 4%. In the node, no method has over 6%.

## What was changed

| change | what it gains by itself |
| --- | --- |
| **A copy is written where it was seen.** Its slot is read along with the rows, and the write travels with the last check. PostgreSQL gets arrays, where it had to plan lists of up to 512 rows | Two or three round trips. With the next change, 10 to 14% of the server's time |
| A lane asks whether its table may share statements only if two neighbours could | One round trip and a query of the catalogue |
| The reading of the fence ends its transaction in the same round trip, on PostgreSQL | One round trip before any lane begins |
| **The update of a single row has a parameter for each column,** and no JSON to take apart and join | 6 to 10% of the server's time |
| **A row with two updates stays out of the lanes if its parent is in the pass** | No deadlock, where there were five |

A lane now makes six round trips, after one. A key that was not seen, such as a new entity's or an idempotency key, still takes one for each level. So do all copies under an isolation above `READ COMMITTED`, where a read could lock another entity's slot.
Reading the copies' code also showed [a bug](bugs/two-keys-in-one-slot.md).

**The deadlock** had been [suspected](tied-beside-lanes.md#what-it-gains), and is now confirmed. With a mother for nearly every patient, and one update in 20 a move, 40 s of batches of 2,000 had five deadlocks before the change and none after it. The slowest warm batch took 1.8 s and 0.4 s.
The ward's own mix gave none in a minute either way. By arithmetic it meets one in some hundreds of batches.

## Before and after

`01e388de` and the result ran side by side on the four crowded cores. These are µs of processor time for a row, in warm turns with batches of 2,000.

| | the server, before | after | the node, before | after |
| --- | --- | --- | --- | --- |
| The ward on PostgreSQL | 233, 254, 262 | 190, 207, 221 | 98, 103, 101 | 80, 95, 96 |
| The ward on MariaDB | 330, 314; 308, 341, 322 | **357**, 293; 295, 330, 318 | 122, 102; 110, 112, 104 | **156**, 102; 110, 113, 105 |
| Its table without keys, trigger or events, on PostgreSQL | 45 | 46 | 44 | 44 |

So MariaDB saves only round trips, and a plain table is as it was. `peak-postgres.json` and `peak-ward-mariadb.json` themselves were not run.

## On 32 cores

`b316f2ef` and `01e5edaf` are the code before and after, with `lab/speed/ward-traced`, which sends the ward 25,000 updates a second through a cluster, without the other databases. They ran in turn on a virtual machine of 32 cores, and no update failed.
Only the last run lost under half a core, so the cluster's figures are a hint.

| | cores stolen | rows a second | lag p99, s | callers' p99, ms | a target alone: rows a second, in batches of 2,000 | of 3,900 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.9, 0.7, 2.2 | 24,100, 24,600, 24,400 | 16.4, 11.1, 15.4 | 50, 51, 57 | 18,800, 19,200, 20,100 | 24,900, 24,100, 26,900 |
| after | 0.8, 0.6, 0.35 | 25,400, 24,600, 25,100 | 3.9, 4.6, 3.6 | 42, 36, 41 | 23,500, 23,800, 23,800 | 31,100, 30,800, 32,600 |

**So the loss is won back,** to about what the ward did while it shared statements.

## What failed, or was not tried

- **A wrong guess:** that the pass is slow because a busy row's versions pile up within one transaction. With 300 patients, transactions of 400 updates cost the server as much for a row as those of 4,096, or more.
- **`RETURNING` in place of the second read** was not built. Each update is now a statement of its own, so the server would set up the row's expressions for each, where one read serves them all.
- **Sending a pipeline while it is still being built** was not built. Building takes about 15 µs of a row's 170, and the driver has no way to send without waiting for the answers.
- **One statement for all ten levels of slots** would spare new keys their round trips too. It needs a rule in SQL for two keys in one slot, beside the one in Java.
- **A wrong guess:** that a late order stays late because its pass fills with the busiest entities' untied updates. A count over generated traffic gives the pass 2.2% of a stretch of 2,000 updates, 3.5% of 100,000 and 6% of 400,000. So cutting a late batch into stages was not built.

## What stands in the way

**The lag target is still missed,** by a factor of 15. The ward keeps up only with batches of about 8,000, each of which takes 0.2 s. Beside the other 27 databases it was not timed again.

- On one machine of 32 cores the callers already queue in the warm-up, so the ward begins with a backlog. `01e388de` drained one at 25,000 to 30,000 rows a second, and its last part at 10,000 to 15,000.
- One batch is under way at a time. It ends with its slowest lane, and above 4,000 updates the pass and its followers come after the lanes. The deadlock was one of two reasons for that limit, which was not lifted, since that needs idle cores to time.
- Short transactions are dear: a row costs the server about 1.7 times as much in lanes of 125 as in lanes of 500. In one run on saturated cores, the fast lane sent ten batches of 100 updates a second while the order stayed 2 s late.
