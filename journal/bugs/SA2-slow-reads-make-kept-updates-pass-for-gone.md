# SA2. Slow reads made kept updates pass for gone

**How it showed.** On disks that take 10 ms to seek, a rewind queued none of 2,999 kept charges, exited 5 and advised a resync.

**Who found it.** An independent check of the core.

**Cause.** A block that points into the log takes one read for each update. A page of them outlasted its call, and a call without an answer counted as blocks that are not kept.

**Fix.** A node answers within five seconds with the blocks that it has come to, and the rest is asked for again. A block that takes longer than that is held for the next request. A block counts as not kept only once each holder has said so, or has failed twenty calls in a row.

**Cost.** A search waits some twenty seconds for a page whose only holder has just died.

**Test.** `KeptFilesTest.aBlockThatHasNotBeenReadYetNeverPassesForOneThatIsNotKept`, and the case SA2.
