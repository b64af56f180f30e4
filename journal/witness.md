# Witnesses, and giving up

## The problem

A database that is restored from a backup lacks updates that it confirmed, and which the queues have therefore trimmed. That used to show only
when an entity's next write met a gap. A discharged patient's entity has no next write, so a restored database could stay wrong with a clean status.

## Options

| | verdict |
| --- | --- |
| Compare everything now and then | It is `verify`, and reads every row. Too heavy for every few seconds |
| A counter in the database for each shard | Not built. Every batch would update one hot row, every target would need a second kind of write, and splits would have to divide it |
| The server's own timeline or log position | Not built. It differs by product, and a logical restore changes neither |
| **Read back a write that it confirmed** | Chosen. It needs only `Target.read`, and cannot be wrong: tokens only rise, and the write was confirmed before the read began |

That argument needs no leadership, so a deposed courier and a late answer are harmless. It needs no ownership either, so both
sides of a split keep every witness. Otherwise an idle half would have none.

## Which write

The obvious witness, the latest, is blind under traffic: a write to an entity that lost nothing fits, and replaces it.
`WitnessTest` loses exactly one confirmed write, during an outage of 0.3 to 5 s, and no later write meets a gap. Restores missed, of 500 seeds each:

| witnesses | idle | busy | busy, after an election | busy, after a split |
| --- | ---: | ---: | ---: | ---: |
| the latest write | 0 | 485 | 484 | 479 |
| the last of every 2 s, the time between reads | 0 | 50 | 0 | 0 |
| **the last of every 250 ms** | 0 | 0 | 0 | 0 |

That still missed [a quicker fail-over](bugs/DC6-quick-failover-loses-an-update-with-no-alarm.md), so every batch now leaves witnesses.

None missed a restore while all nodes were down, or while the database was paused: the first read then comes before any write.

The first plan was one witness, pinned whenever a batch failed. But an idle courier sees no outage, and a pool reconnects without
telling. Slots need no such signal: any silence longer than a slot leaves the last write before it a witness. Each is kept until it has been read back,
and the newest four stay, which gives a database in several stores a chance.

Witnesses travel in the progress record that trims their entries. So there is no moment at which an update is gone from the queue
and its batch unwatched, whatever crashes. [The page on databases](../docs/recovery.md#a-database-was-restored-from-a-backup) lists what is still missed.

## What it costs

By construction, for each queue: one read of about 12 tokens every 2 s when busy and of 4 when idle, some 30 bytes in each progress record, and one
small record every 2 s while it is busy. An idle queue logs nothing. Nothing is added to a commit. This was not timed by itself.

## Clearing the alarm

A plain "clear" could wipe out the alarm for a second restore, which came while `resync` ran and behind its cursor. So the command names the alarms that
stood when its comparison began, and only those go. The lost write then becomes a witness again. Without that, an idle queue
would have nothing left by which to notice the same backup a second time.

## Giving up

Dropping a rejected update would leave the next one's `previous` unmatched for ever. Delivering its token alone keeps the fence's rule as it is, and
exactly-once comes from the fence as for any write. Replay, and not the leader, decides whether the update is still parked, since a retry may be ahead of it in the log.
A refusal goes through the log too: a deposed leader might otherwise say "nothing was given up" of an update that its successor had given up.

The list is on disk beside the parked chains. Only the decisions that are still undelivered are in memory, so a courier reads no disk to build a batch.
`GivingUpTest` has a hasty operator give updates up amid the simulator's faults, and a model that reads only the log says which writes may lack their data.

Status used to carry the database's messages. They can quote a row, and status gets pasted into tickets, so now only `database parked` has them.

## Under faults

Status was read from every node about once a second through two 45 s runs of `./fencepost torture --seed 7`, one with `--real-databases`. None of the 184 answers had this alarm.

The new reads shifted every simulated run, and the seed that pinned the mutant `serves-while-splitting` no longer reached its case. Only running the mutant showed that.
