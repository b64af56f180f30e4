# D2. Mapping one more column erased it in every row

**How it showed.** After `database set` had mapped the column `allergy`, an update of another field erased that patient's allergy, and a resync erased all 100.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Parts that were adopted earlier lack the new field, an absent field is written as `NULL`, and `set` never compared the old mapping with the new.

**Fix.** `set` and `check` have the nodes look at each column that is newly mapped, or gets another field. It must be `NULL` in every row. With another table, key column or prefix, the table must be empty.
`--force` does not pass this; `--overwrite-columns` does, for a column that was renamed or whose values have been copied into the parts.
It costs one scan of the table for each such column, and a new field in the check's request. A node of an earlier version ignores that field, so the change is refused unless a node that answers has been upgraded.

**Test.** `GuideExamplesTest`, `WholeEffectTest.aColumnIsInUseIfAnyRowHoldsAnything`, the mutant `new-column-erased`, and the case D2.

An independent check found that the change passed if no node had looked at the columns, because all were old, or silent under `--skip-silent-nodes`. The command now demands that finding (`DatabaseChecksTest`). By reading, it found no way round through `set` during an import.
