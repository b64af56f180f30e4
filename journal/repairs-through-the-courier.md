# Repairs that deliver nothing

**The problem.** A repair had to be one write, so it packed a token, a value, a queued update and other updates' events into that. It was a second way of delivering, without the courier's order or its batches.
It could not owe a `restore` ([OP4](bugs/OP4-resync-skips-restore-behind-an-event.md)), or pass over more than one write holds ([OP8](bugs/OP8-reconcile-delivers-the-parts-that-it-passes-over.md)).
Refusing those cases left an operator to decide after most restores. Special paths for tied databases then gave two more bugs, WB6 and WA6.

**The decision.** A repair sets a state, and logs a `Resumption`. `ApplyQueue.toWrite` reads that note, so the courier delivers every event and every update that is not passed over. The rules are in `core`, and the simulator's `FatesTest` runs them.

| the queue begins with | the repair writes | the courier then |
| --- | --- | --- |
| nothing | the part | |
| a part | the token before it | delivers it, with `restore` behind `write`. If the row was another's, it replaces just the row that was read |
| only events | the part that they began from | delivers as usual |
| parts before a decision | the decision's value, under its token | finds those parts stale |
| events before a decision | the token before the first | writes the decision's value with that update's events, and leaves the other parts out |

`--keep part` treats the latest part as such a decision if the database refuses the first.

| option | why not |
| --- | --- |
| Run the events on the restored row, and owe the `restore` to the next part | OP4 passes, and DC8's charge goes to the wrong insurer |
| Park those events | DC8 passes, and most restores need an operator. Only keeping the part serves both, so a part that is queued behind events now keeps the one that it replaces |
| Write the decision's value under the old token, and then deliver bare events | If the write is refused, the events run on the wrong row. If the note comes second, a deposed leader can deliver a void part. With the value in the first update, value and token move together |
| Take a note back when its write is refused | A rival's write may have landed. A note is harmless without its write, since its first update follows a token that the database lacks |

**What failed.** With rival resyncs, one seed left an entity parked. The comparison went by the replayed queue, which is the cause of [TC14](bugs/TC14-verify-misses-a-loss-that-is-still-queued.md).

**What is left.** An earlier version's queue has no such parts, so its events still wait for a decision. If the update that owes the `restore` is given up, no later one runs it, and `verify` shows the difference.
The code did not shrink: the carrying of events went, and the notes and the commands' wait for the courier came.
