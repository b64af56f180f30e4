# JO22. A full budget of receipts outlasts its keys

**How it showed.** Keys were kept for 15 s, and their receipts filled the budget just after it had been freed. New keys were refused for 34 s. With the default settings that is about two days.

**Who found it.** An independent reading of the journal.

**Cause.** Receipts of keys are dropped [a whole period at a time](../receipt-budget.md), and two periods are kept.

**Fix.** A period also ends once it holds a quarter of the budget, and the horizon lists when such periods ended. Each goes one lifetime after its end. So three quarters of a full budget are free again within a lifetime, and no receipt or note goes sooner than before.

**Cost.** A shard whose keys take over a quarter of the budget in a day looks a new key up in as many as six periods, and not two. That was not timed. Other shards pay nothing.

**What was rejected.** Periods that are always shorter cost every keyed patch those look-ups. Beginning the next period early while keeping only two stores nothing new. But the notes of deleted parts and of lost receipts are filed by the same periods, and are still made while the budget is full. If they hold a period open, any deletion undoes the gain. If they do not, they go too early.

**Test.** `ReceiptBudgetTest.aFullBudgetHasRoomAgainOnceItsKeysHaveHadTheirTimeAndNotBefore`, and the case JO22. With keys that are kept for 7,200 s of a quickened clock, new ones were refused for 14,400 s before the fix, and for 7,500 s after it. The same report names what lies outside any budget [after a split](N760-split-doubles-the-receipts.md), and the keys that TypeScript made up, which are [write ids now](DC17-default-patches-shut-out-every-key.md).
