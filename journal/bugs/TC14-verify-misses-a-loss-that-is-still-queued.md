# TC14. Verify misses a loss that is still queued

**How it showed.** With slow syncs, a database lost an update just after confirming it. `verify` said `lagging` and exited 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** The comparison went by the replayed queue, and not by what the courier had heard.

**The fix.** Each page first waits until the courier's confirmations are replayed.

**Cost.** Up to one round of the log for each page.

**Test.** The case TC14. Also `EventRepairTest`.
