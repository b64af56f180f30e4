# N760. After a split, patches with an idempotency key were refused for a day or two

**How it showed.** One shard's receipts filled 39 of 63 MiB. After it had been split, each of three shards counted 39 of 21 MiB, and answered every new key with `BUSY`.

**Who found it.** Found by an independent tester of the core.

**Cause.** Both halves of a split keep all of the parent's receipts until they expire, and both counted them all. But more replicas share the disk, so each has a smaller budget. It is [N1](N1-budget-after-a-split.md) again, for receipts.

**Fix.** A split divides the counts as it divides the range of hashes. That is an estimate, which is as good as the receipts are spread over the entities. No receipt is dropped, so repeats are answered as before.
Only a leader's budget goes by the counts, so a replica of an older version may keep its own. One that replayed the split before its upgrade goes on counting all, until those receipts expire.

The other half's receipts take room outside any budget until they expire. The disk's reserve still refuses writes before the disk is full. All replicas of a node get the same budget, so a shard with a wider range fills it sooner, as ever.

**Test.** `ReceiptBudgetTest.eachHalfOfASplitCountsOnlyItsShareAndStillAnswersRepeats`, the mutant `split-doubles-the-receipts`, and the case N760.
