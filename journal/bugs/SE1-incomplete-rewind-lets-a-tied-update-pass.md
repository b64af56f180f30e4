# SE1. An incomplete rewind lets a tied update pass

**How it showed.** An ordered database was restored from a dump that was older than what is kept. Two patients got one bed in turn. After the rewind and the resync, the board showed the earlier one, with no alarm.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** `Rewinder.end` marks the alarm as answered after an incomplete rewind, which opens [the barrier](../barrier.md). The earlier move then meets a gap and is parked, and a parked update holds nothing back.

**It is open.** Only a resync should answer the alarm. The rewind's own tied updates would then wait for that resync, so its refusal while a rewind would send something must not count them. No fix has been tried yet. A pause from the restore until the end of the resync should avoid it.

**Test.** The case SE1 is expected to fail.
