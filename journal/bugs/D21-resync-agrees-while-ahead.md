# D21. Resync reported agreement for a database that was ahead

**How it showed.** Verify exited 3 for a row with a foreign token. A resync of the paused database then changed nothing, said that it agreed, and exited 0.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A foreign token below the part's counted as `ahead` only while its chain was parked, and resync unparks every chain first.

**Fix.** A token between the confirmed one and the part's is looked up in the queue. It is `ahead` if a queued update follows an older token and is itself newer, parked or not. That costs one more question to the leader for a page that has such a token.
The alarm in status still rests on the parked chain, so after a resync of a paused database it returns only with `resume`.

**Test.** `ComparerTest.aForeignTokenBelowThePartsIsAheadAlthoughNoCourierHasMetIt`, the mutant `foreign-token-passes-for-lag`, and the case D21.
That test first left the gap in the tokens to another entity's update, which leaves none if a split has parted the two. It now lets a grant of the entity itself lapse.

An independent check ran the first form of the test with 60 seeds. It failed for just the two in which the planted token was the update's own, and so not foreign. The present form passed with 400 seeds, and failed with all 20 under the mutant.
