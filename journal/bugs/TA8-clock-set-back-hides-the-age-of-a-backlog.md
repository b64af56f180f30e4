# TA8. A clock that was set back hid the age of a backlog

**How it showed.** All processes were stopped for 15 s while their clocks were put back. Status called an update of 24 s only 3 s old.

**Who found it.** An independent check of the core.

**Cause.** A process that had known no leader took the gap from the wall clocks.

**Fix.** Each replica notes how the wall clock stood to the monotonic one when its log last grew (`ClockNote`). The next process of that boot times the gap by the monotonic clock. Across a reboot only wall clocks exist.

**Cost.** One more note for each replica.

**Test.** `MarksTest.theAgeOfABacklogCountsAStopInWhichTheClockWasSetBack`, and the case TA8.
