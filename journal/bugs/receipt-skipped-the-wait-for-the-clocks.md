# A commit's receipt skipped the wait for the clocks

**How it showed.** It was found by reading. In the seeded test, a clerk who heard of a discharge through a second copy of its commit gave the bed away in another shard, and the database met four conflicts.

**Cause.** The first answer to a commit waits until every node's [commit clock](../commit-clock.md) has passed it. An answer from its receipt left at once, so the caller's next commit could get an earlier time.

**Fix.** Both answers take the same way, as those to a patch already did.

**Test.** `ReadersOrderTest.aBedIsGivenAwayAsSoonAsACopyOfItsCommitIsAnswered`.
