# N861. A leader's freeze used up the receipts of late commits

**How it showed.** With receipts of 10 s and holds of 3 s, the only node was frozen for 12 s, and 128 commits were sent just before it woke. It saved 87.
Six seconds later their repeats were `TOO_OLD`, so their outcome was unknown, against P19. Nothing ran twice, and no saved commit was called refused.

**Who found it.** Found by an independent tester, by reading.

**Cause.** The receipts of commits go by token, and the horizon allows `max_hold_millis` between a grant and its commit. Only the lease's timer enforced that,
and a thread that wakes takes up the commits that wait for it before it runs its timers.

**Fix.** A commit looks at the clock itself. If its grant is older than `max_hold_millis`, the grant ends as its timer would have ended it, and the commit is `FENCED`.
So a receipt lasts `receipt_millis` from the moment at which its commit was accepted. A freeze that comes after that moment still counts towards that time.

**Test.** `ReceiptsTest.aCommitThatFollowsALongFreezeIsRefusedSinceItsReceiptWouldNotLast`, the mutant `freeze-uses-up-a-receipt`, and `lab/cases/run N861`.
