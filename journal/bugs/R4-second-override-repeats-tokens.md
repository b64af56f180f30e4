# R4, G13, R7. An override could give tokens again, or make them go back

**How it showed.** A second override that went on from a log which had missed the first gave the very same token again, and the database dropped the update as a repeat. An override that lost an adoption made tokens go back.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The leap was a constant, added to whichever ceiling survived.

**Fix.** The leap already began at the highest token that any database holds ([unadopted rows](../unadopted-rows.md)), which is why the three cases said `gone` before this change.
That left the tokens of a database that does not answer, and those that were granted and never delivered. So the leap is now between 2^40 and 2^41, at random.
A database that does not answer holds up no repair. If it has a higher token, that entity is parked with an alarm. Overrides use up tokens half as fast again: some 5,000 fit.

**Test.** `TokenSkipTest`, and `UnadoptedRowTest.rowsWhoseAdoptionAnOverrideLostAreKeptUntilAnOperatorDecides`. Mutants: `constant-leap`, `override-ignores-database-tokens`. Cases: `lab/cases/run R4 G13 R7`.

An independent check made tokens go back with the database down at the last override. The entity was parked. That was [N141](N141-tokens-go-back-while-a-database-is-down.md),
and the override now waits for every database.
