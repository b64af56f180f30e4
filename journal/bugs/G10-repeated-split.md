# G10. A repeated `shards split` splits again

**How it showed.** The same command twice made three shards of one, although the page and the command's own error called it safe to repeat. The case is
`lab/cases/G10-repeated-split`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The command read the shard's range anew each time. A shard keeps its id, so a repeat looks just like a wish for a second split.

**Fix.** `--until` names the range that is meant, and a repeat with it does nothing. When the outcome is unknown, the error gives that option with its value.
At first each run without it still halved the shard, which only weakened the promise. Now the charter remembers, from format 5 on, that a shard was split by hand, and a run without `--until` then does nothing.
It costs a field in the charter, and a script that means to halve one shard twice must give `--until`, as the checks' own scripts now do. The case no longer accepts a weaker page.

**Test.** `NodesCommandTest.aPausedBacklogIsCountedOnceThroughSplitsAndResumedInEveryChild` repeats its split, with and without `--until`. Mutant: `bare-split-repeats`.

An independent check read the fix. Any `--until` above the shard's own is taken for a repeat, so a mistyped one does nothing and says that the shard has been split.

A second check ran the command on three nodes. A repeat did nothing, with or without `--until`, and the new `range.until` from status halved the shard again.
