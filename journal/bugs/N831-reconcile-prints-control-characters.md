# N831. `reconcile` printed a row's control characters

**How it showed.** A row with U+009B in a string was printed as it was. Some terminals take that character for the start of a command.

**Who found it.** Found by an independent tester, who attacked the fix of N520.

**Cause.** JSON needs escapes only below U+0020, and N520 left JSON alone.

**Fix.** `reconcile`, which shows an operator what a department's writers left, prints U+007F to U+009F as escapes. The JSON means the same, and a decision takes the row's own bytes. It costs nothing.
`get` and `patch` still print a part exactly as it was saved. Marks of writing direction, such as U+202E, are text and no control characters, and pass everywhere.

**Test.** `TerminalEscapesTest.aRowThatIsShownAsJsonHasEscapesInstead`, and the mutant `row-shown-raw`.
