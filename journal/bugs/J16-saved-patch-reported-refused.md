# J16. The repeat of a saved patch is reported as refused

**How it showed.** A keyed patch was saved and its answer lost. While the nodes were out of reach, its repeat threw `RefusedException`, which invites a new key.
The case is `lab/cases/J16-saved-patch-reported-refused`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The refusal was true of that one call, but a key makes one write of many calls.

**Fix.** In Java and in TypeScript, a patch with the application's own key ends as unknown where it would have been refused without a look at its receipt. The
cost: the first call with a key is then unknown too, since no client can tell that it is the first. The refusal is the exception's cause.

**Test.** `OutcomeTest.keyedPatchIsRefusedOnlyIfThatHoldsForEarlierCallsToo`, and "does not call the repeat of a saved patch refused" in
`clients/typescript/test/outcomes.ts`.

An independent check read the fix for ways round it, saw its test fail without it, and found nothing.
