# Judging real databases

## The problem

The checker needs every write that a database applied, in order. The stand-in store keeps that history, and PostgreSQL and MariaDB do not.
Asking the JDBC target what it did would let the accused write the record.

## The audit table

A trigger on `fencepost_parts` adds entity, old token, new token, value and time, in the same transaction. The harness reads it in plain SQL.

- **The value, not a hash.** Neither database has the checker's hash, so the harness computes it on reading.
- **Order.** The trigger runs while the row is still locked, so a sequence orders each entity's writes without any commit order.
- **Once for each statement** on PostgreSQL, with no index. MariaDB has only row triggers.

Microseconds for each write, in batches of 500 updates of 240 bytes on one connection; two runs each, on a crowded 32-core machine:

| | without the trigger | with it |
| --- | --- | --- |
| PostgreSQL 15 | 20.1, 21.7 | 24.5, 21.9 |
| MariaDB 10.11 | 19.4, 23.4 | 33.9, 31.5 |

## In mid-transaction

A delivery takes milliseconds, so a fault at a random time mostly misses it. Torture locks the audit table instead. Each delivery then stops in its
trigger, with rows changed and nothing committed, and the fault strikes once the database shows a waiter.

**The first rival couriers proved little.** We planted a fence that is read without a lock (`fence-not-locked`), and cut a node off while its transaction
was held. Runs of 20 s caught the defect in 2 of 9 tries, five of which held all real databases at once, as torture now does. The likely reason is that most early batches make some entity's first row, whose primary key sends
the rival back to read the tokens again. So the mutant was checked with a run of 120 s.
Seed 12 caught it twice in two tries and seed 13 did not, so this remains a matter of timing. Seed 12 [later missed it too](bugs.md#torture-missed-two-mutants), and `OnceTest` now forces the order.

Without the defect, seeds 11 to 16 are clean at 120 s each, the last with `--growth`: 340 faults, 52 of them with a delivery seen in
mid-transaction, and 429,000 updates checked.

**A short run can miss with every trap.** Seed 2 cuts a node off until it is suspended, and cuts another's power just as the first regains its vote. If that change is not through, the shards
[wait for the second node](../docs/operating.md#lost-nodes), which is killed twice more while it starts. Nothing is then delivered from the 8th second to the end, and both traps lie in that time.
We had suspected the idle marks and the commits of batches, but the nodes' logs showed the change of voters that hung. The plan is unchanged. If no trap has caught a delivery, torture strikes those faults
again after the others, each at an update of its own, and a delivery that does not come then is a violation.

## Servers

- PostgreSQL is many processes, each in a session of its own. A kill freezes them all first, so that none notices the others' end.
- A frozen server ignores the signal that its owner's death sends. So a shell does the freezing, and thaws them when its input closes.
- PostgreSQL will not run as root, and `nobody` cannot enter root's temporary folders. It gets the capability to pass through them. Only a user who
  can touch no files connects without a password.
- For [power losses](fault-injection.md), the preloaded library's locks are now shared with forked processes. A real server keeps its new files' names,
  as on ext4, since PostgreSQL does not sync their folder. The first page of each of MariaDB's tables is lost whole or not at all, [because it did not survive otherwise](bugs.md#mariadb-did-not-survive-a-power-loss).
