# AF1. A repair wrote a part without its key

**How it showed.** `reconcile --keep part` settled a conflict whose entity had one queued part. After a take-over, the repeat of that patch ran again.

**Who found it.** An independent check of the fix of [ZA3](ZA3-key-runs-again-after-a-resync-and-a-take-over.md).

**Cause.** The repair wrote that part under the update's own token. It went past nothing, and so left no trace, but it did not bring the key's hash either.

**Fix.** A repair that writes a queued part brings its key.

**Cost.** None.

**Test.** `ResyncPlanTest.aRepairThatWritesAQueuedPartBringsItsKey`, and the case AF1.
