# N590. An old write id that waited long lost its receipt early

**How it showed.** With receipts of 10 s, a write id was 10 s old when it came, waited nearly ten minutes for its lock, and was saved. Its repeat 8 s later was `TOO_OLD`. It did not run twice.

**Who found it.** Found by an independent tester, by reading the fix of [N601](N601-waiting-uses-up-a-receipt.md).

**Cause.** That fix held the horizon back by the longest `wait_ms` at most, which left out the write id's age on arrival. It needed some bound, since a write id was let in as long as the horizon had not passed it.

**Fix.** The bound is now at the door. A write id without a receipt is `TOO_OLD` once it is older than `receipt_millis` and `max_hold_millis` together, wherever the horizon stands. The horizon waits for every patch that was let in.

At worst, receipts stay for that much longer again. No format changed.

**Test.** In `ReceiptsTest`, `norDoesTheLongestWaitOfAWriteIdThatWasOldWhenItCame` and `oldWriteIdsCannotKeepReceiptsForEver`, and the mutant `old-write-ids-keep-receipts`. The case N590 takes eleven minutes. It says `BUG` with the fix taken out, and `gone` with it.
