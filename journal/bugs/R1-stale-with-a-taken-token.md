# R1 and R4, their silence. "Stale, with your own token" always counted as delivered

**How it showed.** Whenever tokens were given out a second time, a database answered a new update with *stale* and the same token. The update was trimmed unwritten, with no alarm.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** `Verdicts` took an equal token for proof that this update had been applied.

**Fix.** It is proof only if the update can have been sent before (`Offers`): by an earlier reign, in an earlier batch, by a resync, or by the target itself, which tries again after a commit whose
answer was lost and now says so (`Answer.tried_before`). Otherwise the entity is parked as `DATABASE_AHEAD`, and an alarm is logged that stays until a comparison finds the database right.
The database cannot take an update under a token that it has, so `retry` then passes over that update, and `resync` writes the current part.

This is a second line of defence, behind tokens that never repeat. It cannot tell where the first offer's answer is lost, or the leader changes before it. After a comparison, or once a parked chain has left memory, it
gives the benefit of the doubt to all lower tokens. It costs nothing. [N230](N230-repeated-token-passes-for-delivered.md) is about that gap.

**Test.** `TakenTokenTest`, and the simulator for false alarms. `OutageTest.aLostAnswerToCommitIsSettledByTheFence` now also demands `tried_before`. Mutant: `taken-token-confirms`.

An independent check read this against splits, changes of leader, resyncs and lost answers, and found no false alarm, nor a gap beyond those above.
