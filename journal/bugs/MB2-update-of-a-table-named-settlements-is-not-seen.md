# MB2. An update of a table named `settlements` was not seen

**How it showed.** A procedure changed a row that entities share with `THEN UPDATE settlements`. Its database stayed unordered, and after a pause 14 of 30 rows ended with the earlier value.

**Who found it.** An independent reading of the search for ties.

**Cause.** The pattern that passes over a merge's `THEN UPDATE SET` did not ask where the word ends. Nor did the one for `KEY UPDATE` ask where it begins, which hid the update in `HANDLER FOR duplicate_key UPDATE`.

**Fix.** Both match whole words.

**Test.** The case MB2. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
