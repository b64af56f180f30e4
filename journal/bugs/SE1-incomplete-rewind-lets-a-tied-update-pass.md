# SE1. An incomplete rewind lets a tied update pass

**How it showed.** An ordered database was restored from a dump that was older than what is kept. Two patients got one bed in turn. After the rewind and the resync, the board showed the earlier one, with no alarm.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** `Rewinder.end` marks the alarm as answered after an incomplete rewind, which opens [the barrier](../barrier.md). The earlier move then meets a gap and is parked, and a parked update holds nothing back.

**Fix.** Only a resync answers the alarm. An incomplete rewind leaves one that holds the barrier even if it names no entity, and replaces one that was only about a taken token. The resync retries parked updates before it opens the barrier, and not after. Its refusal needed no change, since it never counted what is queued.

**Cost.** After an incomplete rewind, tied updates wait for the resync or for a clean `verify`. A database with own statements and no `restore` needs that statement first.

**Test.** `BarrierTest.noMovePassesOneThatAnIncompleteRewindHasLeftBehindAGap`, and the case SE1.
