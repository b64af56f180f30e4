# QK7. A fence that was put back booked a charge twice

**How it showed.** The nodes died while a charge committed. The fence alone was then put back from a copy that lacked nothing but that charge, and the charge ran again. An independent check of the known issues showed it on real processes.

**The cause.** The fence was the only evidence that an update had run. With no confirmed write missing, the loss looked like a commit that had failed.

**The fix.** The stamp's table keeps [a second copy of each token](../second-copy-of-tokens.md). A repeat whose fence disagrees with it is parked as undecided. That page has the cost, and the options that lost.

**The test.** `WholeFenceTest.aFenceThatLacksNothingButUnconfirmedUpdatesRunsNoEventAgain`, on both servers and in every way of writing.
