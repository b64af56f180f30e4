# JO22. A full budget of receipts outlasts its keys

**How it showed.** Keys were kept for 15 s, and their receipts filled the budget just after it had been freed. New keys were refused for 34 s. With the default settings that is about two days.

**Who found it.** An independent reading of the journal.

**Cause.** Receipts of keys are dropped [a whole period at a time](../receipt-budget.md), and two periods are kept.

**Why it is open.** No fix was built. Shorter periods would change what is stored, and cost each keyed patch a lookup for every period. They would at best halve the refusal, since a receipt that goes earlier lets a repeat run twice.

**A way that was only thought through.** At a full budget, the leader could begin the next period as soon as the last receipt of the period before has had its time. That stores nothing new. But the notes of deleted parts and of lost receipts are filed by the same periods, and are still made while the budget is full. If they hold a period open, any deletion undoes the gain. If they do not, they go too early, and a repeat may get a deleted part or run twice. So they need lifetimes of their own first.

**Test.** The case JO22, which is expected to fail. With keys that are kept for 7,200 s of a quickened clock, new ones were refused for 15,000 s, and for 300 s in its control. The same report names what lies outside any budget [after a split](N760-split-doubles-the-receipts.md), and the keys that TypeScript made up, which are [write ids now](DC17-default-patches-shut-out-every-key.md). Neither was tried again.
