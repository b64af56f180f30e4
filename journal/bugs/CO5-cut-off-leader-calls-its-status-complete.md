# CO5. A cut-off leader called its status complete

**How it showed.** A leader that had just been cut off said `complete` with 0 pending, while its successor had acknowledged 31 updates.

**Who found it.** An independent check of the core.

**Cause.** Status believed any replica that thought that it led.

**Fix.** A status is complete only if a majority of each shard's voters has answered, and none of them knows a later term. The same test decides whether a database counts as never used.

**Cost.** A status is incomplete if most of a shard's voters do not answer it, even though its leader does.

**Test.** `StatusSummaryTest.aLeaderThatNoMajorityBacksVouchesForNothing`, and the case CO5. The other tests of that class now give their leaders followers, and claim what they did.

**The case cannot reach its end.** It sees no wrong status in the six cuts that it gets to, and then says `unclear`. It waits 60 s for the first replica to lead again, and that wait doubles with each cut, from 3 s to over a minute. It does so at commit 2fc462dc too. The case should cut whichever node leads.
