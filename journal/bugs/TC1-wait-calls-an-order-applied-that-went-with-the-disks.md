# TC1. A wait called an order `applied` that went with the disks

**How it showed.** A queued order was lost in an override, or in a take-over by a new cluster. After the entity's next update, its wait said `applied`. A commit that had been delivered was likewise refused as `FENCED` when it was repeated.

**Who found it.** An independent check of the core.

**Cause.** Earlier tokens were doubted only after a restore from a backup.

**Fix.** They are doubted after every leap of the tokens, and get `TOO_OLD`.

**Cost.** That includes commits and waits whose updates were not lost. It also happens when a database is added for an import, and holds tokens or does not answer.

**Test.** `WaitingTest.whatIsFromBeforeALeapOfTheTokensMayHaveGoneWithTheDisks`, and the case TC1.
