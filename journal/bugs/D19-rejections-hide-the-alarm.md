# D19. Twenty rejections hid the alarm for a database that was behind

**How it showed.** Beside 25 rejected entities, one that was parked as `DATABASE_BEHIND` raised no alarm.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Status judged by each shard's first 20 parked chains, in key order.

**Fix.** That sample holds one chain of each reason (`ParkedSample`). While more than 20 are parked, a leader that is asked for status reads them
through in the background, at most every 5 s, so the alarm can come that much later.

**Test.** `FirstUpdateTest.manyChainsThatAreParkedForAnotherReasonDoNotHideItFromStatus`. The case `D19-rejections-hide-the-alarm` says `gone`: status
says that the database went back in time.
