# TS3. A client's older calls were saved after its newer ones

**How it showed.** One Java client set an order to ordered, dispensed, given and stopped, behind a long holder. All four were saved, and the record ended as dispensed. An independent check of the changes for speed showed it on real processes.

**The cause.** The fix of QE3 moved calls that were short of time to the back of the client's own line, from where they were still saved.

**The fix.** That line has one order again. A call that is too short of time for its turn fails with `LOCK_TIMEOUT` if the newest call is not, and otherwise runs in its place.

**The cost.** Such a call fails a little before its timeout.

**The test.** `SharedGrantTest.aCallerThatIsPassedForWantOfTimeIsNeverSaved`, and the case TS3.
