# WA6. A resync breaks the order of a database that is ordered in doubt

**How it showed.** Ten charges were booked at the old price.

**Who found it.** An independent check of the connectors.

**Cause.** The resync delivered queued updates itself unless it had found a key.

**The fix.** They all go [through the courier](../repairs-through-the-courier.md).

**Cost.** None.

**Test.** The case WA6.
