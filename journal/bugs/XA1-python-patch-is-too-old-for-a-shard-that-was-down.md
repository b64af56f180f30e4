# XA1. A Python patch was too old for a shard that had been down

**How it showed.** On a healthy cluster, 6 and 11 of 1,600 default patches were refused with `TOO_OLD`.

**Who found it.** An independent tester, who tried to break the fix of DC17.

**Cause.** The client kept one offset from the log's time, though each shard has its own, and other threads overwrote it before the retry.

**Fix.** A retry is dated from its own refusal.

**Cost.** None.

**Test.** The case XA1.
