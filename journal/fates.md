# What became of an update

## The problem

A wait said `applied` whenever it found no reason to say anything else. Testers found a dozen ways to hide the reason: a split, a restart, a later update, an accepted loss,
a repair that healed the witnesses, and a fail-over that was quicker than the alarm. The simulator saw none of them, since its oracle counted tokens just as the code did.

## When to doubt a database

| | verdict |
| --- | --- |
| Trust it until a pause or an alarm | This was the old rule. The doubt was in memory, and the alarm takes up to 2 s |
| Doubt it after each election, split, pause, outage and new connection, until the witnesses have been read | Not built. An idle leader learns of an outage only at its next call, and a pooler hides a new connection altogether. It also misses the loss of a single row |
| **Ask it in every wait** | Chosen. It keeps no state, so there is none to forget |

It costs a wait one read of a token, which the waits of a shard share, and one more confirmation of the leader. That was not measured.
Three things followed from it:

- A request with `wait_ms` of 0 would always have timed out. It gets up to 400 ms for the database's answer.
- A lock reads under its turn, and steps aside after 400 ms. With a slower database it would never be granted, so it brings the answer to its next turn.
- The first version asked once. A tester pointed out that a wait for two databases could then end on an old answer, so answers are renewed every second.

## What is recorded

To keep every update's fate would take a row for each update, for ever. So only the runs that did not arrive are kept, and `applied` needs both the absence of a run and the database's token.

A caller names a version, which need not be an update of that database. To place it, `Fates` keeps the link of the chain at each end of a run.
A lookup narrows the version to a span of tokens in which the database's last update must lie. If a run holds the whole span, that is the fate. If a run only overlaps it, the fate is unknown.
A missing link thus makes an answer less certain, and never wrong. That is why links need no format, and why format 7's losses need no rewriting: they get their links when the queue next takes an update.

After a restore, nobody knows which update was the first to be lost, so the versions inside such a run are unknown. To call them `lost` would have a department book a charge twice.
To infer it from the record, as when only one database has a part, fails for versions that an adoption made, and was left out.

## The test

`FatesTest` plays all 1,728 histories of three steps, and 150 of fourteen, over twelve kinds of step. After each step it waits for every earlier version, and the model knows whose data the database really has.
The repairs in it are the test's own model of what a resync and a decision log and write. The cases run the real ones.
