# C10. A capped catch-up starved live updates, and overran its cap

**How it showed.** One entity had a backlog of 8,000, and the cap was 20 a second. The database got 2,001 updates within 3 s, and a fresh update of
another entity had not arrived after 45 s.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A chain was read up to 2,000 entries at a time, whatever the allowance. Until that debt was paid no fresh chain was looked up, not even one
without a backlog.

**Fix.** Under a cap, the chains of one read share the allowance. A fresh chain may always ask whether it has a backlog, which reads no entry and
costs nothing of the cap. Nothing changes without a cap. An independent check found that the first fix reached only about half of a cap while the backlog's
entities stayed busy, and that its test had been lowered to a third of the cap to allow for that. The sweep was charged for entries that it passed over
because their chains were in hand already. Those now cost nothing of the cap, and the test demands three quarters again.

**Test.** `CappedCatchUpTest`. The case `C10-capped-catch-up-starves-live-updates` had come to say `gone` by accident: a chain's reads now begin
small, and it made its fresh update before the first long one. It now waits 20 s and not 3, with the same last check, and says `gone` only with this
fix.

A second independent check read the change to the sweep's charge, and found no fault.
