# XC2. Reconcile does not find an imported row that is behind

**How it showed.** A resync left such a row, and advised `reconcile --all --reason behind`. That found nothing, and exited 0.

**Who found it.** An independent tester, who tried to break the new repairs.

**Cause.** With an update queued, any row without a token was called unadopted.

**The fix.** A row that was imported is behind.

**Cost.** None.

**Test.** The case XC2. Also `PairTest`.
