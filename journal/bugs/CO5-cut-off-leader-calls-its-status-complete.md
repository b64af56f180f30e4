# CO5. A cut-off leader called its status complete

**How it showed.** A leader that had just been cut off said `complete` with 0 pending, while its successor had acknowledged 31 updates.

**Who found it.** An independent check of the core.

**Cause.** Status believed any replica that thought that it led.

**Fix.** A status is complete only if a majority of each shard's voters has answered, and none of them knows a later term. The same test decides whether a database counts as never used.

**Cost.** A status is incomplete if most of a shard's voters do not answer it, even though its leader does.

**Test.** `StatusSummaryTest.aLeaderThatNoMajorityBacksVouchesForNothing`, and the case CO5. The other tests of that class now give their leaders followers, and claim what they did.

**The case was changed.** At first it waited 60 s before each cut for the first replica to lead again. That wait doubles with each cut, also at commit 2fc462dc, so without the bug the case never reached its end. It now cuts whichever node leads, ten times.
