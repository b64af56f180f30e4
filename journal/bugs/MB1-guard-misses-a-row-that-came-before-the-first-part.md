# MB1. The guard missed a row that came before the first part

**How it showed.** A patient had a token but had had no part, since only a charge had arrived or the first part was given up. An allergy was entered with SQL, and the next part erased it.

**Who found it.** An independent reading of the [guard of own statements](../guarding-own-statements.md).

**Cause.** The guard passed any row for which nothing had been read back. The same reading gave two more gaps, the case MB3. A field that was removed from an imported row was brought back, and after any change to the text of `read`, so was a deleted row.

**Fix.** A write that begins from no part, or from an imported one, says what `read` gave before it. That stands in for the read-back, and is noted if the write brings no part. The note also has a hash of `keys`, so that only a move to other tables excuses a missing row.

**What is left.** Nothing records which `read` imported a row, and the manual advises narrowing a `read`. To park at every missing field would then park every imported row, so the statement's text decides, as it does after a restore.

**Test.** `ReadGuardTest`, and the cases MB1 and MB3.
