# C7. Waiting patches pass the backlog's budget

**How it showed.** With a database down, 600 patches that waited for one entity were all saved, and filled a budget of 5 MB with 120 MB. The case is
`lab/cases/C7-waiting-patches-pass-the-budget`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The budget and the disk's reserve were tested only as a patch joined the queue.

**Fix.** Both are tested again before each turn is logged. Only turns that are already on their way into the log can pass the budget. It costs a look-up for
each part.

**Test.** `PatchTurnsTest`. The mutant is `backlog-budget-only-on-arrival`.

An independent check read the fix and its test, and found nothing.
