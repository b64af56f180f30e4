# D13. Verify agreed although mapped columns differed

**How it showed.** With a column for the whole part, `name` and `weight_kg` were changed by hand. Verify and resync both exited 0, and the row stayed wrong.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The row was joined into a part in which the whole-part column won, so the other columns were never looked at.

**Fix.** It came with the [column types](../column-types.md): a row whose columns disagree with the part that they make matches no part, so it is `different`. It cost nothing.

**Test.** `GuideExamplesTest`, `ExactValuesTest.aRowThatNoPartCouldLeaveIsUnfitAndNeverInStep`, and the case D13.
