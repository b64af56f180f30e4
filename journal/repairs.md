# Repairs that drop nothing

## The problem

An independent check failed PostgreSQL over to a standby that was one second behind. The failover lost about 1,942 rows. The resync that followed wrote each entity's
latest part, and so passed over about 13,900 more charges that were waiting in the apply queue. It exited with 0, and nothing listed either number.
Another check lost two disks, and was left with 3,300 entities that were ahead, at two commands each.

Reading the other repairs found the same fault in four more places. `--only-fence-lost` and `--replace-unadopted` wrote the latest part too. `reconcile` passed over what was parked
and kept no list. `retry` took an update for delivered if the database had its token from elsewhere. `--bridge` and `give-up` were sound.

## Getting past the gap

The queue holds an entity's updates from `confirmed` on, the database holds an older token, and nobody has the value at `confirmed` any more.

| option | why, or why not |
| --- | --- |
| Raise the token to `confirmed` without data, and let the courier go on | A department's `write` may add to a total, which then lacks the lost amounts for good while the tokens agree. A paused or emptied database also refuses such a write. Not built |
| Mark the gap in the queue, for the courier to cross | It needs a mark in memory for each entity, of which there may be millions, and an emptied fence takes no update until a resync has put rows into it. Not built |
| `restore` the oldest queued value, and then `write` it | The total would have that update twice. Not built |
| **Write the oldest queued update as a restore that is also an update** | A table needs nothing more, since a write replaces the row. For statements, `write` and then `restore` run in one transaction, so the event is booked once and the state is right from there on. The courier delivers the rest as ever |

If `restore` and `write` are the same statement, it runs once. If the database refuses that update, nothing is changed and the entity is listed as `rejected`. Falling back to the latest
part by itself would be the old fault again, so that takes `reconcile --keep part`.

## Never losing the news of a loss

Once the write has landed, nothing shows any more that the database was behind. So counting in the command fails whenever the command is killed, or a page's answer is lost and asked for again.
The leader therefore logs each loss **before** the write, and the command reads the list from the shards at its end.

- **A list that the first complete report clears** was the first plan. Two resyncs at once, or a `verify` from a timer, would then swallow the news for each other. It is cleared only by `database lost --accept`.
- **One note for each entity and gap** was the second. A write that is refused must take its note back, and could then take back that of a rival which succeeds. So each try has notes of its own, and the command merges them.
- A try whose answer never comes keeps its notes. So the list can name an update that did arrive, if the database is then rolled forward. It never lacks one that a repair went past.
- The notes are ordered by the key's hash. A split drops half of them with two range deletions, and a reader's place survives it.
- A range of tokens is all that is known of what a database lost, since the queue has forgotten how many updates lay in it.

## One decision for thousands

`--keep part` used to commit the part again and pass over everything parked. After an override the new tokens are far above the row's, so the database can take every queued update.
It now gets them, and a commit is needed only if the row is ahead of all that was committed.

A decision must not rest on a row that an update has replaced since. Comparing versions would starve a busy entity, so the command takes up to 500 locks, reads those rows in one call for each shard, and commits.
It waits 200 ms for stragglers and leaves them to the next round, so that neither a busy entity nor a second such command holds the others up.

A decision that was committed and not yet written looked like any other queued update. A second run would have given it to the department's `write`, and so booked the last charge again.
The leader now logs the grant's token as a decision before the commit, and no repair takes such an update for an event.

## Measured

One run of each case, on four cores of a machine whose load average was 40 to 110, so only the counts mean much.

| case | result |
| --- | --- |
| A2: a backup is restored in each way of writing and in a stand-in, with and without a pause | In all eight, the 100 queued updates arrived once and in order, and exactly the 200 lost ones were listed. The earlier version kept 20 of 100 |
| L1: a failover under load, and a resync that is killed once | 96 charges were missing, all of them taken by the failover, and exactly those were listed |
| L2: 3,300 entities ahead in two databases, beside live updates, each command killed once | The second runs settled 3,133 entities in 30 s by keeping the parts, and 2,800 in 13 s by keeping the rows. All 13,880 charges were booked once |

`RepairTest` holds seeded shards to the same rule, through elections and splits: every acknowledged update arrives or is listed, and none is listed that the database did not lose.

## Left open

- `--keep part` writes one shard's entities in each transaction. Two entities in different shards that must swap a unique value stay unsettled, and are listed.
