# QB9. The catch-up of ordered databases exhausted the heap

**How it showed.** 28 databases with a unique bed each came back from an outage, with 36 MB of backlog each. Nodes with the advised heap died of `OutOfMemoryError`. An independent check of the delivery found it.

**The cause.** Each merger held a batch of 12 MiB that was being written, and gathered the next meanwhile. Neither that nor the lenders' reads asked the node's `FetchBudget`.

**The fix.** A lender asks that budget before it reads, and says that it is capped if it may read nothing. A merger's batches and loans are charged to the budget too. While that is scarce, a batch ends at 1 MiB, and a wish asks for 64 KiB.
An empty loan may always take its reign's share of a batch, or what is in hand for later could keep the oldest update out for ever.

**The cost.** Many ordered databases catch up in smaller batches. A new loan begins with 64 KiB, so large updates take one more call.

**The test.** `ManyOutagesTest.orderedDatabasesThatCatchUpTogetherShareThatTooAndAllGetThere`.
