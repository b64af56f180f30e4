# Lanes

## The problem

A database with one key between entities got [all its updates in order](commit-order.md), through one connection. A ward with a unique bed, a foreign key, an audit trigger and events took 1,000 to 3,000 rows a second within the lag's target, and the busiest needs 25,000.
One connection cannot get there: plain JDBC, with no fence and no check, reached 14,000 on that schema. But only 2 or 3 updates in 100 move a patient. The rest may change places with anything.

## What was chosen

`Lanes` cuts a batch by the hash of its entities' keys, and gives each piece to a `Delivery` of its own. A lane locks its rows as any transaction does, and so sees which updates would change a tying field.
It leaves those, with their entities' later updates, and commits the rest. One more delivery then takes all that is left, in the order of commits.

What follows an entity's last tied update in the batch goes in a second round of lanes, if there is enough of it. The parts of the batch itself show which those are.

A lane gives only three verdicts: applied, stale and rejected. Whatever else it meets, such as a lock, a changed row or a key's refusal, is left for the ordered pass, which judges as before. So [nothing overtakes a valid update](no-overtaking.md), by the same code.
If a lane fails or runs out of time, there is no ordered pass, since what it has not looked at may be tied.

Values of different rows are never compared, so collations and expressions do not matter. A lane only asks whether a field stays as it is. For a mapped table it compares the hashes of the row's digest. For a department's own statements it compares those of the part that was last written, which the fence keeps.

**Witnesses.** Lanes commit apart, so a fail-over may lose one and keep a later one. Each answer names its lane, and the courier keeps [witnesses](witness.md) for each.
With lanes by the shortest queue, every shard would have needed one for every lane. Stretches of the hash give a shard two or three.

**A locked row** used to be found anew in every batch, by halving, and every ten seconds a batch waited a whole second for it. Now it is remembered for a minute. It stays out of the lanes, gets a transaction of its own, and is not waited for.

## What it gains

With `independent_entities`, six lanes and batches of 12,000, the [lean transaction's program](lean-transaction.md#what-it-gains) gave these rows a second on the same four cores, which it kept busy.

| | before | lean, on one connection | in lanes | server and client in lanes, µs a row |
| --- | --- | --- | --- | --- |
| PostgreSQL | 4,500 | 6,000 | 20,000, 19,000, 15,800 | 77 + 57 |
| MariaDB | 2,600 | 4,700 | 17,600, 19,500, 14,600 | 95 + 66 |

With 1 ms of round trip, any transaction took about 30 ms however few its rows: nine or ten round trips, and the catalogue's queries, which are planned each time. A batch pays that two or three times in a row.

On a virtual machine of 32 cores, the same program had 16 lanes, batches of 16,000, 100,000 rows and 1 ms of round trip. Each figure is one run of 3 or 4 s.

| | rows a second | server, µs a row |
| --- | --- | --- |
| PostgreSQL, first version | 30,100, 33,200 | 137 |
| PostgreSQL, with the host taking a core | 21,600 | 165 |
| MariaDB, before its parts shared a statement, with the host taking 0.8 cores | 21,200, 20,400 | 360 |
| MariaDB, after | 28,200 | 246 |

The aim of 60,000 is missed. Of MariaDB's 550 ms for a batch, the lanes took 390 and the ordered pass 160, for 400 updates. The server's time for a row is about twice that of six lanes on four cores, for a reason that was not found.

**No run has shown `peak-ward.json` to hold.** The only two with the second round lost 3 and 5 cores to their host, fell behind, and were ended without a verdict. Their preloads admitted 2,500 to 4,000 patients a second.

## The options

The first two were [built later](tied-beside-lanes.md), with a cheaper reading.

| option | why not |
| --- | --- |
| Read the tying columns first, as the prototype did, and send the tied updates ahead | It reads every row once more, and takes a further transaction's round trips |
| The tied updates beside the lanes | It needs that first reading too. In the prototype, MariaDB then retried 0.3 to 0.7 times for each commit, since a foreign key's check locks its parent row |
| Slices of the order side by side, which commit in turn | In the prototype half the slices of 500 ran twice, and none beat one connection |
| Hash each row's old and new keys, as MySQL's replicas do | Tied updates could then run side by side too. It needs the server's collations and expressions |

## What went wrong

- **The first version had no second round,** since in a steady stream only 3 updates in 100 are left for the ordered pass. Under `peak-ward.json` it collapsed to 12,000 rows a second on PostgreSQL and 8,000 on MariaDB.
  Once the order is behind, untied updates go out of turn. What is left for the order is entities that *begin* with a tied update, each with all its later ones. So whole batches went through one connection, and the order never caught up.
- A lane's commit that went unanswered was [forgotten by the ordered pass](bugs/NA1-lost-answer-in-a-lane-parks-applied-updates.md).
- The first differential test passed with the classification switched off. A move that came too early was refused by the key, left for the ordered pass, and applied there. It now compares the order of all moves.

## What is left

- A new row with a bed is tied, so admissions go through one connection.
- The first time that a row is locked, its batch still waits a second, and then halves its lane to find it.
