# W1. `update` returned a stale record after a pause

**How it showed.** A client process was frozen until its lease had ended and another client had written. A new call that changed nothing, or threw,
then ended on the old record, after about half of such freezes.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The call joined a grant that was asked for before it began. It wrote nothing, so nothing fenced it.

**Fix.** Such a caller waits for its turn's commit, or for a read of that very record, and otherwise runs again ([stale answers](../stale-answers.md)). A
convoy of calls that mostly write nothing seems to be about a sixth slower.

**Test.** `StaleRecordTest`, and the mutant `dead-grant-believed`. The case `W1-stale-after-pause` says `gone`, with 0 stale answers and 9,741 fresh
ones.
