# JO22. A full budget of receipts outlasts its keys

**How it showed.** Keys were kept for 15 s, and their receipts filled the budget just after it had been freed. New keys were refused for 34 s. With the default settings that is about two days.

**Who found it.** An independent reading of the journal.

**Cause.** Receipts of keys are dropped [a whole period at a time](../receipt-budget.md), and two periods are kept.

**Why it is open.** No fix was built. Shorter periods would change what is stored, and cost each keyed patch a lookup for every period. They would at best halve the refusal, since a receipt that goes earlier lets a repeat run twice.

**Test.** The case JO22, which is expected to fail. The same report names what lies outside any budget [after a split](N760-split-doubles-the-receipts.md), and the keys that TypeScript made up, which are [write ids now](DC17-default-patches-shut-out-every-key.md). Neither was tried again.
