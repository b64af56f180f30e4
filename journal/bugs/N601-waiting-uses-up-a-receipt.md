# N601. Waiting for the lock used up a patch's receipt

**How it showed.** With receipts of 30 s, a patch with a write id waited 30 s for its lock and was saved. Its repeat 10 s later was `TOO_OLD`, so its outcome was unknown. It did not run twice.

**Who found it.** Found by an independent tester.

**Cause.** Such receipts go by the birth of their write ids, and the leader allowed only `max_hold_millis` from birth to receipt, while `wait_ms` may be ten minutes.

**Fix.** The leader does not move the horizon past the birth of a patch that is under way, or that got its receipt within `receipt_millis`. Replay notes those births, so a new leader knows them too.
The horizon is held back by the longest `wait_ms` at most, so that no caller can keep it still. That bound was too tight, which is [N590](N590-old-write-id-waits-long.md).

It costs disk for receipts, for up to ten minutes more, and only after such a wait. The image has one more field, which an older replica may lose, so no format changed.

**Test.** `ReceiptsTest.waitingForTheLockUsesUpNoneOfAReceiptsTime`, and the mutant `waiting-uses-up-a-receipt`. The case N601 says `gone`.
