# WC1. A try slipped out while a give-up was being logged

**How it showed.** Charges that were given up just before their next automatic try were booked, and their waits said `given_up`.

**Who found it.** An independent tester, who tried to break the fix of [DC31](DC31-given-up-charge-is-booked.md).

**Cause.** A give-up did not wait for a try that was ready but unsent. That try then left with the data, before the give-up was replayed.

**Fix.** The update is taken out of such a batch.

**Cost.** None.

**Test.** `GivingUpBetweenTriesTest`, and the case WC1.
