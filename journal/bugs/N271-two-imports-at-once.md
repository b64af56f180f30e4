# N271. The slower of two imports said that the import had not ended

**How it showed.** The check of the promises ran two imports of one database at once. When one ended, the other waited for all of `--wait`, and exited 1 with "has not ended".

**Who found it.** The independent check of the promises.

**Cause.** The command took a node's other description of the database for a node that is behind, and never looked at the list again.

**Fix.** At that refusal it looks at the list, and stops at once if the database has been changed. A run that fails looks whether the import has ended, and then exits 0. It costs a failing run one more call to the placement group.

**Test.** `ImportCommandTest.theSlowerOfTwoRunsSeesThatTheOtherHasEndedTheImport`. The case `N271-two-imports-at-once` says `gone`.

An independent check saw the test fail without the fix, and found by reading that only a finished import clears the mark that the command now trusts.
