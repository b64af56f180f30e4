# J7. Committing nothing succeeds on a dead grant

**How it showed.** After the lease had ended and another client had written, `commit(Change.none())` returned the old version. The case is
`lab/cases/J7-empty-commit-passes-on-a-dead-grant`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** `HeldGrant` answered without asking anyone.

**Fix.** It went with [the fix of stale answers](../stale-answers.md): a confirmed read must show that the grant's record is still the latest. That costs one read.

**Test.** `StaleRecordTest.commitOfNothingIsFencedOnceAnotherHasWritten`. The mutant is `empty-commit-not-fenced`.
