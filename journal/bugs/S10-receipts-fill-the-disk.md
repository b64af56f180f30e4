# S10. Keyed patches filled the disk outside any budget

**How it showed.** 1,500 patches of a part of 100 KB left 130 MB on each replica, for a day or two.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A keyed patch's receipt holds its parts, and nothing counted receipts.

**Fix.** They have [a budget](../receipt-budget.md). Once it is full, patches with new keys get `BUSY`, for up to two days.

**Test.** `ReceiptBudgetTest`, `RequestLimitsTest`, and the mutant `receipts-outside-any-budget`. It has no case.
