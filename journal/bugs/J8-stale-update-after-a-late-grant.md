# J8. An update inherits a grant that is older than its call

**How it showed.** A grant was held up past its lease, its caller cancelled, and a later `update` was given its stale record and changed nothing. The case is
`lab/cases/J8-stale-update-after-a-late-grant`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** `Lines` gives a grant to whoever is first when it comes.

**Fix.** It went with [the fix of stale answers](../stale-answers.md), which goes by when each caller began, the first of a turn included. That costs a read for a
late caller that writes nothing.

**Test.** `StaleRecordTest.soDoesOneThatInheritsTheGrantOfACallerWhoGaveUp`.
