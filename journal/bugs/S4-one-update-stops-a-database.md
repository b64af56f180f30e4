# S4. One update stopped a whole database

**How it showed.** After one patch with a field nested 999 deep, 40 of 3,000 other updates arrived. Nothing that an operator could do helped.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only an `SQLException` was traced to its update. Any other exception failed every batch that had it.

**Fix.** Whatever is thrown is traced to its update, which is rejected if it throws again on another connection ([updates that get
stuck](../stuck-updates.md)). It costs time only in a batch that fails.

**Test.** `StuckUpdateTest`, and the mutants `exception-fails-the-batch` and `two-statements-accepted`. The case `S4-poison-update` says `gone`: all
3,000 others arrived.
