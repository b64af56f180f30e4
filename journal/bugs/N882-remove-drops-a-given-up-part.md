# N882. `database remove` dropped a part that a given-up update had left unchecked

**How it showed.** An allergy was saved and delivered, and the next update was given up. The table alone then went back to a dump from before the allergy. `database remove` exited 0, and the allergy was nowhere any more.

**Who found it.** Found by an independent tester, who attacked the fix of [N782](N782-given-up-hides-a-lost-row.md).

**Cause.** The removal took `given_up` for agreement, though [nothing can check such a row](N883-given-up-hides-an-old-row.md).

**Fix.** It refuses while `verify` lists any entity as `given_up`, and says what to do. A department's own statements give only tokens, so there it sees none. That also keeps the parts of [N789](N789-earlier-give-up-hides-a-lost-row.md).
The cost is that each such entity needs a part that the database accepts, or else the operator must give `--discard-backlog`.

**Test.** `ResyncTest.aDeletionThatWasGivenUpLeavesARowThatMustNotBeLostEither`, the mutant `removal-ignores-given-up-parts`, and the case N882.
