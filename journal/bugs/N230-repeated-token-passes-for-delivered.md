# N230. After the disks went back in time, a repeated token could still pass for delivered

**How it showed.** A node's disk went back to an earlier copy, and its database was down at the first offer of the next update. That update had token 10000001, as the lost one had. The database answered *stale* to the second offer,
and kept the old value. Nothing was parked, and there was no alarm.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** [A stale answer confirms only what may have been offered](R1-stale-with-a-taken-token.md), and after a failed offer or a change of leader anything may have been. That matters only where two updates of one entity
have one token under one stamp. Another founding has another stamp, and an override leaps by a random amount. What remained was a log that goes back unnoticed: its next reign took the same block as the lost one, and began at the same place.

**Fix.** Every reign but a shard's first begins at a random place in the first quarter of its block. The token itself thus tells the two updates apart, and the entity parks as `DATABASE_AHEAD`, with an alarm.
It costs no time and no format, and a reign reserves its second block a little sooner.

This is not exact. With the default block, an update meets the lost token of its entity by chance at most once in 2.5 million, and is then missed only if its first answer is lost too. It does not help where a machine's memory goes back as well (R15),
since no reign begins then. An exact rule needs a digest beside each token. That is a new column in a table which an account from before stamps may not alter, and which leaders of commit cffc0f2 would not keep up, so it was not built.
[N440](N440-lost-token-is-drawn-again.md) has since narrowed what remains.

**Test.** `TakenTokenTest.twoReignsThatGoOnFromTheSameLogDoNotGiveTheSameTokens`, and `lab/cases/run N230`. Mutant: `reign-begins-at-its-block`.

An independent check searched the tests and checkers for one that takes tokens to be consecutive across reigns, and found none. The guarantees did not state the chance that remains, and now do.
