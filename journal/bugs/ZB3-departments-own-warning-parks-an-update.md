# ZB3. A department's own warning parked an update

**How it showed.** A procedure that warned of a low stock, with `SIGNAL` and a number of its own, was rejected.

**Who found it.** An independent tester, who tried to break the fix of YB7.

**Cause.** Every warning that was not listed as harmless counted as a cut value.

**Fix.** Only the server's own numbers count. A compound statement that tests a text with `STR_TO_DATE` is still rejected if the text is no date.

**Cost.** None.

**Test.** `SilentChangesTest`, and the case ZB3.
