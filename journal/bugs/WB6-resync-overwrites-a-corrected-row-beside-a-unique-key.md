# WB6. A resync overwrites a changed row of a tied table

**How it showed.** A plain resync let a queued update erase an allergy that the department had entered.

**Who found it.** An independent check of the operator's tools.

**Cause.** For a tied table the resync wrote the row's own value, which passed for harmless and renewed the digest.

**The fix.** That path is gone. Every queued part goes [through the courier](../repairs-through-the-courier.md), and the row is judged by the value that this will bring.

**Cost.** None.

**Test.** The case WB6.
