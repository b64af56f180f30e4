# DC5. A wait said `applied` after a fail-over had lost the update

**How it showed.** For 0.7 s after a standby took over, a lost order was `applied`, and a lock with `wait_for` was granted over it.

**Who found it.** An independent review of the manual's caveats.

**Cause.** A wait trusted the queue until the witnesses had raised the alarm.

**Fix.** Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`.

**Cost.** Each wait costs a read, and says `timed_out` while the database is down.

**Test.** `WaitingTest.aLossThatNothingHasShownYetIsToldAtOnceAndRaisesTheAlarm`, `FatesTest`, and the case DC5.
