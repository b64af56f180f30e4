# DC31. A charge that was given up was booked

**How it showed.** An automatic try was committing while the operator gave the charge up. The table had it, and its wait said `given_up`.

**Who found it.** An independent review of the manual's caveats.

**Cause.** The decision alone counted as the update's fate.

**Fix.** A give-up waits for a try that is under way, and is refused if that passes. A try may also end without an answer, as in the case. So the update is `given_up` only once the database has taken its token without the data. If the database had that token already, the loss is listed as `unsure`, and the wait says `timed_out`.

**Cost.** A give-up also becomes `unsure` if the answer to its bare token is lost, or a repair goes past it first.

**Test.** `WaitingTest.nothingIsGivenUpThatATryUnderWayDelivers`, `WaitingTest.aGivenUpUpdateWhoseTokenTheDatabaseHasAlreadyMayHaveArrived`, `GivingUpTest`, and the case DC31.
