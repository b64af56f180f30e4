# What waiting for a down database may cost

**The problem.** An outage turns every wait into one that lasts for its whole time. Four cases showed four things that grew with their number: memory (ST1), reads of the backlog (CO6), a node's budget (ST2) and retries (ST5).

**The decision.** Each has one bound.

- An entity's waits share one record for each database (`AwaitedChains`). Replay looks at the queue once, and wakes only those to which that makes a difference.
- A wait needs a seat in its node's `WaitingRoom`, and in its stream's. The room is half of the budget, and the waits for one set of databases take at most as much as they leave free.
- A shard refuses a wait before it does anything for it, and the Java client lets a few refused waits ask again for all.

**Other options,** none of which was built.

- One limit for all waits protects plain callers, but lets one outage refuse every prescriber's lock after a healthy database.
- A fixed share for each database wastes nearly all of the room among 28 databases.
- Counting a wait against each database that it names lets those who wait for the lab and billing fill billing's share. So a node counts sets of names. A shard knows more, and counts only what is outstanding.
- A longer pause in the client is not enough. By arithmetic, ST5 has 110,000 refused waits at once, which are 30,000 requests a second even with pauses of four seconds.

**Measured.** In ST2 the leader held 32 MiB of its 128, against 96 before, and all 120 other calls were served. In CO6 the longest other call took 0.7 s, against 4.4.
