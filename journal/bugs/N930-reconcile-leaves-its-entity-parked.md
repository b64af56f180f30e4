# N930. `reconcile` could succeed and leave its entity parked

**How it showed.** A row was ahead, and nothing was parked yet. In about one of 30 reconciles the row got the decision, but the entity was parked as `DATABASE_AHEAD` until a `database retry`. Nothing was lost.

**Who found it.** Found by an independent tester, who attacked the fix of N910. The fault was older.

**Cause.** The courier offers the decision too, and logs its parking up to 100 ms later. The command's only retry could come before that, and so did nothing.

**Fix.** The command retries once more after a second, which is what it costs. A courier that takes longer than that to hear its answer can still park the entity. Status then shows it, and `database retry` lets it go on.

**Test.** The case N930. The suite has no quick test, since the race needs a real courier and shows only now and then.
